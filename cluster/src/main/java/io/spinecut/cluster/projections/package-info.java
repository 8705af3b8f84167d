/** Keeps documents' projections built. {@code queries} reads them. */
package io.spinecut.cluster.projections;

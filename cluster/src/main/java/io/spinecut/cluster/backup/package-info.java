/** Backups of all versions in a folder or an object store, and their restore. */
package io.spinecut.cluster.backup;

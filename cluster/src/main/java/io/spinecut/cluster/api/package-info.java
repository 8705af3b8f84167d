/** The HTTP API that every coordinator serves. */
package io.spinecut.cluster.api;

/** A node's configuration, and how each role is put together. */
package io.spinecut.cluster.node;

/** Appends, updates and compaction: new versions of which only a few chunks are written anew. */
package io.spinecut.tree.splice;

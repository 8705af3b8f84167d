/** Keeps queries from exhausting the heap. */
package io.spinecut.tree.memory;

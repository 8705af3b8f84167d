/** Tables that need not fit in memory: sorted runs of blocks, their merging, and their index. */
package io.spinecut.results.store;

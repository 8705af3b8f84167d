/** Measures the chunk format in one process, and the column codecs that lost to bit planes. */
package io.spinecut.bench.tree;

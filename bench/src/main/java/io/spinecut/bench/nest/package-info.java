/** Flat rows that name their parents, and what is true of their tree. */
package io.spinecut.bench.nest;

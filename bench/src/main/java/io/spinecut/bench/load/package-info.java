/** Benchmarks of a whole cluster through its API: the shapes, and the busy hour. */
package io.spinecut.bench.load;

/** Measures the engine alone, and holds what the benchmarks of one process share. */
package io.spinecut.bench.engine;

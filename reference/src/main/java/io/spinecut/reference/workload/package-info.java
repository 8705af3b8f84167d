/**
 * Benchmark queries over synthetic documents, with their answers from one sequential pass.
 *
 * <p>The pass follows the generator's events and fills histograms over names and thresholds, so it
 * answers thousands of distinct texts at once, at any depth, in a few megabytes of heap.
 */
package io.spinecut.reference.workload;

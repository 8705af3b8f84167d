/** Synthetic documents with known answers, for the demo and the benchmarks. */
package io.spinecut.cli.trial;

package io.spinecut.query.engine;

import java.util.Arrays;

/**
 * One sweep over the document and the driver's work after it: two supersteps. Numbers are those of
 * the {@link Graph}, ascending.
 *
 * @param known the scans whose boundaries it needs, from earlier passes or {@link Shortcuts}
 * @param results the sinks whose results it needs
 * @param summarized the scans that it summarizes
 * @param collected the sinks that it collects
 * @param guesses the scans and sinks that it settles without knowing their boundaries
 * @param targets all of those last three
 */
record Pass(
    int[] known, int[] results, int[] summarized, int[] collected, Guesses guesses, int[] targets) {
  /** Whether its outputs hold nothing but partial results, some of which may be large. */
  boolean isMergeable(Graph graph) {
    return summarized.length == 0
        && guesses.isEmpty()
        && !Arrays.stream(collected).allMatch(id -> graph.sink(id).isSmall());
  }

  /** Whether it needs only the topmost tiles of each piece. */
  boolean looksOnlyAtRoots(Graph graph) {
    return collected.length == 0
        && guesses.isEmpty()
        && Arrays.stream(summarized).allMatch(id -> graph.scan(id).looksOnlyAtRoots());
  }
}

package io.spinecut.query.engine;

import java.util.List;

/**
 * What a superstep is for, in the words of {@code explain --analyze}.
 *
 * @param operators the scans and sinks that it works on
 * @param pass its index, or -1 if its tasks don't read the document
 */
record Purpose(String work, List<Integer> operators, int pass) {
  static final Purpose FORWARDING =
      new Purpose("move rows to the workers that will merge them", List.of(), -1);

  /** The {@link Trace} names it, since that knows whether the pass has been sent before. */
  static Purpose pass(int index) {
    return new Purpose("", List.of(), index);
  }

  static Purpose merging(List<Integer> tables) {
    return new Purpose("merge by key, on the workers", tables, -1);
  }

  static Purpose answering(int table) {
    return new Purpose("look up keys in a table that is too large to send", List.of(table), -1);
  }

  static Purpose broadcasting(List<Integer> tables) {
    return new Purpose("hand a table to every worker", tables, -1);
  }
}

package io.spinecut.query.engine;

import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import java.util.HashMap;
import java.util.Map;

/**
 * The best rows that some tasks of one superstep have found for its sorted listings. Once those
 * fill a listing, later tasks leave out the rows that come after them. No row of the result does,
 * so every task's output still has its chunk's share of it, whichever tasks ran before.
 *
 * <p>It must never serve two supersteps, even equal ones, which may be of different versions.
 */
public final class Cutoffs {
  private final Map<Integer, Shortlist> bySink = new HashMap<>();

  /** Gives a task's empty partial result the cutoff so far. */
  synchronized void apply(int sink, Shortlist partial) {
    if (bySink.get(sink) instanceof Shortlist best) {
      partial.cutOffAtLastOf(best);
    }
  }

  /** Takes note of a task's result. */
  synchronized void add(int sink, Listing listing, Shortlist found) {
    bySink.computeIfAbsent(sink, _ -> listing.startCutoff()).addKeysOf(found);
  }
}

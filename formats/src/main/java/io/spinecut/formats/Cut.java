package io.spinecut.formats;

import io.spinecut.formats.source.Skimmer;
import org.jspecify.annotations.Nullable;

/**
 * A legal cut in some bytes, and the choice among neighbouring ones. Any is correct, but a piece
 * with a leaf at its top costs queries a pass: see journal/choosing-cuts.md.
 */
record Cut(int at, int state, long depth) {
  /** Bounds the work of a choice, in the one sequential stage of an ingest. */
  private static final int BYTES_PER_LOOK = 64;

  private static final int FEWEST_LOOKS = 256;
  private static final int MOST_LOOKS = 4_096;

  /**
   * The best cut from {@code from} to {@code to} that follows this one, or null if all lie inside
   * values. It has the least depth. Where the document descends it is the last such, before an open
   * that stays open, and where it ascends the first, after a close. Either way the leaves at that
   * depth stay on the side of their parent's tag.
   */
  @Nullable Cut bestAhead(Skimmer skimmer, byte[] bytes, int from, int to, int limit) {
    Cut first = null;
    Cut last = null;
    int before = 0;
    int after = 0;
    int looks = Math.clamp((to - from) / BYTES_PER_LOOK, FEWEST_LOOKS, MOST_LOOKS);
    Cut cut = next(skimmer, bytes, from, limit);
    if (cut != null && cut.at < from) {
      return cut; // The slice has all the nodes that it may.
    }
    for (int look = 0; look < looks && cut != null && cut.at <= to; look++) {
      after++;
      if (!skimmer.isInValue() && (first == null || cut.depth <= first.depth)) {
        if (first == null || cut.depth < first.depth) {
          first = cut;
          before = look;
        }
        last = cut;
        after = 0;
      }
      cut = cut.next(skimmer, bytes, cut.at + 1, limit);
    }
    return after < before ? first : last;
  }

  private @Nullable Cut next(Skimmer skimmer, byte[] bytes, int target, int limit) {
    int found = skimmer.findCut(bytes, at, target, limit, state, depth);
    return found < 0 ? null : new Cut(found, skimmer.state(), skimmer.depth());
  }
}

package io.spinecut.tree.splice;

import io.spinecut.tree.Description;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.splice.Survey.Name;
import io.spinecut.tree.splice.Survey.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Narrows the ranges of numbers that have lost an end in an append. Only the chunks know the next
 * value, so they are read until that end turns up again.
 *
 * @param lostOfBase the values that the base had, and that are values no more
 * @param lostOfSource the same for the source
 */
record AppendedRanges(
    Description base, Map<Name, Range> lostOfBase, Map<Name, Range> lostOfSource) {
  static Map<Name, Range> of(Description document) {
    Map<Name, Range> ranges = new HashMap<>();
    for (Description.Name name : document.names()) {
      if (name.minimum() != null && name.maximum() != null) {
        ranges.put(new Name(name.kind(), name.name()), new Range(name.minimum(), name.maximum()));
      }
    }
    return ranges;
  }

  /**
   * @param census the new version's, which has the ranges of both
   * @param added the chunks that have anything of the source or the target
   * @param shared the others
   */
  void narrow(Census census, List<Integer> added, List<Integer> shared, Surveyor surveyor) {
    Map<Name, Range> before = of(base);
    Map<Name, Range> known = new HashMap<>(before);
    known.entrySet().removeIf(it -> hasAnEndOf(lostOfBase, it));
    Map<Name, Range> doubtful = of(census.describe(List.of()));
    doubtful
        .entrySet()
        .removeIf(it -> !hasAnEndOf(lostOfBase, it) && !hasAnEndOf(lostOfSource, it));
    extend(known, doubtful, added, surveyor);
    Map<Name, Range> ofBase = new HashMap<>(before);
    ofBase
        .entrySet()
        .removeIf(it -> !doubtful.containsKey(it.getKey()) || !hasAnEndOf(lostOfBase, it));
    extend(known, ofBase, shared, surveyor);
    doubtful
        .keySet()
        .forEach(name -> {
          Range range = known.get(name);
          census.setRange(
              name.kind(),
              name.name(),
              range == null ? List.of() : List.of(range.minimum(), range.maximum()));
        });
  }

  /** Widens the known ranges by some chunks, which have no number outside the widest. */
  private static void extend(
      Map<Name, Range> known, Map<Name, Range> widest, List<Integer> chunks, Surveyor surveyor) {
    Map<Name, Range> wanted = new HashMap<>(widest);
    wanted.entrySet().removeIf(it -> covers(known, it));
    surveyor
        .search(
            chunks,
            new Survey(wanted.keySet()),
            found -> wanted.entrySet().stream().allMatch(it -> covers(found.ranges(), it)))
        .ranges()
        .forEach((name, range) -> known.merge(name, range, Range::or));
  }

  private static boolean covers(Map<Name, Range> ranges, Map.Entry<Name, Range> named) {
    return ranges.get(named.getKey()) instanceof Range range && range.covers(named.getValue());
  }

  private static boolean hasAnEndOf(Map<Name, Range> lost, Map.Entry<Name, Range> named) {
    return lost.get(named.getKey()) instanceof Range range
        && (range.minimum().compareTo(named.getValue().minimum()) <= 0
            || range.maximum().compareTo(named.getValue().maximum()) >= 0);
  }
}

package io.spinecut.cluster.scheduler;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Gives a small superstep to few of many workers, by a greedy set cover. The same tasks get the
 * same cover on every coordinator while the same workers are sound, so its caches stay warm.
 */
final class Cover {
  /** A copy that could run a task. */
  private record Choice(Slot slot, int copy) {}

  private Cover() {}

  /**
   * Changes {@code chosen} in the slots that it finds room for.
   *
   * @param most the cost that a worker gets for each of its threads
   */
  static void choose(Slot[] slots, long most) {
    Map<Share, List<Choice>> byWorker = new LinkedHashMap<>();
    for (Slot slot : slots) {
      for (int copy = 0; copy < slot.copies.length; copy++) {
        if (slot.copies[copy].isSound()) {
          byWorker
              .computeIfAbsent(slot.copies[copy], _ -> new ArrayList<>())
              .add(new Choice(slot, copy));
        }
      }
    }
    var fullestFirst = new PriorityQueue<List<Choice>>(Comparator.comparingInt(it -> -it.size()));
    fullestFirst.addAll(byWorker.values());
    BitSet covered = new BitSet(slots.length);
    while (fullestFirst.poll() instanceof List<Choice> held && !held.isEmpty()) {
      if (held.removeIf(choice -> covered.get(choice.slot.index))) {
        fullestFirst.add(held);
      } else {
        take(held, most, covered);
      }
    }
  }

  private static void take(List<Choice> held, long most, BitSet covered) {
    long cost = 0;
    for (Choice choice : held) {
      Slot slot = choice.slot;
      if (cost + slot.cost <= most * slot.copies[choice.copy].threads) {
        cost += slot.cost;
        slot.chosen = choice.copy;
        covered.set(slot.index);
      }
    }
  }
}

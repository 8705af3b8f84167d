package io.spinecut.results.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Makes one run of many, from the bounds of their blocks alone. Runs that overlap are cut into
 * ranges of keys, and each range is merged by itself. If too many overlap for a merge's memory,
 * groups of them are merged first.
 */
final class MergePlan {
  /** The most that a merge may need for one block of each open run. It has about twice as much. */
  private static final long OPEN_BYTES = 8 << 20;

  /** A smaller merge would mostly wait for the network and the disks. */
  private static final long LEAST_BYTES = 4 << 20;

  /** A merge reads a block too many of each run, so it takes at least this many of each. */
  private static final int LEAST_BLOCKS_PER_RUN = 3;

  private static final Comparator<byte[]> KEYS = Arrays::compareUnsigned;

  private final Function<List<Merge>, List<Run>> merger;
  private final long openBytes;
  private final long leastBytes;

  MergePlan(Function<List<Merge>, List<Run>> merger) {
    this(merger, OPEN_BYTES, LEAST_BYTES);
  }

  MergePlan(Function<List<Merge>, List<Run>> merger, long openBytes, long leastBytes) {
    this.merger = merger;
    this.openBytes = openBytes;
    this.leastBytes = leastBytes;
  }

  static List<Run> inOrder(List<Run> runs) {
    return runs.stream().sorted(Comparator.comparing(Run::low, KEYS)).toList();
  }

  /**
   * The rows of the runs in their final order.
   *
   * @param lasting whether the runs' files are, so that one that overlaps no other can stay
   */
  Run combine(List<Run> runs, boolean lasting) {
    List<Run> sorted = inOrder(runs);
    List<List<Run>> regions = new ArrayList<>(List.of(new ArrayList<>()));
    List<Run> kept = new ArrayList<>();
    byte[] reached = Block.NOTHING;
    for (int at = 0; at < sorted.size(); at++) {
      Run run = sorted.get(at);
      if (lasting
          && KEYS.compare(reached, run.low()) < 0
          && (at + 1 == sorted.size() || KEYS.compare(run.high(), sorted.get(at + 1).low()) < 0)) {
        kept.add(run);
        regions.add(new ArrayList<>());
      } else {
        regions.getLast().add(run);
      }
      reached = KEYS.compare(reached, run.high()) < 0 ? run.high() : reached;
    }
    List<Run> merged = mergeEach(regions.stream().map(it -> fewer(it, openBytes)).toList(), true);
    List<Run> all = new ArrayList<>(List.of(merged.getFirst()));
    for (int at = 0; at < kept.size(); at++) {
      all.add(kept.get(at));
      all.add(merged.get(at + 1));
    }
    return Run.joining(all);
  }

  List<KeyRange> keyRanges(List<Run> all, long bytes, ToLongFunction<Run> home) {
    long mostBytes = Math.min(bytes, openBytes);
    List<Run> runs = fewer(fewerInPlace(inOrder(all), mostBytes, home), mostBytes);
    List<KeyRange> ranges = new ArrayList<>();
    var sweep = new Sweep(runs);
    Cut from = Cut.FIRST;
    // At any key, about half of each open block is still to come.
    for (Cut to : cuts(runs, bytes, -mostOpenBytes(runs) / 2)) {
      ranges.add(new KeyRange(sweep.range(from.before, to.key, true), from.key));
      from = to;
    }
    return ranges;
  }

  /** The same rows in runs of which those that overlap take at most so much to have open. */
  private List<Run> fewer(List<Run> runs, long mostBytes) {
    List<Run> left = runs;
    while (left.size() > 2 && mostOpenBytes(left) > mostBytes) {
      left = inOrder(mergeEach(groups(left), false));
    }
    return left;
  }

  /** A first round towards that, which moves no rows. It is left out unless it halves the runs. */
  private List<Run> fewerInPlace(List<Run> runs, long mostBytes, ToLongFunction<Run> home) {
    if (mostOpenBytes(runs) <= mostBytes) {
      return runs;
    }
    List<List<Run>> groups =
        runs.stream()
            .collect(groupingBy(home::applyAsLong, TreeMap::new, toList()))
            .values()
            .stream()
            .flatMap(it -> groups(it).stream())
            .toList();
    return 2 * groups.size() <= runs.size() ? inOrder(mergeEach(groups, false)) : runs;
  }

  /** As many runs at a time as one merge can have open. */
  private List<List<Run>> groups(List<Run> runs) {
    List<List<Run>> groups = new ArrayList<>();
    long bytes = 0;
    for (Run run : runs) {
      if (groups.isEmpty() || groups.getLast().size() > 1 && bytes + open(run) > openBytes) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(run);
      bytes += open(run);
    }
    return groups;
  }

  /** One run for each list. All of the merges go to the merger at once. */
  private List<Run> mergeEach(List<List<Run>> lists, boolean last) {
    List<List<Merge>> merges = lists.stream().map(runs -> ranges(runs, last)).toList();
    Iterator<Run> results = merger.apply(merges.stream().flatMap(List::stream).toList()).iterator();
    List<Run> merged = new ArrayList<>();
    for (List<Merge> ranges : merges) {
      merged.add(Run.joining(ranges.stream().map(_ -> results.next()).toList()));
    }
    return merged;
  }

  private List<Merge> ranges(List<Run> runs, boolean last) {
    long wanted = Math.max(leastBytes, LEAST_BLOCKS_PER_RUN * mostOpenBytes(runs));
    List<Merge> merges = new ArrayList<>();
    var sweep = new Sweep(runs);
    byte[] from = Block.NOTHING;
    for (Cut to : cuts(runs, wanted, 0)) {
      merges.add(sweep.range(from, to.key, last));
      from = to.key;
    }
    return merges;
  }

  /**
   * Where a range ends.
   *
   * @param key the lower bound of a block, or empty for the end of all
   * @param before that of another block, whose first row is less than {@code key}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Cut(byte[] before, byte[] key) {
    static final Cut FIRST = new Cut(Block.NOTHING, Block.NOTHING);
  }

  /** The end of each range of so many bytes. The first is taken to have {@code atFirst} already. */
  private static List<Cut> cuts(List<Run> runs, long wanted, long atFirst) {
    List<Block> blocks =
        Run.joining(runs).blocks().stream().sorted(Comparator.comparing(Block::low, KEYS)).toList();
    List<Cut> cuts = new ArrayList<>();
    byte[] before = Block.NOTHING;
    long bytes = atFirst;
    for (Block block : blocks) {
      if (bytes >= wanted && isSurelyBefore(before, block.low())) {
        cuts.add(new Cut(before, block.low()));
        bytes = 0;
      }
      before = block.low();
      bytes += block.size();
    }
    if (!runs.isEmpty()) {
      cuts.add(new Cut(before, Block.NOTHING));
    }
    return cuts;
  }

  /** Whether every key that begins with this bound is less than the other, which isn't less. */
  private static boolean isSurelyBefore(byte[] low, byte[] other) {
    int differs = Arrays.mismatch(low, other);
    return differs >= 0 && differs < low.length;
  }

  /**
   * Cuts ranges out of runs, from the lowest keys up. Each looks only at the runs that reach it.
   */
  private static final class Sweep {
    private final Deque<Run> ahead;
    private final List<Run> open = new ArrayList<>();

    Sweep(List<Run> runs) {
      ahead = new ArrayDeque<>(inOrder(runs));
    }

    Merge range(byte[] from, byte[] to, boolean last) {
      while (!ahead.isEmpty() && !isPast(ahead.getFirst().low(), to)) {
        open.add(ahead.removeFirst());
      }
      open.removeIf(run -> KEYS.compare(run.high(), from) < 0);
      List<Run> slices = new ArrayList<>();
      for (Run run : open) {
        List<Block> blocks = run.blocks();
        int start =
            Searches.first(blocks.size(), at -> KEYS.compare(blocks.get(at).high(), from) >= 0);
        int end = Searches.first(blocks.size(), at -> isPast(blocks.get(at).low(), to));
        if (start < end) {
          slices.add(new Run(blocks.subList(start, end)));
        }
      }
      return new Merge(inOrder(slices), from, to, last);
    }

    private static boolean isPast(byte[] low, byte[] to) {
      return to.length > 0 && KEYS.compare(low, to) >= 0;
    }
  }

  /** At any one key, for runs in the order of their lower bounds. */
  private static long mostOpenBytes(List<Run> runs) {
    PriorityQueue<Run> open = new PriorityQueue<>(Comparator.comparing(Run::high, KEYS));
    long bytes = 0;
    long most = 0;
    for (Run run : runs) {
      while (!open.isEmpty() && KEYS.compare(open.element().high(), run.low()) < 0) {
        bytes -= open(open.remove());
      }
      open.add(run);
      bytes += open(run);
      most = Math.max(most, bytes);
    }
    return most;
  }

  /** What it takes to have a run open. */
  private static long open(Run run) {
    return run.blocks().stream().mapToInt(Block::size).reduce(Pile.LEAST_BLOCK_BYTES, Math::max);
  }
}

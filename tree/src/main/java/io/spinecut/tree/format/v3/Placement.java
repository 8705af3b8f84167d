package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the nodes of a stored tile in document order: as the rows of a view, or as ranks. Only
 * rows and {@linkplain FoldedRuns gaps} are numbered one by one. Whatever is asked about folded
 * nodes is worked out once for each distinct run, and then copied to the gaps.
 */
final class Placement {
  /** Each row's place, and then the end of the last. */
  final int[] ofRow;

  /** The place of each gap's first node. */
  final int[] ofGap;

  private final FoldedRuns runs;
  private final boolean withTexts;
  private final int[] runSizes;
  private final Scratch.Pool kept;
  private final Scratch.Pool temporary;
  private int @Nullable [] membersByPlace;

  /**
   * Takes over an array.
   *
   * @param sizes how many places each row takes without its children
   * @param withTexts whether a field's value takes a place after the field
   */
  Placement(StoredTile tile, int[] sizes, boolean withTexts) {
    this.withTexts = withTexts;
    runs = tile.runs();
    temporary = tile.sections.scratch.temporary;
    kept = tile.sections.scratch.kept;
    ofRow = sizes;
    ofGap = kept.ints(runs.gaps);
    int[] lastRows = runs.lastRows();
    runSizes = withTexts ? runs.nodes : runs.lengths;
    int[] runOf = runs.runOf();
    for (int gap = 0; gap < runs.gaps; gap++) {
      ofGap[gap] = sizes[lastRows[gap]];
      sizes[lastRows[gap]] += size(runOf[gap]);
    }
    for (int row = 0, place = 0, rows = tile.rows(); row <= rows; row++) {
      int size = sizes[row];
      ofRow[row] = place;
      place += size;
    }
    for (int gap = 0; gap < runs.gaps; gap++) {
      ofGap[gap] += ofRow[lastRows[gap]];
    }
  }

  /** How many places a member takes. */
  int width(int member) {
    return withTexts ? runs.nodesIn(member) : 1;
  }

  /**
   * Sets bits for the folded nodes in a mask.
   *
   * @param patterns each member's bits, lowest first
   * @param bitsPerPlace how many of them a place has
   * @param starts where each gap's bits go
   */
  void stamp(IntUnaryOperator patterns, int bitsPerPlace, int[] starts, long[] into) {
    int mark = temporary.mark();
    int[] ofMember = tabulate(patterns);
    long[] heads = temporary.longs(runs.runs);
    boolean hasLongRuns = false;
    for (int run = 0; run < runs.runs; run++) {
      long bits = 0;
      int at = 0;
      for (int i = runs.starts[run]; i < runs.starts[run + 1]; i++) {
        bits |= (long) ofMember[Math.min(runs.members[i], runs.firstBlank)] << at;
        at += bitsPerPlace * width(runs.members[i]);
      }
      heads[run] = at > Long.SIZE ? 0 : bits;
      hasLongRuns |= at > Long.SIZE;
    }
    int[] runOf = runs.runOf();
    for (int gap = 0, gaps = runs.gaps; gap < gaps; gap++) {
      long head = heads[runOf[gap]];
      if (head != 0) {
        or(head, into, starts[gap]);
      }
    }
    if (hasLongRuns) {
      stampLong(ofMember, bitsPerPlace, starts, into);
    }
    temporary.release(mark);
  }

  /** The rest of {@link #stamp}, for the runs whose bits don't fit a word. */
  private void stampLong(int[] ofMember, int bitsPerPlace, int[] starts, long[] into) {
    int[] firstWords = temporary.ints(runs.runs + 1);
    firstWords[0] = 0;
    for (int run = 0; run < runs.runs; run++) {
      int count = Bits.words(bitsPerPlace * size(run));
      firstWords[run + 1] = firstWords[run] + (count > 1 ? count : 0);
    }
    long[] words = temporary.longs(firstWords[runs.runs]);
    Arrays.fill(words, 0, firstWords[runs.runs] + 1, 0);
    for (int run = 0; run < runs.runs; run++) {
      int end = firstWords[run + 1] > firstWords[run] ? runs.starts[run + 1] : 0;
      for (int i = runs.starts[run], at = Long.SIZE * firstWords[run]; i < end; i++) {
        or(ofMember[Math.min(runs.members[i], runs.firstBlank)], words, at);
        at += bitsPerPlace * width(runs.members[i]);
      }
    }
    for (int gap = 0; gap < runs.gaps; gap++) {
      int first = firstWords[runs.runOf()[gap]];
      for (int word = first; word < firstWords[runs.runOf()[gap] + 1]; word++) {
        or(words[word], into, starts[gap] + Long.SIZE * (word - first));
      }
    }
  }

  /** A temporary array of a function of members, in which all whitespace is like the first. */
  private int[] tabulate(IntUnaryOperator function) {
    int[] table = temporary.ints(runs.firstBlank + 1);
    for (int member = 0; member <= runs.firstBlank; member++) {
      table[member] = function.applyAsInt(member);
    }
    return table;
  }

  /** The member that takes a place in a gap. */
  int memberAt(int gap, int place) {
    int run = runs.runOf()[gap];
    if (!withTexts) {
      return runs.members[runs.starts[run] + place - ofGap[gap]];
    }
    if (membersByPlace == null) {
      membersByPlace = byPlace(member -> member, member -> member, kept);
    }
    return membersByPlace[2 * runs.starts[run] + place - ofGap[gap]];
  }

  /** Writes a number at each folded node's place: its member's, or the one for a field's text. */
  void spread(IntUnaryOperator numbers, int ofText, int[] into) {
    int mark = temporary.mark();
    int[] table = byPlace(numbers, _ -> ofText, temporary);
    for (int gap = 0; gap < runs.gaps; gap++) {
      int run = runs.runOf()[gap];
      System.arraycopy(table, 2 * runs.starts[run], into, ofGap[gap], size(run));
    }
    temporary.release(mark);
  }

  /** A number for each place of each run, whose first stands at twice the run's start. */
  private int[] byPlace(IntUnaryOperator numbers, IntUnaryOperator ofTexts, Scratch.Pool pool) {
    int[] table = pool.ints(2 * runs.starts[runs.runs]);
    for (int run = 0; run < runs.runs; run++) {
      for (int i = runs.starts[run], at = 2 * i; i < runs.starts[run + 1]; i++) {
        table[at] = numbers.applyAsInt(runs.members[i]);
        table[at + 1] = ofTexts.applyAsInt(runs.members[i]);
        at += width(runs.members[i]);
      }
    }
    return table;
  }

  /**
   * Lists the values of some of the folded nodes, in document order.
   *
   * @param lists which list each member goes to, or -1
   * @param places takes each list's places
   * @param sources takes each field's row, and each whitespace's number
   */
  void list(IntUnaryOperator lists, int[][] places, int[][] sources) {
    int mark = temporary.mark();
    int[] firsts = temporary.ints(runs.runs + 1);
    int[] wanted = temporary.ints(3 * runs.starts[runs.runs]);
    int[] listOf = tabulate(lists);
    int end = 0;
    for (int run = 0; run < runs.runs; run++) {
      firsts[run] = end;
      for (int i = runs.starts[run], offset = 0; i < runs.starts[run + 1]; i++) {
        int member = runs.members[i];
        wanted[end] = listOf[Math.min(member, runs.firstBlank)];
        wanted[end + 1] = offset + width(member) - 1;
        wanted[end + 2] = member - runs.firstBlank;
        end += wanted[end] < 0 ? 0 : 3;
        offset += width(member);
      }
    }
    firsts[runs.runs] = end;
    int[] owners = runs.owners();
    int[] counts = new int[places.length];
    for (int gap = 0; gap < runs.gaps; gap++) {
      int run = runs.runOf()[gap];
      for (int i = firsts[run]; i < firsts[run + 1]; i += 3) {
        int list = wanted[i];
        int next = counts[list]++;
        places[list][next] = ofGap[gap] + wanted[i + 1];
        sources[list][next] = wanted[i + 2] < 0 ? owners[gap] : wanted[i + 2];
      }
    }
    temporary.release(mark);
  }

  /**
   * Lists, in document order, the places of the fields of one lane whose member passes. Unless it
   * is null, the second array takes their rows.
   */
  void listOne(IntPredicate members, boolean ofValues, int[] places, int @Nullable [] rows) {
    int mark = temporary.mark();
    int[] passes = tabulate(member -> members.test(member) ? 1 : 0);
    int[] offsets = temporary.ints(runs.runs);
    for (int run = 0; run < runs.runs; run++) {
      offsets[run] = -1;
      for (int i = runs.starts[run], offset = 0; i < runs.starts[run + 1]; i++) {
        int member = runs.members[i];
        if (passes[Math.min(member, runs.firstBlank)] != 0) {
          offsets[run] = ofValues ? offset + width(member) - 1 : offset;
        }
        offset += width(member);
      }
    }
    int[] runOf = runs.runOf();
    int[] gaps = temporary.ints(runs.gaps);
    int count = 0;
    for (int gap = 0; gap < runs.gaps; gap++) {
      gaps[count] = gap;
      count += ~offsets[runOf[gap]] >>> 31;
    }
    for (int i = 0; i < count; i++) {
      places[i] = ofGap[gaps[i]] + offsets[runOf[gaps[i]]];
    }
    if (rows != null) {
      int[] owners = runs.owners();
      for (int i = 0; i < count; i++) {
        rows[i] = owners[gaps[i]];
      }
    }
    temporary.release(mark);
  }

  private int size(int run) {
    return runSizes[run];
  }

  private static void or(long bits, long[] into, int at) {
    into[at >>> 6] |= bits << at;
    into[(at >>> 6) + 1] |= bits >>> 1 >>> ~at;
  }
}

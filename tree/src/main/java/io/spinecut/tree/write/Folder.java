package io.spinecut.tree.write;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.bits.Bits;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Takes the fields and the whitespace out of a tile's rows, and loads what is left.
 *
 * <p>It first folds every leaf that it can, which is right for regular records. If that gives too
 * many lanes, a poor one or a repeated field, it goes over the rows once more. A name that has been
 * refused a lane stays refused for the rest of the slice, so one pass is the rule there too.
 */
final class Folder implements RowSplitter.Policy {
  private static final int MAX_LANES = 128;

  /**
   * A name gets no lane if more than one in so many of its elements would stay rows, since a query
   * would then have to read both. That leaves out lists and the markup within prose.
   */
  private static final int FIELDS_PER_ROW = 4;

  /** A tile with fewer rows says too little about the next. */
  private static final int TELLING_ROWS = 1024;

  private final RowSplitter splitter = new RowSplitter();
  final RunEncoder runs = splitter.runs;
  final Lanes lanes = new Lanes(splitter);

  private final CodedRows tile;
  private boolean isFolded;
  private LabelTable table = new LabelTable();

  // By label.
  private final BitSet refused = new BitSet();
  private final BitSet accepted = new BitSet();

  /** For the labels of a name that repeats under a parent, the rows that have such a field. */
  private final Map<Integer, BitSet> watched = new HashMap<>();

  private boolean isSecondPass;

  Folder(CodedRows tile) {
    this.tile = tile;
  }

  /** Forgets what earlier tiles showed. */
  void begin() {
    refused.clear();
  }

  void fold(Forest forest) {
    if (!forest.table().equals(table)) {
      table = forest.table();
      begin();
    }
    isSecondPass = false;
    watched.clear();
    isFolded = RowSplitter.mayFold(forest) && split(forest);
    if (isFolded && !areLanesGood(forest)) {
      isSecondPass = true;
      isFolded = split(forest);
      if (isFolded) {
        lanes.findRows(mostUsed(_ -> true), tile.rows);
      }
    }
    if (isFolded) {
      countFolded();
    } else {
      lanes.clear();
      tile.load(forest, forest, new int[0], new int[0]);
    }
  }

  boolean isFolded() {
    return isFolded;
  }

  @Override
  public boolean folds(int label) {
    return isSecondPass ? accepted.get(label) : !refused.get(label);
  }

  @Override
  public boolean watches(int label) {
    return isSecondPass && watched.containsKey(label);
  }

  @Override
  public boolean admits(int label, int owner) {
    BitSet owners = requireNonNull(watched.get(label));
    boolean isFirst = !owners.get(owner);
    owners.set(owner);
    return isFirst;
  }

  /** Returns whether anything is folded, and if so loads the rest. */
  private boolean split(Forest forest) {
    Forest kept = splitter.split(forest, this);
    if (runs.gaps == 0) {
      return false;
    }
    lanes.group(table);
    int fields = lanes.labels();
    int[] keys = new int[fields + (lanes.blanks > 0 ? 2 : 0)];
    int[] labels = new int[keys.length];
    for (int place = 0; place < keys.length; place++) {
      keys[place] =
          splitter.keyOfField(place < fields ? lanes.fieldAt[place] : place - keys.length);
      labels[place] = place < fields ? lanes.labelAt(place) : LabelTable.TEXT;
    }
    tile.load(forest, kept, keys, labels);
    return true;
  }

  /** If they aren't, it sets the policy for the second pass. */
  private boolean areLanesGood(Forest forest) {
    int[] misfits = new int[lanes.count()];
    for (int code = 0; code < tile.rowLabels; code++) {
      int lane = tile.isElement(code) ? lanes.find(table, tile.ids[code]) : -1;
      if (lane >= 0) {
        misfits[lane] += tile.rowCount(code);
      }
    }
    boolean[] chosen = mostUsed(lane -> lanes.sizes[lane] > FIELDS_PER_ROW * misfits[lane]);
    lanes.findRows(chosen, tile.rows);
    accepted.clear();
    boolean good = true;
    for (int lane = 0; lane < lanes.count(); lane++) {
      int fields = chosen[lane] ? Bits.count(lanes.rowsInLane(lane), tile.rows) : 0;
      int repeats = lanes.sizes[lane] - fields;
      boolean isWorthIt = fields > FIELDS_PER_ROW * (misfits[lane] + repeats);
      good &= isWorthIt && repeats == 0;
      BitSet owners = new BitSet(0);
      for (int place = lanes.firstPlaces[lane]; place < lanes.firstPlaces[lane + 1]; place++) {
        int label = lanes.labelAt(place);
        accepted.set(label, isWorthIt);
        refused.set(label, !isWorthIt && forest.size() >= TELLING_ROWS);
        if (isWorthIt && repeats > 0) {
          watched.put(label, owners);
        }
      }
    }
    return good;
  }

  /** The largest of the lanes that pass, as many as a tile may have. */
  private boolean[] mostUsed(IntPredicate test) {
    boolean[] chosen = new boolean[lanes.count()];
    IntStream.range(0, lanes.count())
        .filter(test)
        .mapToLong(lane -> (long) -lanes.sizes[lane] << 32 | lane)
        .sorted()
        .limit(MAX_LANES)
        .forEach(ranked -> chosen[(int) ranked] = true);
    return chosen;
  }

  private void countFolded() {
    for (int place = 0; place < lanes.labels(); place++) {
      tile.addRows(tile.rowLabels + place, lanes.countAt[place]);
    }
    if (lanes.blanks > 0) {
      tile.addRows(tile.firstAttribute - 1, lanes.blanks);
    }
    int[] elements = new int[runs.count()];
    for (int run = 0; run < elements.length; run++) {
      for (int index = runs.start(run); index < runs.start(run + 1); index++) {
        elements[run] += runs.member(index) < RowSplitter.FIRST_BLANK ? 1 : 0;
      }
    }
    for (int gap = 0; gap < runs.gaps; gap++) {
      tile.addChildren(runs.owners[gap], elements[runs.runOf[gap]]);
    }
  }
}

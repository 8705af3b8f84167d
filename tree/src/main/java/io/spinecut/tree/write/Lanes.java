package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Groups the fields that a {@link RowSplitter} has found by name, and works out on which rows they
 * are. A field label's <i>place</i> is its number once those of a lane stand side by side.
 */
final class Lanes {
  /** How many whitespace nodes are folded. */
  int blanks;

  /** Where each lane's labels start, and the last's end. */
  int[] firstPlaces = {};

  /** How many fields each lane has, repeats included. */
  int[] sizes = {};

  // By place.
  int[] fieldAt = {};
  int[] laneAt = {};
  int[] countAt = {};

  private final RowSplitter splitter;
  private final RunEncoder runs;
  private final ByteTable names = new ByteTable();
  private final PlaneWriter planes = new PlaneWriter();
  private int[] placeOf = {};

  /** The masks of some sets of rows: of the holders, of lanes and of labels. */
  private final ByteWriter masks = new ByteWriter();

  private int[] setOfLane = {};
  private int[] setAt = {};
  private boolean[] outOfOrder = {};
  private int[] bitsOfRow = {};
  private long[] mask = {};
  private int rows;

  Lanes(RowSplitter splitter) {
    this.splitter = splitter;
    runs = splitter.runs;
  }

  int count() {
    return names.size();
  }

  int labels() {
    return fieldAt.length;
  }

  int labelAt(int place) {
    return splitter.labelOfField[fieldAt[place]];
  }

  /** The lane with a label's name, or -1. */
  int find(LabelTable table, int label) {
    return names.find(0, table.bytes(), table.start(label), table.end(label));
  }

  void clear() {
    names.clear(0);
    fieldAt = new int[0];
    blanks = 0;
  }

  void group(LabelTable table) {
    int fields = splitter.fieldLabels;
    names.clear(fields);
    int[] laneOf = new int[fields];
    firstPlaces = new int[fields + 2];
    for (int field = 0; field < fields; field++) {
      int label = splitter.labelOfField[field];
      laneOf[field] = names.intern(0, table.bytes(), table.start(label), table.end(label));
      firstPlaces[laneOf[field] + 2]++;
    }
    for (int lane = 0; lane < count(); lane++) {
      firstPlaces[lane + 2] += firstPlaces[lane + 1];
    }
    placeOf = new int[fields];
    fieldAt = new int[fields];
    laneAt = new int[fields];
    for (int field = 0; field < fields; field++) {
      int place = firstPlaces[laneOf[field] + 1]++;
      placeOf[field] = place;
      fieldAt[place] = field;
      laneAt[place] = laneOf[field];
    }
    countMembers();
  }

  /** The number under which a member of a run is stored. */
  int storedMember(int member) {
    return member < RowSplitter.FIRST_BLANK
        ? 2 * placeOf[member >>> 1] + (member & 1)
        : 2 * labels() + member - RowSplitter.FIRST_BLANK;
  }

  /** Finds the rows that hold anything, and those that have the fields of the chosen lanes. */
  void findRows(boolean[] chosen, int rowCount) {
    rows = rowCount;
    setOfLane = new int[count()];
    setAt = new int[labels()];
    outOfOrder = new boolean[count()];
    int sets = 1;
    for (int lane = 0; lane < count(); lane++) {
      boolean hasOneLabel = firstPlaces[lane + 1] - firstPlaces[lane] == 1;
      setOfLane[lane] = chosen[lane] ? sets++ : 0;
      for (int place = firstPlaces[lane]; place < firstPlaces[lane + 1]; place++) {
        setAt[place] = !chosen[lane] || hasOneLabel ? setOfLane[lane] : sets++;
      }
    }
    masks.clear();
    for (int first = 0; first < sets; first += Integer.SIZE) {
      findSets(first, Math.min(Integer.SIZE, sets - first));
    }
  }

  boolean isInDocumentOrder(int lane) {
    return !outOfOrder[lane];
  }

  /** The rows with a place's label. Like the next two masks, it lasts until the next call. */
  long[] rowsWith(int place) {
    return mask(setAt[place]);
  }

  long[] rowsInLane(int lane) {
    return mask(setOfLane[lane]);
  }

  long[] holders() {
    return mask(0);
  }

  private void countMembers() {
    blanks = 0;
    countAt = new int[labels()];
    sizes = new int[count()];
    for (int run = 0; run < runs.count(); run++) {
      for (int index = runs.start(run); index < runs.start(run + 1); index++) {
        int member = runs.member(index);
        if (member < RowSplitter.FIRST_BLANK) {
          countAt[placeOf[member >>> 1]] += runs.uses[run];
        } else {
          blanks += runs.uses[run];
        }
      }
    }
    for (int place = 0; place < labels(); place++) {
      sizes[laneAt[place]] += countAt[place];
    }
  }

  /** Gives each row a bit for each of up to 32 sets. Their masks are the planes of those bits. */
  private void findSets(int first, int count) {
    IntUnaryOperator bitOf = set -> set >= first && set < first + count ? 1 << (set - first) : 0;
    int[] bitsOfField = new int[labels()];
    int[] laneOfBit = new int[Integer.SIZE];
    int laneBits = 0;
    for (int place = 0; place < labels(); place++) {
      int set = setOfLane[laneAt[place]];
      int bit = set == 0 ? 0 : bitOf.applyAsInt(set);
      bitsOfField[fieldAt[place]] = bit | bitOf.applyAsInt(setAt[place]);
      if (bit != 0) {
        laneOfBit[set - first] = laneAt[place];
        laneBits |= bit;
      }
    }
    int[] bitsOfRun = new int[runs.count()];
    for (int run = 0; run < runs.count(); run++) {
      int bits = bitOf.applyAsInt(0);
      for (int index = runs.start(run); index < runs.start(run + 1); index++) {
        int member = runs.member(index);
        bits |= member < RowSplitter.FIRST_BLANK ? bitsOfField[member >>> 1] : 0;
      }
      bitsOfRun[run] = bits;
    }
    int late = spread(bitsOfRun) & laneBits;
    planes.write(bitsOfRow, rows, 0, PlaneWriter.lowest(count), masks);
    for (int bits = outOfOrder(bitsOfRun, late); bits != 0; bits &= bits - 1) {
      outOfOrder[laneOfBit[Integer.numberOfTrailingZeros(bits)]] = true;
    }
  }

  /** Returns the bits of the runs that come after one of a later row. */
  private int spread(int[] bitsOfRun) {
    if (bitsOfRow.length < rows + PlaneWriter.SPARE) {
      bitsOfRow = new int[rows + rows / 4 + PlaneWriter.SPARE];
    }
    Arrays.fill(bitsOfRow, 0, rows, 0);
    int late = 0;
    for (int gap = 0, latest = 0; gap < runs.gaps; gap++) {
      int owner = runs.owners[gap];
      int bits = bitsOfRun[runs.runOf[gap]];
      bitsOfRow[owner] |= bits;
      late |= bits & (owner - latest) >> 31;
      latest = Math.max(latest, owner);
    }
    return late;
  }

  /** Those of some bits whose rows don't ascend from gap to gap. */
  private int outOfOrder(int[] bitsOfRun, int suspects) {
    int[] lastOwners = new int[Integer.SIZE];
    int found = 0;
    for (int gap = 0; gap < runs.gaps && found != suspects; gap++) {
      int owner = runs.owners[gap];
      for (int bits = bitsOfRun[runs.runOf[gap]] & suspects & ~found; bits != 0; bits &= bits - 1) {
        int bit = Integer.numberOfTrailingZeros(bits);
        found |= (owner - lastOwners[bit]) >>> 31 << bit;
        lastOwners[bit] = owner;
      }
    }
    return found;
  }

  private long[] mask(int set) {
    int words = Bits.words(rows);
    if (mask.length < words) {
      mask = new long[2 * words];
    }
    for (int word = 0; word < words; word++) {
      mask[word] = Bytes.getLong(masks.array(), 8 * (set * words + word));
    }
    return mask;
  }
}

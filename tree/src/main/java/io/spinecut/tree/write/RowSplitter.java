package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.Bytes;
import java.util.Arrays;

/**
 * Parts a tile's rows into those that stay and runs of folded nodes, in one pass. It is the only
 * step that looks at each folded row: the others work by gap, or by distinct run.
 *
 * <p>The fields' labels are numbered in the order first seen. Member {@code 2n} of a run is a field
 * with the nth and no value, and {@code 2n + 1} one with a value. Whitespace starts at {@link
 * #FIRST_BLANK}.
 */
final class RowSplitter {
  static final int FIRST_BLANK = 1 << 15;

  private static final long HOLDERS = Tags.all(NodeKind.ELEMENT) & ~Tags.all(JsonType.ARRAY);
  private static final long SCALARS = HOLDERS & ~Tags.all(JsonType.OBJECT);

  /** In {@link #fieldOf}, for a label that is new, and one that never folds. */
  private static final int ASK = 0;

  private static final int STAYS = -1;

  /** Says which leaves become fields. */
  interface Policy {
    boolean folds(int label);

    /** Whether each field with this label has to be admitted. */
    boolean watches(int label);

    boolean admits(int label, int owner);
  }

  /**
   * The rows that stay, and all cells without their values. A folded cell lies on its parent's row,
   * and has a {@linkplain #keyOfField key} in place of a label.
   */
  final Rows kept = new Rows();

  final RunEncoder runs = new RunEncoder();

  int fieldLabels;
  int distinctBlanks;
  int[] labelOfField = new int[16];

  private final Blanks blanks = new Blanks();
  private LabelTable table = new LabelTable();

  /**
   * By label: its number plus one, {@link #ASK}, {@link #STAYS}, or below that if it is watched.
   */
  private int[] fieldOf = {};

  /** By depth: the kept row that is the parent there, or -1 if nothing can be folded into it. */
  private int[] holderAt = new int[16];

  private int firstKey;
  private int firstCell;

  // Where the pass stands: the next cell of the source, and how many rows it has folded.
  private int cell;
  private int folded;

  private int hole;

  /** False if no row can be folded. It is quick where every element has attributes. */
  static boolean mayFold(Forest forest) {
    Rows rows = forest.rows();
    int top = rows.depths[forest.from()];
    int cell = rows.firstCell(forest.from());
    for (int row = forest.from(), end = forest.to(); row < end; row++) {
      int label = rows.labels[row];
      boolean hasAttributes = false;
      for (; cell < rows.cellCount && rows.cellRows[cell] == row; cell++) {
        hasAttributes |= rows.cellLabels[cell] != label;
      }
      if (!hasAttributes
          && rows.depths[row] > top
          && (row + 1 == end || rows.depths[row + 1] <= rows.depths[row])
          && (label == LabelTable.TEXT || has(SCALARS, forest.table().tag(label)))) {
        return true;
      }
    }
    return false;
  }

  /** The key of the cells with a field label. Those from -2 are for new and repeated whitespace. */
  int keyOfField(int field) {
    return firstKey + field;
  }

  /** Returns the rows that stay. */
  Forest split(Forest forest, Policy policy) {
    table = forest.table();
    Rows source = forest.rows();
    firstKey = table.size() + 2;
    firstCell = source.firstCell(forest.from());
    reserve(forest.size(), source.firstCell(forest.to()) - firstCell);
    cell = firstCell;
    folded = 0;
    hole = -1;
    kept.count = 0;
    splitRows(forest, policy);
    kept.cellCount = cell - firstCell;
    runs.finish(folded);
    return new Forest(kept, 0, kept.count, hole, table);
  }

  private void reserve(int rows, int cells) {
    kept.reserve(rows, cells + 1);
    runs.begin(rows);
    blanks.clear();
    fieldLabels = 0;
    distinctBlanks = 0;
    if (fieldOf.length < table.size()) {
      fieldOf = new int[2 * table.size()];
    }
    Arrays.fill(fieldOf, 0, table.size(), ASK);
    if (holderAt.length < rows + 1) {
      holderAt = new int[rows + rows / 4 + 1];
    }
    holderAt[0] = -1;
  }

  private void splitRows(Forest forest, Policy policy) {
    Rows source = forest.rows();
    source.markEnd();
    int top = source.depths[forest.from()];
    // What follows other text is markup within prose, which is no field.
    int depthOfText = -1;
    for (int row = forest.from(), end = forest.to(); row < end; row++) {
      int depth = source.depths[row] - top;
      int owner = holderAt[depth];
      boolean isLeaf = source.depths[row + 1] <= source.depths[row];
      if (isLeaf && owner >= 0 && depth != depthOfText && fieldOf[source.labels[row]] != STAYS) {
        int next = foldRun(source, row, owner, policy);
        if (next > row) {
          runs.addGap(2 * kept.count - depth, owner, folded);
          folded += next - row;
          row = next;
          if (row == end || source.depths[row] - top < depth) {
            row--;
            continue;
          }
        }
      }
      keep(source, row, depth);
      depthOfText = source.labels[row] == LabelTable.TEXT ? depth : -1;
    }
  }

  /** Folds siblings from a row on for as long as it can, and returns the row after them. */
  private int foldRun(Rows source, int first, int owner, Policy policy) {
    int[] labels = source.labels;
    int[] depths = source.depths;
    int depth = depths[first];
    int at = cell;
    int row = first;
    for (int next = depth; next == depth; row++) {
      next = depths[row + 1];
      int label = labels[row];
      int field = fieldOf[label] - 1;
      boolean hasCell = source.cellRows[at] == row;
      if (next > depth || (hasCell && source.cellLabels[at] != label)) {
        break;
      }
      int member = 2 * field + (hasCell ? 1 : 0);
      if (field >= 0) {
        kept.cellLabels[at - firstCell] = firstKey + field;
      } else {
        member = foldOther(source, label, hasCell ? at : -1, owner, policy);
        if (member < 0) {
          break;
        }
      }
      Bytes.setInt(runs.members, 2 * (folded + row - first), member);
      kept.cellRows[at - firstCell] = owner;
      at += hasCell ? 1 : 0;
    }
    cell = at;
    return row;
  }

  /** The member for whitespace, or for a leaf whose label is new or watched; -1 if it stays. */
  private int foldOther(Rows source, int label, int ownCell, int owner, Policy policy) {
    if (label == LabelTable.TEXT) {
      return ownCell < 0 ? -1 : foldBlank(source, ownCell);
    }
    int field = fieldOf[label] == STAYS ? -1 : ask(label, owner, policy);
    if (field < 0 || ownCell < 0) {
      return 2 * field;
    }
    kept.cellLabels[ownCell - firstCell] = keyOfField(field);
    return 2 * field + 1;
  }

  private void keep(Rows source, int row, int depth) {
    int stored = kept.count++;
    int at = cell;
    for (; source.cellRows[at] == row; at++) {
      kept.cellLabels[at - firstCell] = source.cellLabels[at];
      kept.cellRows[at - firstCell] = stored;
    }
    cell = at;
    int label = source.labels[row];
    kept.labels[stored] = label;
    kept.depths[stored] = depth;
    holderAt[depth + 1] = has(HOLDERS, table.tag(label)) ? stored : -1;
    hole = label == LabelTable.HOLE ? stored : hole;
  }

  private int foldBlank(Rows source, int ownCell) {
    int blank = blanks.numberOf(source, ownCell);
    if (blank < 0) {
      return -1;
    }
    kept.cellLabels[ownCell - firstCell] = keyOfField(blank == distinctBlanks ? -2 : -1);
    distinctBlanks = Math.max(distinctBlanks, blank + 1);
    return FIRST_BLANK + blank;
  }

  /** The number of a label that is new or watched, or -1 if this leaf stays. */
  private int ask(int label, int owner, Policy policy) {
    if (fieldOf[label] == ASK
        && (!has(SCALARS, table.tag(label))
            || table.length(label) > LabelEncoder.LONGEST_FREQUENT_NAME
            || 2 * fieldLabels == FIRST_BLANK
            || !policy.folds(label))) {
      fieldOf[label] = STAYS;
      return -1;
    }
    boolean isWatched = policy.watches(label);
    if (isWatched && !policy.admits(label, owner)) {
      return -1;
    }
    if (fieldOf[label] != ASK) {
      return STAYS - 1 - fieldOf[label];
    }
    if (fieldLabels == labelOfField.length) {
      labelOfField = Arrays.copyOf(labelOfField, 2 * fieldLabels);
    }
    labelOfField[fieldLabels] = label;
    fieldOf[label] = isWatched ? STAYS - 1 - fieldLabels : fieldLabels + 1;
    return fieldLabels++;
  }

  private static boolean has(long tags, int tag) {
    return (tags >>> tag & 1) != 0;
  }
}

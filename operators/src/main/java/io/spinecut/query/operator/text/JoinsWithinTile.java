package io.spinecut.query.operator.text;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.CopiedTexts;
import io.spinecut.query.column.Joined;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.OwnedRows;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.GrowingBytes;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Joins the strings of sets from their {@link Members}, where an item is some keys and a * string.
 * Which rows are joined depends on the cut, so the caller must ask the others' sets. A set that may
 * be past its limits is never joined.
 */
public final class JoinsWithinTile {
  private static final int BYTES_PER_ITEM = 24;

  /** Values may overlap, and so come to far more than the tile's text. */
  private static final int MOST_BYTES = 4 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Done(long[] rows, Texts texts) {}

  /** What comes before an item's string. */
  public enum Keys {
    POSITION,
    VALUE,
    VALUE_AND_POSITION
  }

  private final Operator<Done> done;

  public JoinsWithinTile(Operator<Cells<ItemSet>> sets, Keys keys) {
    done =
        Operator.local(
            "joined within the tile",
            List.of(keys),
            List.of(sets),
            Support.within(0),
            frame -> join(frame.scratch(), OwnedRows.of(frame, sets), keys));
  }

  public Operator<long[]> rows() {
    return Operator.local(
        "present",
        List.of("joined"),
        List.of(done),
        Support.within(0),
        frame -> frame.get(done).rows);
  }

  public Operator<Texts> texts() {
    return Operator.local(
        "result", List.of("joined"), List.of(done), frame -> frame.get(done).texts);
  }

  private static Done join(Scratch scratch, OwnedRows members, Keys keys) {
    List<Texts.Reader> columns = strings(members.found(), List::getLast);
    List<Texts.Reader> values =
        keys == Keys.POSITION ? columns : strings(members.found(), List::getFirst);
    if (columns.isEmpty() || values.isEmpty()) {
      return new Done(scratch.none(), Texts.constant(scratch, new byte[0]));
    }
    long[] rows = scratch.copy(members.owners());
    int[] firsts = scratch.ints();
    long[] items = byOwner(scratch, members.found(), firsts);
    if (keys != Keys.VALUE) {
      sortByPosition(scratch, members.found(), items, firsts, rows);
    }
    ValueOrder order = new ValueOrder(values);
    int[] starts = scratch.ints();
    GrowingBytes text = new GrowingBytes();
    Slice value = new Slice();
    for (int row = 0; row < scratch.rows(); row++) {
      starts[row] = text.size();
      if (keys != Keys.POSITION && !order.sort(items, firsts[row], firsts[row + 1])) {
        Bits.clear(rows, row);
        continue;
      }
      for (int at = firsts[row]; at < firsts[row + 1]; at++) {
        if (keys == Keys.VALUE
            && at > firsts[row]
            && order.compare(items[at - 1], items[at]) == 0) {
          continue;
        }
        read(columns, items[at], value);
        if (at - firsts[row] == ItemSet.MAX_ITEMS
            || text.size() - starts[row] + value.length() > ItemSet.MAX_CHARACTERS
            || text.size() > MOST_BYTES) {
          Bits.clear(rows, row);
          break;
        }
        text.write(value.bytes(), value.start(), value.length());
      }
    }
    starts[scratch.rows()] = text.size();
    Joined joined = new Joined(text.toByteArray(), starts);
    return new Done(
        rows, Texts.of(scratch, (row, into) -> joined.slice(row, row + 1, into), false));
  }

  /** Sorts items by their first keys. */
  private static final class ValueOrder {
    private static final int MOST_ITEMS = 64;

    private final List<Texts.Reader> values;
    private final Slice one = new Slice();
    private final Slice other = new Slice();

    ValueOrder(List<Texts.Reader> values) {
      this.values = values;
    }

    int compare(long left, long right) {
      read(values, left, one);
      read(values, right, other);
      return Utf8.compare(one, other);
    }

    /** Those that tie keep their order. False if they are too many to sort by insertion. */
    boolean sort(long[] items, int from, int to) {
      for (int next = from + 1; next < to && to - from <= MOST_ITEMS; next++) {
        long item = items[next];
        int at = next;
        for (; at > from && compare(items[at - 1], item) > 0; at--) {
          items[at] = items[at - 1];
        }
        items[at] = item;
      }
      return to - from <= MOST_ITEMS;
    }
  }

  private static void read(List<Texts.Reader> sources, long item, Slice into) {
    sources.get((int) (item >>> Integer.SIZE)).read((int) item, into);
  }

  /** One field of each source, or none unless it is a string on all their rows. */
  private static List<Texts.Reader> strings(
      List<Members.Found> found, Function<List<Field>, Field> which) {
    List<Texts.Reader> columns = new ArrayList<>();
    for (Members.Found some : found) {
      var source = (FieldMembers) some.source();
      Frame frame = source.frame();
      for (Field.Case each : which.apply(source.fields()).cases()) {
        if (each instanceof Field.StringCase string
            && frame.scratch().isSame(frame.among(some.rows(), each.when()), some.rows())) {
          columns.add(reader(frame, frame.get(string.column()), some.rows()));
        }
      }
    }
    return columns.size() == found.size() ? columns : List.of();
  }

  private static Texts.Reader reader(Frame frame, Texts texts, long[] rows) {
    if (!(CopiedTexts.of(texts, rows) instanceof CopiedTexts copied)) {
      return texts::read;
    }
    int[] listed = frame.scratch().ints();
    int[] places = frame.scratch().ints();
    for (int at = Bits.list(rows, frame.scratch().rows(), listed) - 1; at >= 0; at--) {
      places[listed[at]] = at;
    }
    return (row, into) -> copied.read(places[row], into);
  }

  /**
   * Each item as the index of its source and its row there, by owner.
   *
   * @param firsts gets how many items come before each row's
   */
  private static long[] byOwner(Scratch scratch, List<Members.Found> found, int[] firsts) {
    int[] next = scratch.ints();
    Arrays.fill(next, 0, scratch.rows(), 0);
    forEachItem(found, (owner, _) -> next[owner]++);
    firsts[0] = 0;
    for (int row = 0; row < scratch.rows(); row++) {
      firsts[row + 1] = firsts[row] + next[row];
      next[row] = firsts[row];
    }
    Heap.expect((long) BYTES_PER_ITEM * firsts[scratch.rows()]);
    long[] items = new long[firsts[scratch.rows()]];
    forEachItem(found, (owner, item) -> items[next[owner]++] = item);
    return items;
  }

  /** The owners lose those that reach a node in two ways. */
  private static void sortByPosition(
      Scratch scratch, List<Members.Found> found, long[] items, int[] firsts, long[] owners) {
    for (int row = 0; row < scratch.rows(); row++) {
      int from = firsts[row];
      int to = firsts[row + 1];
      if (to - from > 1
          && (items[from] >>> Integer.SIZE != items[to - 1] >>> Integer.SIZE
              || !sourceOf(found, items[from]).frame().tile().isInDocumentOrder())
          && !sortByPosition(found, items, from, to)) {
        Bits.clear(owners, row);
      }
    }
  }

  /** False if two have the same. */
  private static boolean sortByPosition(List<Members.Found> found, long[] items, int from, int to) {
    long[] own = Arrays.copyOfRange(items, from, to);
    long[] positions = new long[own.length];
    for (int at = 0; at < own.length; at++) {
      FieldMembers source = sourceOf(found, own[at]);
      Field position = source.fields().get(source.fields().size() - 2);
      var places = (Narrow) source.frame().get(position.cases().getFirst().column());
      positions[at] = places.values()[(int) own[at]];
    }
    long[] sorted = positions.clone();
    Arrays.sort(sorted);
    for (int at = 0; at < own.length; at++) {
      items[from + Arrays.binarySearch(sorted, positions[at])] = own[at];
      if (at > 0 && sorted[at] == sorted[at - 1]) {
        return false;
      }
    }
    return true;
  }

  private static FieldMembers sourceOf(List<Members.Found> found, long item) {
    return (FieldMembers) found.get((int) (item >>> Integer.SIZE)).source();
  }

  private interface ItemVisitor {
    void visit(int owner, long item);
  }

  private static void forEachItem(List<Members.Found> found, ItemVisitor visitor) {
    for (int source = 0; source < found.size(); source++) {
      Members.Found some = found.get(source);
      Scratch scratch = ((FieldMembers) some.source()).frame().scratch();
      for (int row = scratch.next(some.rows(), 0);
          row >= 0;
          row = scratch.next(some.rows(), row + 1)) {
        visitor.visit(some.owners()[row], (long) source << Integer.SIZE | row);
      }
    }
  }
}

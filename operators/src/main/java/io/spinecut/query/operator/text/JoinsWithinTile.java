package io.spinecut.query.operator.text;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.CopiedTexts;
import io.spinecut.query.column.Joined;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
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

/**
 * Joins the strings of sets from their {@link Members}, where an item is its node's position and a
 * string. Which rows are joined depends on the cut, so the caller must ask the others' sets. A set
 * that may be past its limits is never joined.
 */
public final class JoinsWithinTile {
  private static final int BYTES_PER_ITEM = 24;

  /** Values may overlap, and so come to far more than the tile's text. */
  private static final int MOST_BYTES = 4 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Done(long[] rows, Texts texts) {}

  private final Operator<Done> done;

  public JoinsWithinTile(Operator<Cells<ItemSet>> sets) {
    done =
        Operator.local(
            "joined within the tile",
            List.of(),
            List.of(sets),
            Support.within(0),
            frame -> join(frame.scratch(), OwnedRows.of(frame, sets)));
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

  private static Done join(Scratch scratch, OwnedRows members) {
    List<Texts.Reader> columns = new ArrayList<>();
    for (Members.Found some : members.found()) {
      var source = (FieldMembers) some.source();
      if (source.fields().getLast().cases().getFirst() instanceof Field.StringCase strings) {
        columns.add(reader(source.frame(), source.frame().get(strings.column()), some.rows()));
      }
    }
    if (columns.isEmpty() || columns.size() < members.found().size()) {
      return new Done(scratch.none(), Texts.constant(scratch, new byte[0]));
    }
    long[] rows = scratch.copy(members.owners());
    int[] firsts = scratch.ints();
    long[] items = inOrder(scratch, members.found(), firsts, rows);
    int[] starts = scratch.ints();
    GrowingBytes text = new GrowingBytes();
    Slice value = new Slice();
    for (int row = 0; row < scratch.rows(); row++) {
      starts[row] = text.size();
      for (int at = firsts[row]; at < firsts[row + 1]; at++) {
        columns.get((int) (items[at] >>> Integer.SIZE)).read((int) items[at], value);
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
   * Each item as the index of its source and its row there, by owner and then in document order.
   *
   * @param firsts gets how many items come before each row's
   * @param owners loses those that reach a node in two ways
   */
  private static long[] inOrder(
      Scratch scratch, List<Members.Found> found, int[] firsts, long[] owners) {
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
    return items;
  }

  /** False if two have the same. */
  private static boolean sortByPosition(List<Members.Found> found, long[] items, int from, int to) {
    long[] own = Arrays.copyOfRange(items, from, to);
    long[] positions = new long[own.length];
    for (int at = 0; at < own.length; at++) {
      FieldMembers source = sourceOf(found, own[at]);
      var places =
          (Narrow) source.frame().get(source.fields().getFirst().cases().getFirst().column());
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

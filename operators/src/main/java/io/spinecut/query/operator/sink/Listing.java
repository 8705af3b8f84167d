package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.sink.Shortlist.Entry;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The first few rows of a part in its order: a page, a top ten, or the node that a check is about.
 */
public final class Listing extends Sink<Shortlist> {
  /** The most rows that a listing keeps. */
  public static final int MAX_ROWS = 100_000;

  /** The most characters that a listing of the document's rows keeps, give or take one row. */
  public static final int MAX_CHARACTERS = 4_000_000;

  /** The same for groups and constants. */
  private static final int MAX_DRIVER_CHARACTERS = 48_000_000;

  /** For more rows, the positions of a whole tile cost less than their own. */
  private static final int MAX_LONE_POSITIONS = 16;

  private final Output.Part part;
  private final List<Field> keys;
  private final Ordering order;
  private final int keep;

  public Listing(Output.Part part, int keep) {
    super("list", parameters(part, keep), inputs(part));
    this.part = part;
    this.keys = keys(part);
    this.order = Ordering.of(part.order());
    this.keep = keep;
  }

  /** The strings of some parts' one field in their order, joined by a separator, as a constant. */
  public static Operator<Texts> joined(List<Output.Part> parts, Operator<Texts> separator) {
    Operator<Shortlist> listing = FirstRows.of(parts, MAX_ROWS + 1);
    return Operator.local(
        "string-join",
        List.of(),
        List.of(listing, separator),
        frame -> {
          var entries = frame.get(listing).whole();
          String between = frame.get(separator).get(0);
          if (entries.size() > MAX_ROWS
              || (long) entries.size() * between.length() > MAX_CHARACTERS) {
            throw SpinecutException.invalid(
                "TOO_MANY_ITEMS",
                "string-join takes at most "
                    + MAX_ROWS
                    + " items and "
                    + MAX_CHARACTERS
                    + " characters");
          }
          String text =
              entries.stream()
                  .map(entry -> entry.values().getFirst().text())
                  .collect(Collectors.joining(between));
          return Texts.constant(frame.scratch(), text.getBytes(StandardCharsets.UTF_8));
        });
  }

  static List<Field> keys(Output.Part part) {
    return part.order().stream().map(Output.Order::key).toList();
  }

  static List<Object> parameters(Output.Part part, int keep) {
    return List.of(
        keep,
        FieldReader.forms(part.fields()),
        FieldReader.forms(keys(part)),
        Ordering.of(part.order()));
  }

  static List<Operator<?>> inputs(Output.Part part) {
    List<Operator<?>> inputs = new ArrayList<>(List.of(part.rows()));
    if (part.rows() != Logic.FALSE) {
      inputs.addAll(FieldReader.inputs(part.fields()));
      inputs.addAll(FieldReader.inputs(keys(part)));
    }
    if (inputs.stream().anyMatch(input -> input.scope() == Scope.DOCUMENT)) {
      inputs.add(Nodes.POSITION);
    }
    return inputs;
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public Shortlist start() {
    return start(keep);
  }

  /** How many rows it keeps. */
  public int keep() {
    return keep;
  }

  /** How many of a frame's rows are its part's. */
  public int count(Frame frame) {
    return frame.scratch().count(frame.among(frame.real(), part.rows()));
  }

  /** A partial result that keeps only so many. */
  public Shortlist start(int most) {
    return new Shortlist(
        this::compare, most, scope().isSpread() ? MAX_CHARACTERS : MAX_DRIVER_CHARACTERS);
  }

  private int compare(Entry left, Entry right) {
    int sign = order.compare(left.keys(), right.keys());
    return sign != 0 ? sign : Entry.NATURAL_ORDER.compare(left, right);
  }

  @Override
  public Shortlist collect(Shortlist partial, Frame frame) {
    Scratch scratch = frame.scratch();
    boolean inDocument = scope() == Scope.DOCUMENT;
    Entry last = partial.isFull() && keep > 0 ? partial.entries().getLast() : null;
    Contenders contenders = new Contenders(frame, part.order(), inDocument, grouping());
    if (keep == 0
        || (last != null
            && (keys.isEmpty()
                ? contenders.areAllLater(last)
                : contenders.areAllEarlierInReverse(last)))) {
      return partial;
    }
    long[] rows = frame.among(frame.real(), part.rows());
    if (last != null) {
      contenders.dropAfter(last, rows);
    }
    contenders.keepBest(partial.maxEntries(), rows);
    if (scratch.isEmpty(rows)) {
      return partial;
    }
    // Values may be large, so they are read in order, and only while they are admitted.
    List<Candidate> candidates = candidates(frame, rows);
    Frame few = frame.only(candidates.stream().mapToInt(Candidate::row).toArray());
    List<FieldReader> readers =
        few == null
            ? FieldReader.all(frame, part.fields(), rows)
            : FieldReader.all(few, part.fields(), few.real());
    for (int at = 0; at < candidates.size(); at++) {
      Entry entry = candidates.get(at).entry;
      if (!partial.admits(entry)) {
        break;
      }
      partial.add(
          new Entry(
              entry.keys(),
              entry.tieBreak(),
              entry.position(),
              FieldReader.readAll(readers, few == null ? candidates.get(at).row : at)));
    }
    return partial;
  }

  private @Nullable RowSource grouping() {
    return scope() == Scope.GROUPS ? RowSource.under(this) : null;
  }

  /** The rows that it could keep, were the frame's in order. They are these groups of a table. */
  public long[] contenders(Frame frame, GroupTable table, int[] groups) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.real(), part.rows());
    long[] ties = new Contenders(frame, part.order(), false, null).keepBestWithTies(keep, rows);
    int[] tied = scratch.ints();
    int count = Bits.list(ties, scratch.rows(), tied);
    if (count / Contenders.SAMPLE_ABOVE > keep) {
      // Ties go by the keys, and any few of them give a bound for the rest.
      int[] sample = new int[(int) Math.sqrt((double) count * keep)];
      Arrays.setAll(sample, at -> groups[tied[(int) ((long) at * count / sample.length)]]);
      IntPredicate loses = table.startsAfter(table.sorted(sample)[keep - 1]);
      for (int at = 0; at < count; at++) {
        if (loses.test(groups[tied[at]])) {
          Bits.clear(rows, tied[at]);
        }
      }
    }
    return rows;
  }

  /** A row, and its entry without values. */
  private record Candidate(int row, Entry entry) {}

  private List<Candidate> candidates(Frame frame, long[] rows) {
    Scratch scratch = frame.scratch();
    boolean few = scratch.count(rows) <= MAX_LONE_POSITIONS;
    List<FieldReader> readers = FieldReader.all(frame, keys, rows);
    RowSource grouping = grouping();
    List<Candidate> candidates = new ArrayList<>();
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      long position =
          scope() != Scope.DOCUMENT
              ? frame.firstGroup() + row
              : few ? Nodes.lonePosition(frame, row) : Nodes.positionOf(frame, row);
      List<Datum> tieBreak = grouping == null ? List.of() : grouping.tieBreak(frame, row);
      Entry entry = new Entry(FieldReader.readAll(readers, row), tieBreak, position, List.of());
      Heap.expect(entry.footprint());
      candidates.add(new Candidate(row, entry));
    }
    candidates.sort(Comparator.comparing(Candidate::entry, this::compare));
    return candidates;
  }

  @Override
  public Shortlist merge(Shortlist partial, Shortlist other) {
    other.entries().forEach(partial::add);
    return partial;
  }

  @Override
  public boolean keepsBest() {
    return !keys.isEmpty();
  }

  @Override
  public boolean isSmall() {
    return keep == 1;
  }

  @Override
  public void write(Shortlist shortlist, DataOutput out) throws IOException {
    Wire.writeLong(out, shortlist.entries().size());
    for (Entry entry : shortlist.entries()) {
      Datum.writeAll(entry.keys(), out);
      Wire.writeLong(out, entry.tieBreak().size());
      Datum.writeAll(entry.tieBreak(), out);
      Wire.writeLong(out, entry.position());
      Datum.writeAll(entry.values(), out);
    }
  }

  @Override
  public Shortlist read(DataInput in) throws IOException {
    return absorb(start(), in);
  }

  @Override
  public Shortlist absorb(Shortlist partial, DataInput in) throws IOException {
    boolean admitted = true;
    for (int left = Wire.readInt(in); left > 0; left--) {
      Entry entry =
          new Entry(
              Datum.readAll(keys.size(), in),
              Datum.readAll(Wire.readInt(in), in),
              Wire.readLong(in),
              Datum.readAll(part.fields().size(), in));
      admitted = admitted && partial.admits(entry);
      if (admitted) {
        partial.add(entry);
      }
    }
    return partial;
  }
}

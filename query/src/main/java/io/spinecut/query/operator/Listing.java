package io.spinecut.query.operator;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Bits;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Output;
import io.spinecut.query.plan.Sink;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.SpinecutException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The first few rows of a part in its order: a page, a top ten, or the node that a check is about.
 */
public final class Listing extends Sink<NavigableSet<Listing.Entry>> {
  /** The most rows that a listing keeps. */
  public static final int MAX_ROWS = 100_000;

  /** One row: its sort keys, its position in the document or among the groups, and its values. */
  public record Entry(List<Datum> keys, long position, List<Datum> values) {}

  private final Output.Part part;
  private final List<Field> keys;
  private final int keep;

  public Listing(Output.Part part, int keep) {
    super("list", parameters(part, keep), inputs(part));
    this.part = part;
    this.keys = keys(part);
    this.keep = keep;
  }

  /** The strings of a part's one field in its order, joined by a separator, as a constant. */
  public static Operator<Texts> joined(Output.Part part, Operator<Texts> separator) {
    Listing listing = new Listing(part, MAX_ROWS + 1);
    return Operator.local(
        "string-join",
        List.of(),
        List.of(listing, separator),
        frame -> {
          if (frame.get(listing).size() > MAX_ROWS) {
            throw SpinecutException.invalid(
                "TOO_MANY_ITEMS", "string-join takes at most " + MAX_ROWS + " items");
          }
          String text =
              frame.get(listing).stream()
                  .map(entry -> entry.values.getFirst().text())
                  .collect(Collectors.joining(frame.get(separator).get(0)));
          return Texts.constant(frame.scratch(), text.getBytes(StandardCharsets.UTF_8));
        });
  }

  private static List<Field> keys(Output.Part part) {
    return part.order().stream().map(Output.Order::key).toList();
  }

  private static List<Object> parameters(Output.Part part, int keep) {
    return List.of(
        keep,
        FieldReader.forms(part.fields()),
        FieldReader.forms(keys(part)),
        part.order().stream().map(it -> List.of(it.descending(), it.emptyGreatest())).toList());
  }

  private static List<Operator<?>> inputs(Output.Part part) {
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
  public NavigableSet<Entry> start() {
    return new TreeSet<>(this::compare);
  }

  private int compare(Entry left, Entry right) {
    for (int at = 0; at < keys.size(); at++) {
      Datum a = left.keys.get(at);
      Datum b = right.keys.get(at);
      Output.Order order = part.order().get(at);
      int sign =
          order.emptyGreatest() && (isVoid(a) || isVoid(b)) ? b.compareTo(a) : a.compareTo(b);
      if (sign != 0) {
        return order.descending() ? -sign : sign;
      }
    }
    return Long.compare(left.position, right.position);
  }

  private static boolean isVoid(Datum datum) {
    return datum.equals(Datum.Plain.EMPTY) || datum.equals(Datum.Plain.NAN);
  }

  @Override
  public NavigableSet<Entry> collect(NavigableSet<Entry> partial, Frame frame) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.real(), part.rows());
    if (partial.size() == keep && keep > 0) {
      dropBeaten(frame, partial.last(), rows);
    }
    if (keep == 0 || scratch.isEmpty(rows)) {
      return partial;
    }
    boolean inDocument = inputs().contains(Nodes.POSITION);
    List<FieldReader> keyReaders = FieldReader.all(frame, keys, rows);
    record Candidate(Entry entry, int row) {}
    TreeSet<Candidate> best = new TreeSet<>((a, b) -> compare(a.entry, b.entry));
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      long position = inDocument ? Nodes.positionOf(frame, row) : row;
      Entry entry = new Entry(FieldReader.readAll(keyReaders, row), position, List.of());
      if ((partial.size() < keep || compare(entry, partial.last()) < 0)
          && (best.size() < keep || compare(entry, best.last().entry) < 0)) {
        best.add(new Candidate(entry, row));
        if (best.size() > keep) {
          best.pollLast();
        }
      } else if (keys.isEmpty()) {
        break;
      }
    }
    if (!best.isEmpty()) {
      List<FieldReader> readers = FieldReader.all(frame, part.fields(), rows);
      for (Candidate candidate : best) {
        Entry entry = candidate.entry;
        add(
            partial,
            new Entry(entry.keys, entry.position, FieldReader.readAll(readers, candidate.row)));
      }
    }
    return partial;
  }

  /** Clears, a column at a time, the rows whose first key is a number worse than the last kept. */
  private void dropBeaten(Frame frame, Entry last, long[] rows) {
    Scratch scratch = frame.scratch();
    BigDecimal threshold = keys.isEmpty() ? null : last.keys.getFirst().number();
    if (threshold != null && keys.getFirst().cases().getFirst() instanceof Field.NumberCase first) {
      long[] beaten = frame.among(rows, first.when());
      Relation worse = part.order().getFirst().descending() ? Relation.LESS : Relation.GREATER;
      if (!scratch.isEmpty(beaten)) {
        NumberMath.retain(
            frame.get(first.column()), worse, Numbers.constant(scratch, threshold), beaten);
        Bits.andNot(rows, beaten, rows, scratch.rows());
      }
    }
  }

  private void add(NavigableSet<Entry> partial, Entry entry) {
    partial.add(entry);
    if (partial.size() > keep) {
      partial.pollLast();
    }
  }

  @Override
  public NavigableSet<Entry> merge(NavigableSet<Entry> partial, NavigableSet<Entry> other) {
    other.forEach(entry -> add(partial, entry));
    return partial;
  }

  @Override
  public boolean isSmall() {
    return keep == 1;
  }

  @Override
  public void write(NavigableSet<Entry> entries, DataOutput out) throws IOException {
    Wire.writeLong(out, entries.size());
    for (Entry entry : entries) {
      Datum.writeAll(entry.keys, out);
      Wire.writeLong(out, entry.position);
      Datum.writeAll(entry.values, out);
    }
  }

  @Override
  public NavigableSet<Entry> read(DataInput in) throws IOException {
    NavigableSet<Entry> entries = start();
    for (int left = Wire.readInt(in); left > 0; left--) {
      entries.add(
          new Entry(
              Datum.readAll(keys.size(), in),
              Wire.readLong(in),
              Datum.readAll(part.fields().size(), in)));
    }
    return entries;
  }
}

package io.spinecut.query.operator.sink;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.StoredCells;
import io.spinecut.query.operator.item.CellWriter;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.SortKeys;
import io.spinecut.results.store.Pile;
import io.spinecut.results.store.Shelf;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every row of a part, however many, with a key whose bytes have the order that a {@link Listing}
 * gives them. The rows go to a shelf, and a partial result only says where they are.
 */
public final class Spool extends Sink<Pile> {
  private static final int ROWS_PER_POLL = 256;

  private final Output.Part part;
  private final List<Ordering.Direction> directions;
  private final @Nullable Shelf shelf;

  public Spool(Output.Part part) {
    this(part, null);
  }

  private Spool(Output.Part part, @Nullable Shelf shelf) {
    super("store", Listing.parameters(part, Integer.MAX_VALUE), Listing.inputs(part));
    this.part = part;
    this.directions = Ordering.of(part.order()).directions();
    this.shelf = shelf;
  }

  @Override
  public Spool boundTo(Arguments arguments) {
    return new Spool(part, arguments.attached(Shelf.class));
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public Pile start() {
    // The groups of one partition lie among those of all others.
    boolean inPlace = part.order().isEmpty() && scope() != Scope.GROUPS;
    return new Pile(
        Objects.requireNonNull(shelf), part.fields().size(), inPlace, Cancellation::poll);
  }

  @Override
  public Pile collect(Pile pile, Frame frame) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.real(), part.rows());
    if (scratch.isEmpty(rows)) {
      return pile;
    }
    boolean inDocument = scope() == Scope.DOCUMENT;
    Buffer key = new Buffer(64);
    if (inDocument && directions.isEmpty()) {
      for (long start : (frame.owner() instanceof Frame owner ? owner : frame).runStarts()) {
        key.clear();
        SortKeys.addPosition(key, start);
        pile.cutAt(key.toArray());
      }
    }
    CellWriter[] keys = writers(frame, Listing.keys(part), rows);
    CellWriter[] values = writers(frame, part.fields(), rows);
    long[] positions = inDocument ? Nodes.positionsOf(frame) : null;
    RowSource grouping = scope() == Scope.GROUPS ? RowSource.under(this) : null;
    Buffer cells = new Buffer(256);
    Cells reader = new Cells();
    int written = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      if (++written % ROWS_PER_POLL == 0) {
        Cancellation.poll();
      }
      key.clear();
      for (int at = 0; at < keys.length; at++) {
        cells.clear();
        keys[at].write(cells, row);
        Ordering.Direction way = directions.get(at);
        SortKeys.add(key, reader.open(cells).next(), way.descending(), way.emptyGreatest());
      }
      for (Datum own : grouping == null ? List.<Datum>of() : grouping.tieBreak(frame, row)) {
        cells.clear();
        StoredCells.write(cells, own.cell());
        SortKeys.add(key, reader.open(cells).next(), false, false);
      }
      SortKeys.addPosition(key, positions != null ? positions[row] : row);
      cells.clear();
      for (CellWriter value : values) {
        value.write(cells, row);
      }
      pile.add(key, cells);
    }
    pile.mayEndRun();
    return pile;
  }

  private static CellWriter[] writers(Frame frame, List<Field> fields, long[] rows) {
    return fields.stream().map(it -> new CellWriter(frame, it, rows)).toArray(CellWriter[]::new);
  }

  @Override
  public Pile absorb(Pile pile, DataInput in) throws IOException {
    pile.absorb(in);
    return pile;
  }

  @Override
  public void write(Pile pile, DataOutput out) throws IOException {
    pile.write(out);
  }

  @Override
  public Pile read(DataInput in) throws IOException {
    return absorb(start(), in);
  }
}

package io.spinecut.query.exchange;

import io.spinecut.query.exchange.Fetcher.Part;
import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBatches;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Where one task finds its rows of one table. It is told only of the holders that it calls. */
public final class Inputs {
  /** About the most that a task has on its way from other holders. */
  private static final long BYTES_IN_FLIGHT = 4 << 20;

  private static final int MOST_IN_FLIGHT = 32;

  /**
   * Estimates for a whole table.
   *
   * @param mergedGroups what a holder merges its part into, or 0 if it doesn't
   * @param ranges into how many the lots cut the buckets
   */
  record Sizes(long groups, long mergedGroups, int readers, int ranges) {
    static final Sizes UNKNOWN = new Sizes(0, 0, 1, 1);
  }

  private record HeldLot(String holder, Fetch.Lot lot) {}

  private final Fetcher fetcher;
  private final Buckets buckets;
  private final int groups;
  private final int mergedGroups;
  private final int window;
  private final byte[] driversRows;
  private final List<Part> parts = new ArrayList<>();

  static void write(
      Buckets buckets, Sizes sizes, byte[] driversRows, List<Lots.Holders> lists, DataOutput out)
      throws IOException {
    long held = lists.stream().mapToLong(Lots.Holders::mostBytes).max().orElse(0);
    long reply = held * sizes.ranges / sizes.readers;
    Wire.writeLong(out, buckets.from());
    Wire.writeLong(out, buckets.to());
    Wire.writeLong(out, sizes.groups / sizes.readers);
    Wire.writeLong(out, Math.ceilDiv(sizes.mergedGroups, sizes.readers));
    Wire.writeLong(out, Math.clamp(BYTES_IN_FLIGHT / (reply + 1), 2, MOST_IN_FLIGHT));
    Wire.writeBytes(out, driversRows);
    Wire.writeLong(out, lists.size());
    for (Lots.Holders list : lists) {
      out.write(list.encoded());
    }
  }

  /** Reads what a {@link Spread.Directory} wrote. */
  public Inputs(Fetcher fetcher, DataInput in) throws IOException {
    this.fetcher = fetcher;
    buckets = new Buckets(Wire.readInt(in), Wire.readInt(in));
    groups = Wire.readInt(in);
    mergedGroups = Wire.readInt(in);
    window = Wire.readInt(in);
    driversRows = Wire.readBytes(in);
    for (int lists = Wire.readInt(in); lists > 0; lists--) {
      for (int left = Wire.readInt(in); left > 0; left--) {
        parts.add(new Part(Wire.readString(in), Wire.readString(in), Wire.readBytes(in)));
      }
    }
  }

  /** Throws {@link LostInput} if a task here has lost a holder that this one needs. */
  public void requireAllHolders() {
    fetcher.require(parts);
  }

  /** Hands over all the rows, about a run's worth at a time, or throws {@link LostInput}. */
  public void readInBatches(RowBlock.Receiver receiver, BooleanSupplier cancelled) {
    RowBatches batches = new RowBatches(fetcher.ticket.runBytes(), receiver);
    read(batches, true, cancelled);
    batches.flush();
  }

  private void read(RowBlock.Receiver receiver, boolean withBuckets, BooleanSupplier cancelled) {
    new SentRows().read(driversRows, receiver);
    calls(withBuckets).fetch(parts, receiver, new ArrayList<>(), cancelled);
  }

  /** Adds all the rows to a table, or throws {@link LostInput}. */
  void addTo(GroupTable table, BooleanSupplier cancelled) {
    table.expect(groups);
    read(GroupRows.into(table), false, cancelled);
  }

  /**
   * The merge that an earlier attempt or round left here, or else one with only the driver's rows.
   */
  public Merge resume(TableKind kind) {
    long exchange = fetcher.ticket.exchange();
    if (fetcher.site.runs().takeMerge(exchange, buckets, this::counts) instanceof Merge left) {
      return left;
    }
    GroupTable table = fetcher.site.runs().startMerging(exchange, kind, groups);
    new SentRows().read(driversRows, GroupRows.into(table));
    return new Merge(table, buckets);
  }

  /** Lots that were given up have been made again, and their groups must not be added twice. */
  private boolean counts(Merge merge) {
    return lotsOf(parts).containsAll(lotsOf(merge.parts));
  }

  /** Adds what a merge lacks. If a holder is lost, it adds what is on its way, and throws that. */
  public void finish(TableKind kind, Merge merge, BooleanSupplier cancelled) {
    List<Part> missing = merge.parts.isEmpty() ? parts : without(lotsOf(merge.parts));
    RowBlock.Receiver adding = GroupRows.into(merge.table());
    RowBlock.Receiver watched =
        block -> {
          adding.add(block);
          kind.watch(merge.table(), groups);
        };
    calls(false).fetch(missing, watched, merge.parts, cancelled);
  }

  /** Keeps a merge for {@link #resume}. Only a finished one's table may have been read. */
  public void putAside(Merge merge) {
    if (!merge.parts.isEmpty()) {
      fetcher.site.runs().putMerge(fetcher.ticket.exchange(), merge);
    }
  }

  /** Leaves the room of a merge's table, which nothing reads any more, to a later task. */
  public void recycle(TableKind kind, Merge merge) {
    fetcher.site.runs().putSpare(fetcher.ticket.exchange(), kind, merge.table());
  }

  private Fetcher.Calls calls(boolean withBuckets) {
    return fetcher.new Calls(buckets, mergedGroups, withBuckets, window);
  }

  private List<Part> without(Set<HeldLot> merged) {
    List<Part> missing = new ArrayList<>();
    for (Part part : parts) {
      List<Fetch.Lot> lots = Fetch.decodeLots(part.lots());
      lots.removeIf(lot -> merged.contains(new HeldLot(part.holder(), lot)));
      if (!lots.isEmpty()) {
        missing.add(new Part(part.holder(), part.address(), Fetch.encodeLots(lots)));
      }
    }
    return missing;
  }

  private static Set<HeldLot> lotsOf(List<Part> parts) {
    Set<HeldLot> lots = new HashSet<>();
    for (Part part : parts) {
      Fetch.decodeLots(part.lots()).forEach(lot -> lots.add(new HeldLot(part.holder(), lot)));
    }
    return lots;
  }
}

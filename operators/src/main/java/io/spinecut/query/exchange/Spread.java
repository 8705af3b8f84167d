package io.spinecut.query.exchange;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.SentRows;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the driver knows of a table that is spread over the workers: its size, and where it is. */
public final class Spread {
  /** In place of a sink, for questions and answers, whose rows are not merged. */
  public static final int NEVER_MERGED = -1;

  /** A partition is worth a task of its own from about this many groups. */
  private static final int GROUPS_WORTH_A_REDUCER = 16_000;

  /** So is one that gets as many rows, if a call can bring this many, at least after a hop. */
  private static final int ROWS_WORTH_A_CALL = 1_500;

  /**
   * What a holder merges, no reader has to. It only has to save more in sending than its own rows
   * cost to write and to merge again.
   */
  static final double WORTH_MERGING = 1.4;

  /** Writes what {@link Inputs} reads, for the task that wants the rows in some buckets. */
  @FunctionalInterface
  public interface Directory {
    void write(Buckets buckets, DataOutput out) throws IOException;
  }

  final int sink;

  private final TableKind kind;
  private final long exchange;
  private final Lots made;
  private final KeySketch sketch = new KeySketch();
  private final Map<String, KeySketch> sketchesByHolder = new HashMap<>();
  private long groups;
  private long footprint;

  /** The groups and bytes of the runs on workers. */
  private long heldGroups;

  private long heldBytes;
  private int receipts;

  /** The run of the groups that came to the driver. */
  private byte @Nullable [] rest;

  private @Nullable Forwarding forwarded;

  /** Workers find the kind by its sink's number, to merge rows that were forwarded to them. */
  public Spread(TableKind kind, int sink, long exchange, Lots made) {
    this.kind = kind;
    this.sink = sink;
    this.exchange = exchange;
    this.made = made;
  }

  /** Counts a task's receipt. */
  public void add(Receipt receipt) {
    made.add(receipt);
    sketch.add(receipt.sketch);
    sketchesByHolder.computeIfAbsent(receipt.holder, _ -> new KeySketch()).add(receipt.sketch);
    groups += receipt.groups;
    footprint += receipt.footprint;
    heldGroups += receipt.groups;
    heldBytes += receipt.bytes;
    receipts++;
  }

  /** Takes, once all tasks have counted, the groups of those that kept none. */
  public void addRest(GroupTable table) {
    GroupHashes hashes = kind.hashes(table, exchange);
    rest = GroupRows.write(table, hashes);
    sketch.add(hashes);
    groups += table.size();
    footprint += table.footprint();
  }

  /** The lots of the tasks that made its groups. */
  public Lots made() {
    return made;
  }

  /** The lots that its readers fetch. */
  public Lots fetched() {
    return forwarded == null ? made : forwarded.lots();
  }

  /** How many tasks have kept some of its groups. */
  public int makers() {
    return (int) made.slots().count();
  }

  /** How many groups such a task has kept, in the mean. */
  public long groupsOfATask() {
    return heldGroups / Math.max(1, receipts);
  }

  /** About how many distinct groups there are. */
  public long estimate() {
    return isNeverMerged() ? groups : Math.min(groups, sketch.estimate());
  }

  private boolean isNeverMerged() {
    return sink == NEVER_MERGED || kind.hasRows();
  }

  /** Whether it has more groups than this, by so many standard errors that it is certain. */
  public boolean isFarOver(long limit) {
    return groups > 2 * limit && estimate() > 2 * limit;
  }

  /** About what they would take in one table. */
  public long footprint() {
    return kind.mergedFootprint(footprint, groups, estimate());
  }

  /** How many reducers it would keep busy. Holders merge the keys that repeat, all at once. */
  public long usefulReducers() {
    long ofOneHolder = groups / Math.max(1, sketchesByHolder.size());
    long sentByOne = mergedByAHolder() > 0 ? mergedByAHolder() : ofOneHolder;
    long byRows =
        Math.min(
            sentByOne * sketchesByHolder.size() / GROUPS_WORTH_A_REDUCER,
            estimate() / ROWS_WORTH_A_CALL);
    return Math.max(byRows, Math.max(estimate(), ofOneHolder) / GROUPS_WORTH_A_REDUCER);
  }

  /** About how many groups a holder's runs merge into, or 0 if that isn't worth it. */
  long mergedByAHolder() {
    long merged = sketchesByHolder.values().stream().mapToLong(KeySketch::estimate).sum();
    return isNeverMerged() || WORTH_MERGING * merged > heldGroups
        ? 0
        : Math.ceilDiv(merged, Math.max(1, sketchesByHolder.size()));
  }

  /** What it takes to bring it to so many readers. */
  private Traffic traffic(int readers, boolean readersFollow, int workers) {
    long merged = mergedByAHolder() * sketchesByHolder.size();
    List<Lots.Slot> slots = made.slots().toList();
    return new Traffic(
        sketchesByHolder.size(),
        slots.size(),
        slots.stream().mapToDouble(slot -> slot.lot().runs()).sum(),
        bytesOf(merged == 0 ? heldGroups : merged),
        bytesOf(estimate()),
        readers,
        readersFollow,
        workers);
  }

  private long bytesOf(long merged) {
    return kind.mergedFootprint(heldBytes, heldGroups, Math.min(merged, heldGroups));
  }

  /** The hop that so many readers should wait for, if there is one and it hasn't been made. */
  public @Nullable Forwarding hopFor(
      int readers, boolean readersFollow, int workers, ExchangeSettings settings) {
    if (forwarded != null || heldGroups == 0) {
      return null;
    }
    Traffic traffic = traffic(readers, readersFollow, workers);
    return traffic.bestHop(settings) instanceof Traffic.Hop hop
        ? new Forwarding(this, hop, readers, traffic.mergesAfter(hop) ? estimate() : 0)
        : null;
  }

  /** All its tasks have counted, and readers fetch their lots from now on. */
  void forwardedBy(Forwarding forwarding) {
    forwarded = forwarding;
  }

  /** It holds until a lot is lost. All the buckets are shared among so many readers. */
  public Directory directory(int readers, UnaryOperator<String> addresses) {
    List<Lots.Holders> ranges =
        forwarded != null
            ? forwarded.listRanges(addresses)
            : List.of(
                made.list(made.slots().map(Lots.Slot::task).toList(), Buckets.ALL, addresses));
    long merged = forwarded != null ? forwarded.mergedGroups : mergedByAHolder();
    var sizes = new Inputs.Sizes(estimate(), merged, readers, ranges.size());
    return (buckets, out) -> {
      byte[] own = rest == null ? SentRows.none() : BucketRun.send(rest, buckets);
      List<Lots.Holders> some =
          ranges.stream().filter(it -> it.buckets().overlaps(buckets)).toList();
      Inputs.write(buckets, sizes, own, some, out);
    };
  }
}

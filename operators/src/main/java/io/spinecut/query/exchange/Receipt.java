package io.spinecut.query.exchange;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands for the runs that one attempt at a task made of one sink's groups. */
public final class Receipt {
  final int sink;
  final int task;
  final String holder;

  /** Names the runs on their holder. No other attempt's have this number. */
  final long lot;

  final KeySketch sketch;

  int runs;

  /** The groups of all its runs, and what their tables took. */
  long groups;

  long footprint;

  /** What its runs take. */
  long bytes;

  /** For a new lot. */
  Receipt(int sink, int task, Site holder) {
    this(sink, task, holder.name(), holder.runs().newLot(), new KeySketch());
  }

  private Receipt(int sink, int task, String holder, long lot, KeySketch sketch) {
    this.sink = sink;
    this.task = task;
    this.holder = holder;
    this.lot = lot;
    this.sketch = sketch;
  }

  /** Adds a run to the lot. Without a kind, its rows can't be merged there. */
  void keep(Site holder, Ticket ticket, @Nullable TableKind kind, byte[] run) {
    holder.runs().put(ticket.exchange(), lot, kind, run, BucketRun.length(run));
    runs++;
    bytes += BucketRun.length(run);
  }

  /** The number of the sink in its plan. */
  public int sink() {
    return sink;
  }

  public String holder() {
    return holder;
  }

  public static void writeAll(Collection<Receipt> receipts, DataOutput out) throws IOException {
    Wire.writeLong(out, receipts.size());
    for (Receipt receipt : receipts) {
      Wire.writeLong(out, receipt.sink);
      Wire.writeLong(out, receipt.task);
      Wire.writeString(out, receipt.holder);
      out.writeLong(receipt.lot);
      receipt.sketch.write(out);
      Wire.writeLong(out, receipt.runs);
      Wire.writeLong(out, receipt.groups);
      Wire.writeLong(out, receipt.footprint);
      Wire.writeLong(out, receipt.bytes);
    }
  }

  public static List<Receipt> readAll(DataInput in) throws IOException {
    List<Receipt> receipts = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      Receipt receipt =
          new Receipt(
              Wire.readInt(in),
              Wire.readInt(in),
              Wire.readString(in),
              in.readLong(),
              KeySketch.read(in));
      receipt.runs = Wire.readInt(in);
      receipt.groups = Wire.readLong(in);
      receipt.footprint = Wire.readLong(in);
      receipt.bytes = Wire.readLong(in);
      receipts.add(receipt);
    }
    return receipts;
  }
}

package io.spinecut.query.exchange;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.RowColumn;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A message that every worker needs. Where that would be much for the driver to send, it sends it
 * to a few workers, and the others fetch it from any of those.
 */
public final class Broadcast {
  /** With fewer, a copy on a few would save little, and all of those could be lost together. */
  private static final int LEAST_WORKERS = 25;

  /** The driver sends so many tables of the largest size in the time of a further superstep. */
  private static final int SENT_DIRECTLY = 2;

  /** After so many holders a worker gives up, and its tasks go to other copies of their chunks. */
  private static final int HOLDERS_TRIED = 4;

  private Broadcast() {}

  /** How many workers are to hold a message of this length for the others. It may be none. */
  public static int copies(int length, int workers, ExchangeSettings settings) {
    boolean direct =
        workers < LEAST_WORKERS
            || (long) length * workers / SENT_DIRECTLY <= settings.broadcastBytes();
    return direct ? 0 : (int) Math.ceil(Math.sqrt(workers));
  }

  /** The input with which a {@link Forwarder} keeps a message, as one row. */
  public static byte[] keeping(byte[] message) {
    var column =
        new RowColumn(0, new long[] {RowColumn.wordOf(message.length)}, 1, message, message.length);
    byte[] row = SentRows.of(false, to -> to.add(new RowBlock(1, new long[1], List.of(column))));
    return Wire.encode(out -> {
      Wire.writeLong(out, Spread.NEVER_MERGED);
      Inputs.write(Buckets.ALL, Inputs.Sizes.UNKNOWN, row, List.of(), out);
    });
  }

  /** Writes the message itself. */
  public static void write(byte[] message, DataOutput out) throws IOException {
    Wire.writeLong(out, 0);
    out.write(message);
  }

  /** Writes where its copies are. There must be one. */
  public static void write(
      Lots copies, Ticket ticket, UnaryOperator<String> addresses, DataOutput out)
      throws IOException {
    List<Lots.Slot> slots = copies.slots().toList();
    Wire.writeLong(out, slots.size());
    Ticket.write(ticket, out);
    for (Lots.Slot copy : slots) {
      Lots.Holders holder = copies.list(List.of(copy.task()), Buckets.ALL, addresses);
      Inputs.write(Buckets.ALL, Inputs.Sizes.UNKNOWN, SentRows.none(), List.of(holder), out);
    }
  }

  /** Where to read the message that either wrote. It throws a retryable error if it has none. */
  public static DataInput open(DataInput in, @Nullable Site site) throws IOException {
    int count = Wire.readInt(in);
    if (count == 0) {
      return in;
    }
    if (site == null) {
      throw LostInput.error("a task that has ended workers can't fetch groups");
    }
    Fetcher fetcher = new Fetcher(requireNonNull(Ticket.read(in)), site);
    List<Inputs> copies = new ArrayList<>();
    while (copies.size() < count) {
      copies.add(new Inputs(fetcher, in));
    }
    Collections.shuffle(copies);
    List<String> lost = new ArrayList<>();
    for (Inputs copy : copies.subList(0, Math.min(count, HOLDERS_TRIED))) {
      try {
        return Wire.reader(fetch(copy));
      } catch (LostInput e) {
        lost.add(e.report().holder());
      }
    }
    throw LostInput.error("a table that the query looks keys up in can't be fetched from " + lost);
  }

  private static byte[] fetch(Inputs copy) {
    List<byte[]> message = new ArrayList<>();
    copy.readInBatches(
        row -> {
          RowColumn column = row.fields().getFirst();
          int length = RowColumn.lengthOf(column.words()[0]);
          Heap.expect(length);
          message.add(Arrays.copyOf(column.bytes(), length));
        },
        () -> false);
    return message.getFirst();
  }
}

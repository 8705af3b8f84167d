package io.spinecut.query.exchange;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.Fetcher.Part;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.RowColumn;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A message that every worker needs. Where that would be much for the driver to send, it sends
 * {@link Stripes} of it to some workers, and all fetch each stripe from any that holds it.
 */
public final class Broadcast {
  private final Stripes stripes;

  /** By task. A copy that is known to be lost is struck out. */
  private final Lots held;

  public Broadcast(Stripes stripes, Lots held) {
    this.stripes = stripes;
    this.held = held;
  }

  /** By task, the inputs with which {@link Forwarder}s keep a message's stripes. */
  public List<byte[]> keeping(byte[] message) {
    List<byte[]> inputs = new ArrayList<>();
    int count = stripes.count();
    for (int task = 0; task < count * stripes.copies(); task++) {
      inputs.add(task < count ? keeping(message, task) : inputs.get(task % count));
    }
    return inputs;
  }

  /** One row has the stripe's number and its bytes. */
  private byte[] keeping(byte[] message, int stripe) {
    long length = message.length;
    int count = stripes.count();
    byte[] own =
        Arrays.copyOfRange(
            message, (int) (length * stripe / count), (int) (length * (stripe + 1) / count));
    List<RowColumn> fields =
        List.of(
            RowColumn.ofNumbers(0, new long[] {stripe}, 1),
            new RowColumn(0, new long[] {RowColumn.wordOf(own.length)}, 1, own, own.length));
    byte[] row = SentRows.of(false, to -> to.add(new RowBlock(1, new long[1], fields)));
    return Wire.encode(out -> {
      Wire.writeLong(out, Spread.NEVER_MERGED);
      Inputs.write(Buckets.ALL, Inputs.Sizes.UNKNOWN, row, List.of(), out);
    });
  }

  /** Whether each stripe still has half of its copies. */
  public boolean isHeld() {
    held.restore();
    return IntStream.range(0, stripes.count())
        .allMatch(stripe -> 2 * copiesOf(stripe).size() >= stripes.copies());
  }

  private List<Lots.Slot> copiesOf(int stripe) {
    return held.slots().filter(slot -> slot.task() % stripes.count() == stripe).toList();
  }

  /** Writes the message itself. */
  public static void write(byte[] message, DataOutput out) throws IOException {
    Wire.writeLong(out, 0);
    out.write(message);
  }

  /** Writes where its stripes are. */
  public void write(Ticket ticket, UnaryOperator<String> addresses, DataOutput out)
      throws IOException {
    Wire.writeLong(out, stripes.count());
    Ticket.write(ticket, out);
    for (int stripe = 0; stripe < stripes.count(); stripe++) {
      List<Lots.Slot> copies = copiesOf(stripe);
      Wire.writeLong(out, copies.size());
      for (Lots.Slot copy : copies) {
        Wire.writeString(out, copy.holder());
        Wire.writeString(out, addresses.apply(copy.holder()));
        Wire.writeBytes(out, Fetch.encodeLots(List.of(copy.lot())));
      }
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
    Map<Integer, List<Part>> missing = new HashMap<>();
    for (int stripe = 0; stripe < count; stripe++) {
      List<Part> copies = new ArrayList<>();
      for (int left = Wire.readInt(in); left > 0; left--) {
        copies.add(new Part(Wire.readString(in), Wire.readString(in), Wire.readBytes(in)));
      }
      Collections.shuffle(copies);
      missing.put(stripe, copies.subList(0, Math.min(copies.size(), Stripes.LEAST_COPIES)));
    }
    return Wire.reader(fetch(fetcher, missing));
  }

  /** Asks for all stripes at once, each from the first of its copies that isn't lost. */
  private static byte[] fetch(Fetcher fetcher, Map<Integer, List<Part>> missing) {
    byte[][] stripes = new byte[missing.size()][];
    RowBlock.Receiver receiver =
        row -> {
          int stripe = (int) row.fields().getFirst().words()[0];
          RowColumn column = row.fields().getLast();
          int length = RowColumn.lengthOf(column.words()[0]);
          Heap.expect(length);
          stripes[stripe] = Arrays.copyOf(column.bytes(), length);
          missing.remove(stripe);
        };
    List<String> lost = new ArrayList<>();
    while (missing.values().stream().noneMatch(List::isEmpty)) {
      List<Part> asked = missing.values().stream().map(List::getFirst).toList();
      try {
        fetcher.new Calls(Buckets.ALL, 0, false, stripes.length)
            .fetch(asked, receiver, new ArrayList<>(), () -> false);
        return join(stripes);
      } catch (LostInput e) {
        lost.add(e.report().holder());
        missing.values().forEach(copies -> copies.removeIf(it -> lost.contains(it.holder())));
      }
    }
    throw LostInput.error("a table that the query looks keys up in can't be fetched from " + lost);
  }

  private static byte[] join(byte[][] stripes) {
    ByteBuffer message =
        ByteBuffer.wrap(Heap.bytes(Arrays.stream(stripes).mapToInt(it -> it.length).sum()));
    Arrays.stream(stripes).forEach(message::put);
    return message.array();
  }
}

package io.spinecut.query.exchange;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a superstep's tasks are told about their query's exchange.
 *
 * @param exchange names it, and seeds its hashes, so that no document can choose its partitions
 * @param sending counts the exchange's supersteps and their repeats, so that what a worker has
 *     learned of the holders in one is not used in the next
 * @param inlineBytes what the groups that a worker returns to the driver may take
 * @param again the tasks have counted already, and run only to make their lost runs anew
 */
public record Ticket(
    long exchange,
    int sending,
    int inlineGroups,
    long inlineBytes,
    long runBytes,
    boolean again,
    Duration patience) {
  public static void write(@Nullable Ticket ticket, DataOutput out) throws IOException {
    out.writeBoolean(ticket != null);
    if (ticket != null) {
      out.writeLong(ticket.exchange);
      Wire.writeLong(out, ticket.sending);
      Wire.writeLong(out, ticket.inlineGroups);
      Wire.writeLong(out, ticket.inlineBytes);
      Wire.writeLong(out, ticket.runBytes);
      out.writeBoolean(ticket.again);
      Wire.writeLong(out, ticket.patience.toMillis());
    }
  }

  public static @Nullable Ticket read(DataInput in) throws IOException {
    return in.readBoolean()
        ? new Ticket(
            in.readLong(),
            Wire.readInt(in),
            Wire.readInt(in),
            Wire.readLong(in),
            Wire.readLong(in),
            in.readBoolean(),
            Duration.ofMillis(Wire.readLong(in)))
        : null;
  }
}

package io.spinecut.query.exchange;

import io.spinecut.query.rows.Buckets;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A request to a holder for the rows in some buckets of some of its lots, which are all of one
 * table.
 *
 * @param mergedGroups about how many groups the holder is to merge those into, or 0 if it is to
 *     send them as they are
 * @param withBuckets whether the reader looks at the rows' buckets
 * @param compresses whether a byte costs more to send than to compress
 */
record Fetch(
    long exchange,
    Buckets buckets,
    int mergedGroups,
    boolean withBuckets,
    boolean compresses,
    List<Fetch.Lot> lots) {
  /** The runs are counted, since a holder may have dropped the first while a task made the rest. */
  record Lot(long number, int runs) {}

  /** Lots in ascending order take about two bytes each. */
  static byte[] encodeLots(List<Lot> lots) {
    return Wire.encode(out -> {
      Wire.writeLong(out, lots.size());
      long last = 0;
      for (Lot lot : lots) {
        Wire.writeLong(out, lot.number - last);
        Wire.writeLong(out, lot.runs);
        last = lot.number;
      }
    });
  }

  static byte[] encode(
      long exchange,
      Buckets buckets,
      int mergedGroups,
      boolean withBuckets,
      boolean compresses,
      byte[] lots) {
    return Wire.encode(out -> {
      out.writeLong(exchange);
      Wire.writeLong(out, buckets.from());
      Wire.writeLong(out, buckets.to());
      Wire.writeLong(out, mergedGroups);
      out.writeBoolean(withBuckets);
      out.writeBoolean(compresses);
      out.write(lots);
    });
  }

  static Fetch read(DataInput in) throws IOException {
    long exchange = in.readLong();
    Buckets buckets = new Buckets(Wire.readInt(in), Wire.readInt(in));
    return new Fetch(
        exchange, buckets, Wire.readInt(in), in.readBoolean(), in.readBoolean(), readLots(in));
  }

  static List<Lot> decodeLots(byte[] lots) {
    return Wire.decode(lots, Fetch::readLots);
  }

  private static List<Lot> readLots(DataInput in) throws IOException {
    List<Lot> lots = new ArrayList<>();
    long number = 0;
    for (int left = Wire.readInt(in); left > 0; left--) {
      number += Wire.readLong(in);
      lots.add(new Lot(number, Wire.readInt(in)));
    }
    return lots;
  }
}

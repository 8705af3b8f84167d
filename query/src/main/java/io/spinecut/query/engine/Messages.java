package io.spinecut.query.engine;

import io.spinecut.query.model.Reading;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.disk.DiskUse;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The parts of the messages between the driver and a task.
 *
 * <ul>
 *   <li>Shared by a superstep: the recipe of the plan, the pass, its ticket for the exchange, its
 *       {@link Settling} and {@link Cutoffs}, and the results that it needs.
 *   <li>A task's input: the number of pieces, then each one's slot, lineage, origin and known
 *       boundaries.
 *   <li>Its output: each piece's summaries and outcomes, then the chunk's partial results, any
 *       {@link Claims}, and how much was read. With a ticket, its receipts follow.
 * </ul>
 */
final class Messages {
  private Messages() {}

  static void writeReading(Reading reading, DataOutput out) throws IOException {
    Wire.writeLong(out, reading.tiles());
    Wire.writeLong(out, reading.skippedTiles());
    Wire.writeLong(out, reading.bytes());
    boolean usedDisk = !reading.disk().equals(DiskUse.Counts.NONE);
    out.writeBoolean(usedDisk);
    if (usedDisk) {
      Wire.writeLong(out, reading.disk().bytes());
      Wire.writeLong(out, reading.disk().requests());
      Wire.writeLong(out, reading.disk().waitedNanos());
    }
  }

  /** Adds up what {@link #writeReading} wrote, with no object for each task. */
  static final class Readings {
    private long tiles;
    private long skippedTiles;
    private long bytes;
    private DiskUse.Counts disk = DiskUse.Counts.NONE;

    void add(DataInput in) throws IOException {
      tiles += Wire.readLong(in);
      skippedTiles += Wire.readLong(in);
      bytes += Wire.readLong(in);
      if (in.readBoolean()) {
        disk =
            disk.plus(new DiskUse.Counts(Wire.readLong(in), Wire.readLong(in), Wire.readLong(in)));
      }
    }

    Reading total() {
      return new Reading(tiles, skippedTiles, bytes, disk);
    }
  }

  static void writeOrigin(Origin origin, DataOutput out) throws IOException {
    Wire.writeLong(out, origin.start());
    Wire.writeLong(out, origin.skipped());
    Wire.writeLong(out, origin.depth());
  }

  static Origin readOrigin(DataInput in) throws IOException {
    return new Origin(Wire.readLong(in), Wire.readLong(in), Wire.readLong(in));
  }

  static void writeBoundary(Homomorphism<Object, ?> scan, Boundary<Object> boundary, DataOutput out)
      throws IOException {
    if (scan.looksOutside()) {
      scan.write(boundary.outside(), out);
    }
    if (scan.looksInside()) {
      scan.write(boundary.inside(), out);
    }
  }

  static Boundary<Object> readBoundary(Homomorphism<Object, ?> scan, DataInput in)
      throws IOException {
    return new Boundary<>(
        scan.looksOutside() ? scan.read(in) : scan.hole(),
        scan.looksInside() ? scan.read(in) : scan.empty());
  }
}

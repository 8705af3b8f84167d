package io.spinecut.tree.spine;

import io.spinecut.tree.Extent;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.range.ChunkRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What sealing says of a chunk. */
public final class ChunkReport {
  final long cost;
  final List<Extent> extents;
  final List<Outline> outlines;
  private final long bytes;
  private final int checksum;
  private final @Nullable Mismatch mismatch;

  /** The census and the depth profile, packed, since few readers need them. */
  private final byte[] statistics;

  /** Packed too. It is empty if an older release sealed the chunk. */
  private final byte[] ranges;

  public ChunkReport(
      long bytes,
      int checksum,
      long cost,
      List<Extent> extents,
      List<Outline> outlines,
      Census census,
      DepthProfile depths,
      ChunkRanges ranges,
      @Nullable Mismatch mismatch) {
    this(bytes, checksum, cost, extents, outlines, pack(census, depths), mismatch, pack(ranges));
  }

  private ChunkReport(
      long bytes,
      int checksum,
      long cost,
      List<Extent> extents,
      List<Outline> outlines,
      byte[] statistics,
      @Nullable Mismatch mismatch,
      byte[] ranges) {
    this.bytes = bytes;
    this.checksum = checksum;
    this.cost = cost;
    this.extents = extents;
    this.outlines = outlines;
    this.statistics = statistics;
    this.mismatch = mismatch;
    this.ranges = ranges;
  }

  /** The earliest close that didn't fit, in which case the chunk is of no use. */
  public @Nullable Mismatch mismatch() {
    return mismatch;
  }

  /** What the chunk may hold. Each call unpacks it. */
  public ChunkRanges ranges() {
    return ranges.length == 0 ? ChunkRanges.unknown() : ChunkRanges.read(new ByteReader(ranges, 0));
  }

  public long bytes() {
    return bytes;
  }

  /** The CRC32C of the whole file. */
  public int checksum() {
    return checksum;
  }

  /** By slot. */
  public List<Extent> extents() {
    return extents;
  }

  /** By slot. */
  public List<Outline> outlines() {
    return outlines;
  }

  public void addTo(Census census, DepthProfile depths) {
    ByteReader in = new ByteReader(statistics, 0);
    Census own = Census.read(in);
    depths.merge(DepthProfile.read(in));
    own.readForms(in, 0);
    census.merge(own);
  }

  public byte[] toBytes() {
    return StoredFormat.CHUNK_REPORT.write(out -> {
      out.writeVarint(extents.size());
      extents.forEach(extent -> extent.write(out));
      outlines.forEach(outline -> outline.write(out));
      out.writeVarint(bytes);
      out.writeInt(checksum);
      out.writeVarint(cost);
      out.writeSized(statistics, 0, statistics.length);
      out.writeBoolean(mismatch != null);
      if (mismatch != null) {
        mismatch.write(out);
      }
      out.write(ranges, 0, ranges.length);
    });
  }

  public static ChunkReport fromBytes(byte[] bytes) {
    ByteReader in = StoredFormat.CHUNK_REPORT.read(bytes);
    List<Extent> extents = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      extents.add(Extent.read(in));
    }
    List<Outline> outlines = extents.stream().map(_ -> Outline.read(in)).toList();
    return new ChunkReport(
        in.readVarint(),
        in.readInt(),
        in.readVarint(),
        extents,
        outlines,
        in.readSized(),
        in.readBoolean() ? Mismatch.read(in) : null,
        Arrays.copyOfRange(bytes, in.position(), bytes.length));
  }

  private static byte[] pack(ChunkRanges ranges) {
    ByteWriter out = new ByteWriter();
    ranges.write(out);
    return out.toArray();
  }

  private static byte[] pack(Census census, DepthProfile depths) {
    ByteWriter out = new ByteWriter();
    census.write(out);
    depths.write(out);
    census.writeForms(out);
    return out.toArray();
  }
}

package io.spinecut.tree.spine;

import io.spinecut.tree.Crown;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Description;
import io.spinecut.tree.Extent;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.range.IndexedLayout;
import io.spinecut.tree.range.RangeIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that is known of a version without reading a chunk. It is immutable. */
public final class Manifest implements IndexedLayout {
  /** Names the segment that a manifest is stored in. */
  public static final String OWN_SEGMENT = "";

  /**
   * The first version that has segments. A manifest that needs none is written as the one before.
   */
  private static final int SEGMENTED = 3;

  /** It has {@link CsvColumns}, which a reader of the version before would pass over. */
  private static final int WITH_COLUMNS = 4;

  private static final int FIXED_HEAP = 64 << 10;
  private static final int HEAP_PER_CHUNK = 300;
  private static final int HEAP_PER_LABEL_BYTE = 24;

  private final String format;
  private final long sourceBytes;
  private final List<StoredChunk> chunks;
  private final Skeleton skeleton;
  private final int[] pieceChunks;
  private final int[] pieceSlots;
  private final Census census;
  private final DepthProfile depths;
  private final long nodes;
  private final Rim rim;
  private final Crown crown;
  private final RangeIndex ranges;

  /** A chunk's file, and the work in it. */
  public record StoredChunk(String segment, int number, long bytes, long cost, int checksum) {
    /** As other manifests name it, given the ID of its own manifest's segment. */
    public StoredChunk seenFromOutside(String id) {
      return segment.equals(OWN_SEGMENT)
          ? new StoredChunk(id, number, bytes, cost, checksum)
          : this;
    }

    /** The same content in another place. */
    public StoredChunk at(String otherSegment, int otherNumber) {
      return new StoredChunk(otherSegment, otherNumber, bytes, cost, checksum);
    }

    public static StoredChunk own(int number, ChunkReport report) {
      return new StoredChunk(OWN_SEGMENT, number, report.bytes(), report.cost, report.checksum());
    }
  }

  /** A piece's place in the skeleton and in a chunk. */
  public record PieceEntry(int parent, int chunk, int slot, Extent extent) {}

  /** Takes ownership of its parts. The pieces are in preorder. */
  public Manifest(
      String format,
      long sourceBytes,
      List<StoredChunk> chunks,
      List<PieceEntry> pieces,
      Census census,
      DepthProfile depths,
      Rim rim,
      Function<Skeleton, Crown> crown,
      RangeIndex ranges) {
    this.format = format;
    this.sourceBytes = sourceBytes;
    this.chunks = chunks;
    this.census = census;
    this.depths = depths;
    int[] parents = pieces.stream().mapToInt(PieceEntry::parent).toArray();
    skeleton =
        new Skeleton(parents, pieces.stream().map(PieceEntry::extent).toArray(Extent[]::new), -1);
    this.rim = rim;
    this.ranges = ranges;
    this.crown = crown.apply(skeleton);
    pieceChunks = pieces.stream().mapToInt(PieceEntry::chunk).toArray();
    pieceSlots = pieces.stream().mapToInt(PieceEntry::slot).toArray();
    nodes =
        pieces.stream().mapToLong(piece -> piece.extent().before() + piece.extent().after()).sum();
  }

  private Manifest(Manifest other, Census census, List<StoredChunk> chunks) {
    this.census = census;
    format = other.format;
    sourceBytes = other.sourceBytes;
    this.chunks = chunks;
    skeleton = other.skeleton;
    pieceChunks = other.pieceChunks;
    pieceSlots = other.pieceSlots;
    depths = other.depths;
    nodes = other.nodes;
    rim = other.rim;
    crown = other.crown;
    ranges = other.ranges;
  }

  /** The same with these in place of its own. */
  public Manifest with(CsvColumns columns) {
    return columns.equals(csvColumns()) ? this : new Manifest(this, census.with(columns), chunks);
  }

  /** The same, once the segments that it shares have other IDs. */
  public Manifest withSegments(UnaryOperator<String> renamed) {
    return withChunks(
        it -> it.segment.equals(OWN_SEGMENT) ? it : it.at(renamed.apply(it.segment), it.number));
  }

  /** The same, with its chunks in other places. */
  public Manifest withChunks(UnaryOperator<StoredChunk> moved) {
    return new Manifest(this, census, chunks.stream().map(moved).toList());
  }

  public CsvColumns csvColumns() {
    return census.columns();
  }

  /** The plan must be of a whole document, and no report may hold a mismatch. */
  public static Manifest of(
      SpinePlan plan, List<ChunkReport> reports, String format, long sourceBytes) {
    if (plan.unclosed() != 0 || plan.extraCloses() != 0 || plan.chunkCount() != reports.size()) {
      throw new IllegalArgumentException("the plan and the reports aren't of one whole document");
    }
    List<SpinePlan.PlacedPiece> placed = plan.pieces();
    List<PieceEntry> pieces = new ArrayList<>();
    for (SpinePlan.PlacedPiece piece : placed) {
      int parent = pieces.size() - 1;
      while (parent >= 0 && placed.get(parent).depth() >= piece.depth()) {
        parent = pieces.get(parent).parent();
      }
      pieces.add(
          new PieceEntry(
              parent,
              piece.chunk(),
              piece.slot(),
              reports.get(piece.chunk()).extents.get(piece.slot())));
    }
    return of(pieces, reports, format, sourceBytes, null);
  }

  /**
   * The same document in other chunks, each of which has the pieces of the one that it replaces.
   *
   * @throws SpinecutException if their sizes or their counts of nodes differ
   */
  public Manifest converted(List<ChunkReport> reports) {
    List<PieceEntry> pieces = new ArrayList<>();
    boolean same = true;
    for (int piece = 0; piece < skeleton.size(); piece++) {
      Extent extent = reports.get(pieceChunks[piece]).extents.get(pieceSlots[piece]);
      same &= extent.equals(skeleton.extent(piece));
      pieces.add(
          new PieceEntry(skeleton.parent(piece), pieceChunks[piece], pieceSlots[piece], extent));
    }
    Manifest converted = of(pieces, reports, format, sourceBytes, depths);
    if (!same || converted.elements() != elements()) {
      throw conversionDiffers();
    }
    return converted.with(csvColumns());
  }

  public static SpinecutException conversionDiffers() {
    return new SpinecutException(
        SpinecutException.Kind.INTERNAL,
        "CONVERSION_DIFFERS",
        "The converted chunks don't hold the same nodes as the old ones.");
  }

  private static Manifest of(
      List<PieceEntry> pieces,
      List<ChunkReport> reports,
      String format,
      long sourceBytes,
      @Nullable DepthProfile knownDepths) {
    List<StoredChunk> chunks = new ArrayList<>();
    Census census = new Census();
    DepthProfile depths = new DepthProfile();
    for (ChunkReport report : reports) {
      if (report.mismatch() != null) {
        throw new IllegalArgumentException("the document is malformed: " + report.mismatch());
      }
      chunks.add(StoredChunk.own(chunks.size(), report));
      report.addTo(census, depths);
    }
    List<Outline> outlines =
        pieces.stream()
            .map(piece -> reports.get(piece.chunk()).outlines.get(piece.slot()))
            .toList();
    return new Manifest(
        format,
        sourceBytes,
        chunks,
        pieces,
        census,
        knownDepths == null ? depths : knownDepths,
        outlines.stream().map(Outline::rim).reduce(Rim.NONE, Rim::or),
        skeleton -> Crown.of(skeleton, piece -> outlines.get(piece).spine()),
        RangeIndex.of(reports.size(), chunk -> reports.get(chunk).ranges()));
  }

  public static Manifest fromBytes(byte[] bytes) {
    ByteReader in = StoredFormat.MANIFEST.read(bytes);
    String format = in.readString();
    long sourceBytes = in.readVarint();
    List<StoredChunk> chunks = readChunks(in);
    List<PieceEntry> pieces = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      pieces.add(
          new PieceEntry(
              pieces.size() - in.readCount(), in.readCount(), in.readCount(), Extent.read(in)));
    }
    boolean outlined = StoredFormat.versionOf(in) > 1;
    Census census = Census.read(in);
    DepthProfile depths = DepthProfile.read(in);
    Rim rim = outlined ? Rim.read(in) : Rim.UNKNOWN;
    Crown crown = outlined ? Crown.read(in, pieces.size()) : Crown.unknown(pieces.size());
    census.readForms(in, 0);
    RangeIndex ranges =
        in.position() < bytes.length ? RangeIndex.read(in, chunks.size()) : RangeIndex.UNKNOWN;
    CsvColumns columns = in.position() < bytes.length ? CsvColumns.read(in) : CsvColumns.NONE;
    return new Manifest(
        format, sourceBytes, chunks, pieces, census.with(columns), depths, rim, _ -> crown, ranges);
  }

  private static List<StoredChunk> readChunks(ByteReader in) {
    boolean segmented = StoredFormat.versionOf(in) >= SEGMENTED;
    List<String> segments = new ArrayList<>();
    for (int left = segmented ? in.readCount() : 0; left > 0; left--) {
      segments.add(in.readString());
    }
    List<StoredChunk> chunks = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      String segment = segmented ? segments.get(in.readCount()) : OWN_SEGMENT;
      int number = segmented ? in.readCount() : chunks.size();
      chunks.add(new StoredChunk(segment, number, in.readVarint(), in.readVarint(), in.readInt()));
    }
    return chunks;
  }

  private void writeChunks(boolean segmented, ByteWriter out) {
    Map<String, Integer> places = new HashMap<>();
    if (segmented) {
      List<String> segments = segments();
      out.writeVarint(segments.size());
      for (String segment : segments) {
        out.writeString(segment);
        places.put(segment, places.size());
      }
    }
    out.writeVarint(chunks.size());
    for (StoredChunk chunk : chunks) {
      if (segmented) {
        out.writeVarint(Objects.requireNonNull(places.get(chunk.segment())));
        out.writeVarint(chunk.number());
      }
      out.writeVarint(chunk.bytes());
      out.writeVarint(chunk.cost());
      out.writeInt(chunk.checksum());
    }
  }

  public byte[] toBytes() {
    boolean hasColumns = !csvColumns().isEmpty();
    boolean segmented =
        hasColumns
            || IntStream.range(0, chunks.size())
                .anyMatch(
                    chunk -> numberOf(chunk) != chunk || !segmentOf(chunk).equals(OWN_SEGMENT));
    return StoredFormat.MANIFEST.write(
        hasColumns ? WITH_COLUMNS : segmented ? SEGMENTED : SEGMENTED - 1,
        out -> {
          out.writeString(format);
          out.writeVarint(sourceBytes);
          writeChunks(segmented, out);
          out.writeVarint(skeleton.size());
          for (int piece = 0; piece < skeleton.size(); piece++) {
            out.writeVarint(piece - skeleton.parent(piece));
            out.writeVarint(pieceChunks[piece]);
            out.writeVarint(pieceSlots[piece]);
            skeleton.extent(piece).write(out);
          }
          census.write(out);
          depths.write(out);
          rim.write(out);
          crown.write(out);
          if (ranges.equals(RangeIndex.UNKNOWN) && csvColumns().isEmpty()) {
            census.writeForms(out);
          } else {
            census.writeAllForms(out);
            ranges.write(out);
          }
          if (!csvColumns().isEmpty()) {
            csvColumns().write(out);
          }
        });
  }

  /** The source's format, as ingest named it. */
  public String format() {
    return format;
  }

  public long sourceBytes() {
    return sourceBytes;
  }

  /** The size of one copy of every chunk. */
  public long storedBytes() {
    return chunks.stream().mapToLong(StoredChunk::bytes).sum();
  }

  /** Every node of the data model, with the document node, attributes and texts. */
  public long nodes() {
    return nodes;
  }

  public long elements() {
    return census.count(NodeKind.ELEMENT);
  }

  /** The depth of the deepest element. The root element is at depth 1. */
  @Override
  public long depth() {
    return depths.deepest();
  }

  public StoredChunk chunk(int chunk) {
    return chunks.get(chunk);
  }

  /** Adds the counts of its nodes to others. */
  public void addTo(Census names, DepthProfile levels) {
    names.merge(census);
    levels.merge(depths);
  }

  /** The segments that hold its chunks, each once. */
  public List<String> segments() {
    return chunks.stream().map(StoredChunk::segment).distinct().toList();
  }

  /** The same without its own. */
  public List<String> sharedSegments() {
    return segments().stream().filter(id -> !id.equals(OWN_SEGMENT)).toList();
  }

  /** The ID of the upload that stored a chunk, or {@link #OWN_SEGMENT}. */
  public String segmentOf(int chunk) {
    return chunks.get(chunk).segment();
  }

  /** A chunk's number in its segment, which is in the name of its file. */
  public int numberOf(int chunk) {
    return chunks.get(chunk).number();
  }

  public long chunkBytes(int chunk) {
    return chunks.get(chunk).bytes();
  }

  /** The work in a chunk, in rows, with 4 values or 32 bytes of text counted as one more row. */
  public long chunkCost(int chunk) {
    return chunks.get(chunk).cost();
  }

  /** What {@link ChunkFile#verify} returns for a good copy. */
  public int chunkChecksum(int chunk) {
    return chunks.get(chunk).checksum();
  }

  /** About what it takes on the heap, and no less. */
  public long heapBytes() {
    var labels = new ByteWriter();
    crown.write(labels);
    long crownBytes = (long) HEAP_PER_LABEL_BYTE * Math.max(0, labels.size() - skeleton.size());
    return FIXED_HEAP
        + (long) HEAP_PER_CHUNK * chunkCount()
        + ranges.bytes()
        + census.heapBytes()
        + crownBytes;
  }

  public Description description() {
    return census.describe(depths.bands());
  }

  @Override
  public Skeleton skeleton() {
    return skeleton;
  }

  @Override
  public int chunkCount() {
    return chunks.size();
  }

  @Override
  public int chunkOf(int piece) {
    return pieceChunks[piece];
  }

  @Override
  public int slotOf(int piece) {
    return pieceSlots[piece];
  }

  @Override
  public Profile profile() {
    return census;
  }

  @Override
  public Rim rim() {
    return rim;
  }

  @Override
  public Crown crown() {
    return crown;
  }

  @Override
  public RangeIndex ranges() {
    return ranges;
  }
}

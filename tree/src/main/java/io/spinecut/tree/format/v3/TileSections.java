package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.disk.ReadPlan;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies the synopsis and the sections of one tile out of its file, and checks the copies. */
final class TileSections {
  final TileHeader header;
  final Scratch scratch = Scratch.forNewTile();

  /** How much has been read, the synopsis apart. */
  long bytesRead;

  private final BlobFile file;
  private final Blob body;
  private final int headerBytes;
  private final long columnEntries;

  /** The reference to it, or -1. */
  private final int pathTable;

  private final Supplier<BlockDigests> digests;
  private final @Nullable PartTable parts;
  private final boolean isSalted;
  private final int salt;
  private long @Nullable [] @Nullable [] sets;
  private @Nullable Roots roots;
  private @Nullable TileExtents extents;

  /**
   * Reads the header.
   *
   * @param body the table of the tile's {@link TileExtents}. If that is empty, the tile lies there
   *     in one piece
   * @param stored where its header lies
   * @param end where its synopsis ends
   * @param digests are asked for only if the tile has neither a salt nor a {@link PartTable}
   */
  TileSections(BlobFile file, Blob body, Blob stored, long end, Supplier<BlockDigests> digests) {
    this.file = file;
    this.body = body;
    this.digests = digests;
    headerBytes = stored.length();
    columnEntries = stored.offset() + headerBytes;
    header = new TileHeader(copy(stored.offset(), headerBytes, stored.checksum(), scratch.kept));
    pathTable = appendix().paths();
    long table = endOfPaths();
    isSalted = end - table == ColumnSections.SALTED;
    salt = isSalted ? Bytes.getInt(header.bytes(), headerBytes - Integer.BYTES) : 0;
    parts =
        table < end && !isSalted
            ? new PartTable(file, table, (int) (end - table), header.bytes(), headerBytes)
            : null;
  }

  /** For a tile that is in no chunk yet, and of which nothing else can be read. */
  static TileSections ofSynopsis(byte[] synopsis, int headerBytes) {
    BlobFile file = new BlobFile(MemorySegment.ofArray(synopsis), StoredFormat.CHUNK);
    Blob header = new Blob(0, headerBytes, Bytes.checksum(synopsis, 0, headerBytes));
    Supplier<BlockDigests> none =
        () -> {
          throw new IllegalStateException("only the synopsis is at hand");
        };
    return new TileSections(file, new Blob(0, 0, 0), header, synopsis.length, none);
  }

  private long endOfPaths() {
    return endOfEntries() + (hasPaths() ? header.size(pathTable) : 0);
  }

  LabelPage frequentLabels() {
    return new LabelPage(
        header.bytes(), header.frequentLabelsStart(), 0, header.get(Count.FREQUENT_LABELS));
  }

  TileAppendix appendix() {
    return new TileAppendix(header.bytes(), frequentLabels().end(), headerBytes);
  }

  boolean hasPaths() {
    return pathTable >= 0;
  }

  /** An array that starts with the {@link PathTable}, which follows the columns' entries. */
  byte[] readPaths() {
    return copy(endOfEntries(), header.size(pathTable), header.checksum(pathTable), scratch.kept);
  }

  private long endOfEntries() {
    return columnEntries + (long) ColumnSections.ENTRY_BYTES * header.get(Count.COLUMNS);
  }

  boolean has(Section section) {
    return header.size(TileHeader.reference(section)) > 0;
  }

  /** An array that starts with the section, and lasts as long as the tile. */
  byte[] read(Section section) {
    return read(TileHeader.reference(section), scratch.kept);
  }

  byte[] readPage(int page) {
    return read(TileHeader.pageReference(page), scratch.kept);
  }

  int members(int set) {
    return header.size(header.setReference(set));
  }

  int setBytes(int set) {
    return RowSets.bytes(members(set), header.get(Count.ROWS));
  }

  /** The mask of a set of rows, which must not be changed. */
  long[] set(int set) {
    if (sets == null) {
      sets = new long[header.get(Count.SETS)][];
    }
    long[] mask = sets[set];
    if (mask == null) {
      mask = scratch.kept.mask(header.get(Count.ROWS));
      readSet(set, mask);
      sets[set] = mask;
    }
    return mask;
  }

  void readSet(int set, long[] into) {
    int mark = scratch.temporary.mark();
    RowSets.read(readSet(set), 0, members(set), header.get(Count.ROWS), into);
    scratch.temporary.release(mark);
  }

  /** Writes for each of so many rows, in a mask, whether it is in a set. */
  void readSet(int set, long[] among, int count, long[] into) {
    int mark = scratch.temporary.mark();
    int rows = header.get(Count.ROWS);
    if (RowSets.listsMembers(members(set), rows)) {
      Bits.clearAll(into, count);
      RowSets.addListed(readSet(set), members(set), among, into);
    } else {
      Bits.extract(set(set), among, rows, into);
    }
    scratch.temporary.release(mark);
  }

  Roots roots() {
    if (roots == null) {
      roots = new Roots(this);
    }
    return roots;
  }

  ColumnSections column(int number) {
    return new ColumnSections(
        this,
        number,
        copy(
            columnEntries + (long) ColumnSections.ENTRY_BYTES * number,
            ColumnSections.ENTRY_BYTES,
            header.columnChecksum(number),
            scratch.kept));
  }

  /** An array from the pool that starts with some bytes of the tile. */
  byte[] read(int start, int length, int checksum, Scratch.Pool pool) {
    byte[] bytes = pool.bytes(length);
    bytesRead += length;
    long offset = length == 0 ? 0 : gather(start, bytes, length);
    if (file.pages().checksum(offset, bytes, length) != checksum) {
      throw damaged(offset);
    }
    return bytes;
  }

  /** The same for bytes that are followed by their {@linkplain ColumnSections#partChecksum own}. */
  byte[] readPart(int start, int length, Scratch.Pool pool) {
    byte[] bytes = pool.bytes(length + ColumnHeader.PART_CHECKSUM_BYTES);
    bytesRead += length;
    long offset = gather(start, bytes, length + ColumnHeader.PART_CHECKSUM_BYTES);
    int checksum = ColumnSections.partChecksum(file.pages().checksum(offset, bytes, length), start);
    if ((checksum ^ salt) != Bytes.getInt(bytes, length)
        || !(isSalted || isOwn(checksum, offset + length))) {
      throw damaged(offset);
    }
    return bytes;
  }

  /** Copies some bytes of the tile, unchecked, and returns where the first lies in the file. */
  private long gather(int start, byte[] into, int length) {
    scratch.reads.add(start, length);
    TileExtents table = extents();
    int first = table.find(start);
    for (int extent = first, done = 0; done < length; extent++) {
      int step = table.within(extent, start + done, length - done);
      file.copy(table.offset(extent, start + done), into, done, step);
      done += step;
    }
    return table.offset(first, start);
  }

  /** Adds some bytes of one region to a plan. */
  void plan(int start, int length, ReadPlan plan) {
    plan.add(extents().offset(extents().find(start), start), length);
  }

  private TileExtents extents() {
    if (extents == null) {
      extents =
          body.length() == 0
              ? TileExtents.inOnePiece(body.offset())
              : new TileExtents(
                  copy(body.offset(), body.length(), body.checksum(), scratch.kept),
                  body.length() / TileExtents.BYTES);
    }
    return extents;
  }

  private boolean isOwn(int partChecksum, long offset) {
    return parts != null
        ? parts.contains(partChecksum)
        : digests.get().had(partChecksum, offset, scratch.temporary);
  }

  /** Checks every byte of the tile. */
  void checkAll() {
    Scratch.Pool pool = scratch.temporary;
    int mark = pool.mark();
    if (isSalted) {
      byte[] zeros = new byte[ColumnSections.SALTED];
      copy(endOfPaths(), zeros.length, Bytes.checksum(zeros, 0, zeros.length), pool);
      pool.release(mark);
    }
    if (parts != null) {
      copy(parts.start, parts.length, parts.checksum, pool);
      pool.release(mark);
    }
    for (Section section : Section.values()) {
      read(TileHeader.reference(section), pool);
      pool.release(mark);
    }
    if (hasPaths()) {
      readPaths();
      read(appendix().setsOfPaths(), pool);
      pool.release(mark);
    }
    for (int page = 0; page < header.get(Count.PAGES); page++) {
      read(TileHeader.pageReference(page), pool);
      pool.release(mark);
    }
    for (int set = 0; set < header.get(Count.SETS); set++) {
      readSet(set);
      pool.release(mark);
    }
    for (int number = 0; number < header.get(Count.COLUMNS); number++) {
      ColumnSections column = column(number);
      for (int section = 0; section < ColumnHeader.SECTIONS; section++) {
        column.read(section, pool);
        pool.release(mark);
      }
    }
  }

  private byte[] read(int reference, Scratch.Pool pool) {
    return read(header.start(reference), header.size(reference), header.checksum(reference), pool);
  }

  private byte[] readSet(int set) {
    int reference = header.setReference(set);
    return read(
        header.start(reference), setBytes(set), header.checksum(reference), scratch.temporary);
  }

  private byte[] copy(long offset, int length, int checksum, Scratch.Pool pool) {
    byte[] bytes = pool.bytes(length);
    file.copy(offset, bytes, length);
    if (file.pages().checksum(offset, bytes, length) != checksum) {
      throw damaged(offset);
    }
    return bytes;
  }

  private static SpinecutException damaged(long offset) {
    return StoredFormat.CHUNK.corrupt(
        "the checksum of the section at byte " + offset + " doesn't match");
  }
}

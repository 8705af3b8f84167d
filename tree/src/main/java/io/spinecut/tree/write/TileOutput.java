package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.format.v3.ColumnHeader;
import io.spinecut.tree.format.v3.ColumnSections;
import io.spinecut.tree.format.v3.RowSets;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import java.util.Arrays;
import java.util.List;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;

/** Collects the sections of a tile, and puts its synopsis together. See {@link TileHeader}. */
final class TileOutput implements ColumnOutput {
  private static final XXHash32 DIGEST = XXHashFactory.safeInstance().hash32();

  final TileHeader header = new TileHeader(new byte[TileHeader.FIXED_BYTES]);
  final ByteWriter fieldSets = new ByteWriter();
  final ByteWriter frequentLabels = new ByteWriter();
  final ByteWriter appendix = new ByteWriter();

  private final ByteWriter body = new ByteWriter();
  private final ByteWriter pages = new ByteWriter();
  private final ByteWriter sets = new ByteWriter();
  private final ByteWriter columnChecksums = new ByteWriter();
  private final ByteWriter lanes = new ByteWriter();
  private final ByteWriter columnEntries = new ByteWriter();
  private final ByteWriter columnSections = new ByteWriter();
  private final ByteWriter partChecksums = new ByteWriter();
  private final ByteWriter partEnds = new ByteWriter();
  private final ByteWriter reference = new ByteWriter();
  private final List<ByteWriter> tables =
      List.of(pages, sets, columnChecksums, lanes, fieldSets, frequentLabels, appendix);
  private int sectionStart;

  /** Runs after each section. */
  Runnable giveWay = () -> {};

  void clear() {
    Arrays.fill(header.bytes(), (byte) 0);
    tables.forEach(ByteWriter::clear);
    body.clear();
    columnEntries.clear();
    partChecksums.clear();
    partEnds.clear();
    sectionStart = 0;
  }

  @Override
  public ByteWriter body() {
    return body;
  }

  @Override
  public ByteWriter header() {
    return columnEntries;
  }

  /** Ends one of the sections that any tile may have. */
  void end(Section section) {
    reference.clear();
    refer(body.size() - sectionStart, reference);
    System.arraycopy(
        reference.array(), 0, header.bytes(), TileHeader.reference(section), reference.size());
  }

  /** Ends the paths' sets, and adds their table after the last column's entry. */
  void endPaths(ByteWriter table) {
    refer(body.size() - sectionStart, appendix);
    appendix.writeInt(columnEntries.size());
    appendix.writeInt(table.size());
    appendix.writeInt(Bytes.checksum(table.array(), 0, table.size()));
    columnEntries.write(table.array(), 0, table.size());
  }

  void endPage(int firstCode) {
    refer(body.size() - sectionStart, pages);
    pages.writeInt(firstCode);
    increment(Count.PAGES);
  }

  /** Stores a set of the tile's rows unless an equal one is stored, and returns its number. */
  int addSet(long[] mask) {
    int members = Bits.count(mask, header.get(Count.ROWS));
    int start = body.size();
    RowSets.write(mask, members, header.get(Count.ROWS), body);
    byte[] bytes = body.array();
    int length = body.size() - start;
    for (int at = 0; at < sets.size(); at += TileHeader.REFERENCE_BYTES) {
      int other = Bytes.getInt(sets.array(), at);
      if (Bytes.getInt(sets.array(), at + 4) == members
          && Arrays.equals(bytes, start, start + length, bytes, other, other + length)) {
        body.resize(start);
        return at / TileHeader.REFERENCE_BYTES;
      }
    }
    refer(members, sets);
    return increment(Count.SETS);
  }

  /** The roots are the first set as well as a section, since records' fields are often on them. */
  void addRoots(long[] mask) {
    int start = body.size();
    int at = TileHeader.REFERENCE_BYTES * addSet(mask);
    int target = TileHeader.reference(Section.ROOTS);
    System.arraycopy(sets.array(), at, header.bytes(), target, TileHeader.REFERENCE_BYTES);
    Bytes.setInt(header.bytes(), target + Integer.BYTES, body.size() - start);
  }

  /** The column is -1 if the lane has none. */
  void addLane(int firstLabel, int set, int column, boolean isInDocumentOrder) {
    for (int field : new int[] {firstLabel, set, column + 1, isInDocumentOrder ? 1 : 0}) {
      lanes.writeShort(field);
    }
    increment(Count.LANES);
  }

  /**
   * Starts a column of so many rows. Its values are on those in the set, or on all if that is -1.
   */
  void beginColumn(int rows, int set) {
    columnSections.clear();
    columnSections.writeInt(rows);
    columnSections.writeInt(set);
    columnSections.writeInt(sectionStart);
  }

  @Override
  public void endSection() {
    columnSections.writeInt(body.size());
    columnSections.writeInt(0);
    sectionStart = body.size();
  }

  @Override
  public void endPart(int start) {
    int checksum =
        ColumnSections.partChecksum(Bytes.checksum(body.array(), start, body.size()), start);
    partEnds.writeInt(body.size());
    body.writeInt(checksum);
    partChecksums.writeInt(checksum);
  }

  @Override
  public void discardFrom(int start) {
    body.resize(start);
    while (hasParts() && Bytes.getInt(partEnds.array(), partEnds.size() - Integer.BYTES) >= start) {
      partEnds.resize(partEnds.size() - Integer.BYTES);
      partChecksums.resize(partEnds.size());
    }
  }

  boolean hasParts() {
    return partChecksums.size() > 0;
  }

  void endColumn() {
    int start = ColumnSections.ENTRY_BYTES * increment(Count.COLUMNS);
    columnEntries.write(columnSections.array(), 0, columnSections.size());
    if (columnEntries.size() != start + ColumnSections.ENTRY_BYTES) {
      throw new IllegalStateException(
          "a column has a header of %d bytes and %d sections"
              .formatted(ColumnHeader.BYTES, ColumnHeader.SECTIONS));
    }
  }

  /** Completes the body, so call it once. A tile with parts must have an appendix by then. */
  Synopsis finish() {
    if (hasParts()) {
      saltParts();
    }
    for (int column = 0; column < header.get(Count.COLUMNS); column++) {
      int start = column * ColumnSections.ENTRY_BYTES;
      ColumnSections.setChecksums(columnEntries.array(), start, body.array());
      columnChecksums.writeInt(
          Bytes.checksum(columnEntries.array(), start, start + ColumnSections.ENTRY_BYTES));
    }
    ByteWriter out = new ByteWriter();
    out.write(header.bytes(), 0, TileHeader.FIXED_BYTES);
    tables.forEach(table -> out.write(table.array(), 0, table.size()));
    int headerBytes = out.size();
    out.write(columnEntries.array(), 0, columnEntries.size());
    return new Synopsis(out.toArray(), headerBytes);
  }

  /** The salt must not be a CRC too: CRCs are linear, so changes to two parts could cancel. */
  private void saltParts() {
    int salt = DIGEST.hash(partChecksums.array(), 0, partChecksums.size(), 0);
    for (int at = 0; at < partEnds.size(); at += Integer.BYTES) {
      int salted = Bytes.getInt(partChecksums.array(), at) ^ salt;
      Bytes.setInt(body.array(), Bytes.getInt(partEnds.array(), at), salted);
    }
    appendix.writeInt(salt);
    columnEntries.write(new byte[ColumnSections.SALTED], 0, ColumnSections.SALTED);
  }

  /** Ends a section, and writes a reference to it. */
  private void refer(int size, ByteWriter out) {
    out.writeInt(sectionStart);
    out.writeInt(size);
    out.writeInt(Bytes.checksum(body.array(), sectionStart, body.size()));
    sectionStart = body.size();
    giveWay.run();
  }

  /** Returns the count before. */
  private int increment(Count count) {
    header.set(count, header.get(count) + 1);
    return header.get(count) - 1;
  }
}

package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.format.v3.TileAppendix.Link;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;

/**
 * Divides a tile's bytes into <i>regions</i>, going by its synopsis alone. Each has a key that
 * means the same in every tile, such as "the codes of the field {@code author}". Regions that are
 * equal sets share their bytes, and different ones may share a key.
 *
 * <p>In the order of the keys the tile's structure comes first, and then each name's regions.
 */
public final class TileRegions {
  /** Is shown no empty region. */
  @FunctionalInterface
  public interface Visitor {
    void region(long key, int start, int length);
  }

  /** What belongs to a name. Those that are often read together are neighbours. */
  private enum Role {
    ROWS_BY_TYPE,
    ROWS,
    ROWS_WITH_VALUES,
    NUMBERS,
    CODES,
    STRINGS,
    NUMBER_FILTER,
    STRING_FILTER
  }

  // The keys of the structure: the sections, and then these.
  private static final long LINKS = Section.values().length;
  private static final long HOLDERS = LINKS + Link.values().length;
  private static final long PATHS = HOLDERS + 1;
  private static final long PAGES = PATHS + 1;

  /** The columns of rare names, and of whitespace. */
  private static final long UNNAMED = 1L << 62;

  /** More would save a look-up few requests, and lengthen the table that every tile reads. */
  private static final int FILTER_SLICES = 8;

  private static final int TAG_SHIFT = 12;
  private static final int ROLE_SHIFT = 6;

  private final TileSections tile;
  private final TileHeader header;
  private final LabelPage labels;
  private final TileAppendix appendix;
  private final Visitor visitor;

  private TileRegions(TileSections tile, Visitor visitor) {
    this.tile = tile;
    this.header = tile.header;
    this.labels = tile.frequentLabels();
    this.appendix = tile.appendix();
    this.visitor = visitor;
  }

  /** For a tile that is in no chunk yet. It counts as opening one on this thread. */
  public static void visit(byte[] synopsis, int headerBytes, Visitor visitor) {
    visit(TileSections.ofSynopsis(synopsis, headerBytes), visitor);
  }

  static void visit(TileSections tile, Visitor visitor) {
    TileRegions regions = new TileRegions(tile, visitor);
    regions.showStructure();
    regions.showNames();
  }

  private void showStructure() {
    for (Section section : Section.values()) {
      showReferred(section.ordinal(), TileHeader.reference(section));
    }
    for (Link link : Link.values()) {
      showSet(LINKS + link.ordinal(), appendix.set(link));
    }
    showSet(HOLDERS, header.get(Count.HOLDERS));
    if (tile.hasPaths()) {
      showReferred(PATHS, appendix.setsOfPaths());
    }
    for (int page = 0; page < header.get(Count.PAGES); page++) {
      showReferred(PAGES + page, TileHeader.pageReference(page));
    }
  }

  private void showNames() {
    long[] owners = new long[header.get(Count.COLUMNS)];
    for (int lane = 0; lane < header.get(Count.LANES); lane++) {
      int first = header.firstLabel(lane);
      int end = header.firstLabel(lane + 1);
      long owner = owner(labels.nameHash(first), 0);
      showSet(key(owner, Role.ROWS), header.laneSet(lane));
      for (int code = first; end - first > 1 && code < end; code++) {
        showSet(key(owner, Role.ROWS_BY_TYPE) | labels.tag(code), header.fieldSet(code));
      }
    }
    for (int code = labels.endCode - 1; code >= 0; code--) {
      boolean isField =
          code >= header.get(Count.FIRST_FIELD_LABEL)
              && code < header.get(Count.END_OF_FIELD_LABELS);
      int column = isField ? header.fieldColumn(labels.home(code), code) : labels.home(code);
      if (column >= 0) {
        owners[column] =
            owner(
                labels.nameHash(code) + appendix.pathHash(column),
                isField ? 0 : 1 + labels.tag(code));
      }
    }
    for (int number = 0; number < owners.length; number++) {
      showColumn(owners[number] == 0 ? UNNAMED : owners[number], tile.column(number));
    }
  }

  private static long owner(int hash, int tag) {
    return (Integer.toUnsignedLong(hash) + 1 << Byte.SIZE | tag) << TAG_SHIFT;
  }

  private static long key(long owner, Role role) {
    return owner | (long) role.ordinal() << ROLE_SHIFT;
  }

  private void showColumn(long owner, ColumnSections column) {
    ColumnHeader described = ColumnHeader.read(column.header());
    TextHeader text = TextHeader.read(column.header());
    int texts = column.start(ColumnHeader.TEXT_SECTION);
    int filter = texts - described.filterBytes();
    int codes = texts + text.filterBytes(described);
    int strings = texts + text.listStart(described);
    showSet(key(owner, Role.ROWS_WITH_VALUES), column.set());
    show(key(owner, Role.NUMBERS), column.start(ColumnHeader.NUMBERS_SECTION), filter);
    showFilter(key(owner, Role.NUMBER_FILTER), filter, texts);
    showFilter(key(owner, Role.STRING_FILTER), texts, codes);
    show(key(owner, Role.CODES), codes, strings);
    show(key(owner, Role.STRINGS), strings, column.start(ColumnHeader.SECTIONS));
  }

  /** A block's place rises with the hash, so a value's blocks in all tiles get the same key. */
  private void showFilter(long key, int start, int end) {
    int blockBytes = ColumnHeader.partBytes(Bloom.BLOCK_BYTES);
    int blocks = (end - start) / blockBytes;
    for (int slice = 0; blocks > 0 && slice < FILTER_SLICES; slice++) {
      show(
          key | slice,
          start + blockBytes * (blocks * slice / FILTER_SLICES),
          start + blockBytes * (blocks * (slice + 1) / FILTER_SLICES));
    }
  }

  private void showSet(long key, int set) {
    if (set >= 0) {
      int start = header.start(header.setReference(set));
      show(key, start, start + tile.setBytes(set));
    }
  }

  private void showReferred(long key, int reference) {
    show(key, header.start(reference), header.start(reference) + header.size(reference));
  }

  private void show(long key, int start, int end) {
    if (start < end) {
      visitor.region(key, start, end - start);
    }
  }
}

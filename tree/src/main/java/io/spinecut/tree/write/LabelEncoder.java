package io.spinecut.tree.write;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.format.v3.LabelPage;
import io.spinecut.tree.format.v3.RowCodes;
import io.spinecut.tree.format.v3.TileHeader;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import io.spinecut.tree.format.v3.TileHeader.TagSet;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Gives a tile's labels their stored codes, and writes their pages and the rows' codes. */
final class LabelEncoder {
  static final int LONGEST_FREQUENT_NAME = 64;

  /** With more names than this, one is frequent if it has this share of the rows and attributes. */
  private static final int FREQUENT_NAMES = 96;

  /** Once codes escape, a label with less than this share of the rows earns no further plane. */
  private static final int DIRECT_SHARE = 64;

  private static final int LABELS_PER_PAGE = 32;
  private static final int MAX_PAGES = 32;

  private final CodedRows tile;
  private final Lanes lanes;
  private final PlaneWriter planes = new PlaneWriter();

  /** The stored code of each of the tile's. */
  int[] storedCodes = {};

  /** The inverse. */
  private int[] listed = {};

  private int[] hashes = {};
  private boolean[] isFrequent = {};
  private int[] escapes = {};
  private int count;
  private int firstField;
  private int direct;

  /** Where each page of rare labels starts, and the last ends. */
  private int[] pageStarts = {};

  LabelEncoder(CodedRows tile, Lanes lanes) {
    this.tile = tile;
    this.lanes = lanes;
  }

  /** Numbers the labels, and says so in the header. */
  void arrange(TileHeader header) {
    if (listed.length < tile.labels) {
      listed = new int[2 * tile.labels];
      storedCodes = new int[listed.length];
      hashes = new int[listed.length];
      isFrequent = new boolean[listed.length];
    }
    findFrequentNames();
    count = 0;
    list(0, tile.rowLabels, code -> isFrequent[tile.nameOf[code]]);
    firstField = count;
    list(tile.rowLabels, tile.rowLabels + lanes.labels(), _ -> true);
    list(tile.firstAttribute, tile.labels, code -> isFrequent[tile.nameOf[code]]);
    listRare();
    chooseDirectCodes();
    Arrays.fill(storedCodes, 0, tile.labels, 0);
    for (int stored = 0; stored < count; stored++) {
      storedCodes[listed[stored]] = stored;
      noteTag(stored, header);
    }
    header.set(Count.LABELS, count);
    header.set(Count.FREQUENT_LABELS, pageStarts[0]);
    header.set(Count.FIRST_FIELD_LABEL, firstField);
    header.set(Count.END_OF_FIELD_LABELS, firstField + lanes.labels());
    header.set(Count.DIRECT_CODES, direct);
  }

  /** Writes the sections of {@link RowCodes}, and spoils the tile's own codes of rows. */
  void writeRowCodes(TileOutput out) {
    int[] codes = tile.rowCodes;
    int rows = tile.rows;
    if (isRenumbered()) {
      for (int row = 0; row < rows; row++) {
        codes[row] = storedCodes[codes[row]];
      }
    }
    boolean hasEscapes = out.header.get(TagSet.ESCAPED) != 0;
    int escaped = hasEscapes ? takeEscapes() : 0;
    writePlanes(codes, rows, hasEscapes ? direct : direct - 1, out.body());
    out.end(Section.CODES);
    if (hasEscapes) {
      out.body().writeInt(escaped);
      writePlanes(escapes, escaped, count - direct - 1, out.body());
      out.end(Section.ESCAPES);
    }
  }

  /** Writes the labels themselves. */
  void writePages(TileOutput out) {
    writePage(0, pageStarts[0], out.frequentLabels);
    for (int page = 0; page + 1 < pageStarts.length; page++) {
      writePage(pageStarts[page], pageStarts[page + 1], out.body());
      out.endPage(pageStarts[page]);
    }
  }

  private void findFrequentNames() {
    int[] uses = new int[tile.names];
    long all = 0;
    for (int code = 0; code < tile.labels; code++) {
      int own =
          code < tile.rowLabels
              ? tile.rowCount(code)
              : isAttribute(code) ? tile.cellCounts[code] : 0;
      uses[tile.nameOf[code]] += own;
      all += own;
    }
    for (int code = 0; code < tile.labels; code++) {
      int id = tile.ids[code];
      int name = tile.nameOf[code];
      int length = tile.table.length(id);
      hashes[code] = LabelTest.hash(tile.table.bytes(), tile.table.start(id), tile.table.end(id));
      isFrequent[name] =
          length == 0
              || (length <= LONGEST_FREQUENT_NAME
                  && (tile.names <= FREQUENT_NAMES || (long) FREQUENT_NAMES * uses[name] >= all));
    }
    for (int code = tile.rowLabels; code < tile.firstAttribute; code++) {
      isFrequent[tile.nameOf[code]] = true;
    }
  }

  private boolean isAttribute(int code) {
    return code >= tile.firstAttribute;
  }

  private void list(int fromCode, int toCode, IntPredicate wanted) {
    for (int code = fromCode; code < toCode; code++) {
      if (wanted.test(code)) {
        listed[count++] = code;
      }
    }
  }

  /** A counting sort by page. */
  private void listRare() {
    int frequent = count;
    list(0, tile.labels, code -> !isFrequent[tile.nameOf[code]]);
    int[] rare = Arrays.copyOfRange(listed, frequent, count);
    int pages =
        Integer.highestOneBit(Math.min(MAX_PAGES, Math.ceilDiv(rare.length, LABELS_PER_PAGE)));
    pageStarts = new int[pages + 1];
    pageStarts[0] = frequent;
    for (int code : rare) {
      pageStarts[LabelPage.pageOf(hashes[code], pages) + 1]++;
    }
    for (int page = 0; page < pages; page++) {
      pageStarts[page + 1] += pageStarts[page];
    }
    int[] next = pageStarts.clone();
    for (int code : rare) {
      listed[next[LabelPage.pageOf(hashes[code], pages)]++] = code;
    }
  }

  private void chooseDirectCodes() {
    direct = firstField;
    boolean allFit = direct <= RowCodes.MAX_DIRECT;
    for (int stored = pageStarts[0]; stored < count; stored++) {
      allFit &= listed[stored] >= tile.rowLabels;
    }
    if (allFit) {
      return;
    }
    long[] ranked = new long[firstField];
    Arrays.setAll(ranked, i -> (long) -tile.rowCount(listed[i]) << 32 | listed[i]);
    Arrays.sort(ranked);
    int common = 0;
    for (int i = 0; i < firstField; i++) {
      listed[i] = (int) ranked[i];
      common += DIRECT_SHARE * tile.rowCount(listed[i]) >= tile.rows ? 1 : 0;
    }
    int wholePlanes = PlaneWriter.lowest(Planes.bitsFor(common));
    direct = Math.min(firstField, Math.min(wholePlanes, RowCodes.MAX_DIRECT - 1));
  }

  private void noteTag(int stored, TileHeader header) {
    int code = listed[stored];
    int tag = tile.tag(code);
    if (stored >= pageStarts[0]) {
      header.add(TagSet.RARE, tag);
    }
    if (code < tile.rowLabels) {
      header.add(TagSet.OF_ROWS, tag);
      if (tile.isParent(code)) {
        header.add(TagSet.OF_PARENTS, tag);
      }
      if (stored >= direct) {
        header.add(TagSet.ESCAPED, tag);
      }
    }
  }

  private boolean isRenumbered() {
    for (int code = 0; code < tile.rowLabels; code++) {
      if (storedCodes[code] != code) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many rows escape. */
  private int takeEscapes() {
    int[] codes = tile.rowCodes;
    if (escapes.length < tile.rows + PlaneWriter.SPARE) {
      escapes = new int[tile.rows + tile.rows / 4 + PlaneWriter.SPARE];
    }
    int escaped = 0;
    for (int row = 0; row < tile.rows; row++) {
      int rest = codes[row] - direct;
      escapes[escaped] = rest;
      escaped += ~rest >>> 31;
      codes[row] = Math.min(codes[row], direct);
    }
    return escaped;
  }

  private void writePlanes(int[] codes, int length, int largest, ByteWriter out) {
    planes.write(codes, length, 0, PlaneWriter.lowest(Planes.bitsFor(largest)), out);
  }

  private void writePage(int from, int to, ByteWriter out) {
    LabelTable table = tile.table;
    out.reserve(to - from);
    for (int stored = from; stored < to; stored++) {
      out.array()[out.size() + stored - from] = LabelPage.hashByte(hashes[listed[stored]]);
    }
    out.resize(out.size() + to - from);
    for (int stored = from; stored < to; stored++) {
      int code = listed[stored];
      boolean isField = code >= tile.rowLabels && !isAttribute(code);
      int home = isField ? lanes.laneAt[code - tile.rowLabels] : tile.columnOf[code];
      out.writeShort(LabelPage.entry(tile.tag(code), tile.isParent(code), home));
    }
    for (int stored = from, end = 0; stored < to; stored++) {
      end += table.length(tile.ids[listed[stored]]);
      out.writeInt(end);
    }
    for (int stored = from; stored < to; stored++) {
      int id = tile.ids[listed[stored]];
      out.write(table.bytes(), table.start(id), table.end(id));
    }
  }
}

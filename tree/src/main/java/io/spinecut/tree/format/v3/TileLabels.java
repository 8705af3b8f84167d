package io.spinecut.tree.format.v3;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.TagSet;
import java.util.AbstractList;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a stored tile by code, followed by two that aren't stored: the hole's, and that of
 * the text nodes without a row. A label that both rows and fields have is listed twice, and once
 * more for each path that has a column to itself.
 *
 * <p>The labels of the frequent names are in the header. The others are spread over pages by the
 * hash of their name, so a look-up in a tile with thousands of names reads one small page at most.
 */
final class TileLabels extends AbstractList<Label> implements RandomAccess, Tile.Labels {
  static final Label HOLE = new Label(NodeKind.HOLE, "", JsonType.NONE);
  static final Label TEXT = new Label(NodeKind.TEXT, "", JsonType.NONE);

  final LabelPage frequent;
  final int firstField;
  final int endOfFields;
  final int stored;
  private final TileSections sections;
  private final TileHeader header;
  private @Nullable LabelPage @Nullable [] rare;
  private LabelPage latest;

  TileLabels(TileSections sections) {
    this.sections = sections;
    header = sections.header;
    frequent = sections.frequentLabels();
    latest = frequent;
    firstField = header.get(Count.FIRST_FIELD_LABEL);
    endOfFields = header.get(Count.END_OF_FIELD_LABELS);
    stored = header.get(Count.LABELS);
  }

  int holeCode() {
    return stored;
  }

  int textCode() {
    return stored + 1;
  }

  @Override
  public int size() {
    return stored + 2;
  }

  @Override
  public Label get(int code) {
    if (code < stored) {
      return pageWith(code).label(code);
    }
    return code == holeCode() ? HOLE : TEXT;
  }

  @Override
  public void readName(int code, Slice into) {
    if (code < stored) {
      pageWith(code).readName(code, into);
    } else {
      into.clear();
    }
  }

  boolean isField(int code) {
    return code >= firstField && code < endOfFields;
  }

  boolean isAttribute(int code) {
    return pageWith(code).tag(code) == Tags.ATTRIBUTE;
  }

  boolean isRow(int code) {
    return code < firstField || (code >= frequent.endCode && !isAttribute(code));
  }

  boolean isElement(int code) {
    return Tags.kind(pageWith(code).tag(code)) == NodeKind.ELEMENT;
  }

  boolean isParent(int code) {
    return pageWith(code).isParent(code);
  }

  /** The column with a stored label's values, or -1. */
  int column(int code) {
    int home = pageWith(code).home(code);
    return isField(code) ? header.fieldColumn(home, code) : home;
  }

  /** The first stored code from the given one on that passes, or -1. */
  int next(LabelTest test, int from) {
    int code = frequent.next(test, from, stored);
    if (code >= 0 || (header.get(TagSet.RARE) & test.tags()) == 0) {
      return code;
    }
    if (test.name() != null) {
      return frequent.nextNamed(test, 0, stored) >= 0
          ? -1
          : rarePage(LabelPage.pageOf(test.nameHash(), header.get(Count.PAGES)))
              .next(test, from, stored);
    }
    for (int first = Math.max(from, frequent.endCode); first < stored && code < 0; ) {
      LabelPage page = pageWith(first);
      code = page.next(test, first, stored);
      first = page.endCode;
    }
    return code;
  }

  /** The same for the labels of rows. */
  int nextOfRows(LabelTest test, int from) {
    int code = next(test, from);
    while (code >= 0 && !isRow(code)) {
      code = next(test, Math.max(code + 1, frequent.endCode));
    }
    return code;
  }

  /** A mask, from the pool, of the stored codes that pass. */
  long[] passing(LabelTest test, Scratch.Pool pool) {
    long[] passing = pool.mask(stored);
    Bits.clearAll(passing, stored);
    for (int code = next(test, 0); code >= 0; code = next(test, code + 1)) {
      Bits.set(passing, code);
    }
    return passing;
  }

  private LabelPage pageWith(int code) {
    if (code < frequent.endCode) {
      return frequent;
    }
    if (code < latest.firstCode || code >= latest.endCode) {
      int page = 0;
      for (int step = header.get(Count.PAGES) / 2; step > 0; step /= 2) {
        page += header.firstCode(page + step) <= code ? step : 0;
      }
      latest = rarePage(page);
    }
    return latest;
  }

  private LabelPage rarePage(int number) {
    if (rare == null) {
      rare = new LabelPage[header.get(Count.PAGES)];
    }
    LabelPage page = rare[number];
    if (page == null) {
      page =
          new LabelPage(
              sections.readPage(number), 0, header.firstCode(number), header.firstCode(number + 1));
      rare[number] = page;
    }
    return page;
  }
}

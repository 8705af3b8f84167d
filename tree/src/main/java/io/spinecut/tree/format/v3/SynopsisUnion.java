package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.format.v3.TileHeader.TagSet;
import io.spinecut.tree.range.Bounds;
import io.spinecut.tree.range.Bounds.Fact;
import io.spinecut.tree.range.Bounds.Role;
import io.spinecut.tree.range.ChunkRanges;
import io.spinecut.tree.range.Name;
import io.spinecut.tree.text.TextBounds;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the ranges of a chunk from the synopses of its tiles. */
public final class SynopsisUnion {
  // A coordinator holds every chunk's ranges until the ingest ends.
  private static final int MAX_NAMES = 64;
  private static final int MAX_NAMES_NEAR_TOP = 8;
  private static final int MAX_NAME_LENGTH = 100;

  /** A name's bounds in the tiles where it is frequent. */
  private record Seen(Name name, Bounds bounds, Bounds nearTop, BitSet tiles) {
    Seen(Name name) {
      this(name, Bounds.nothing(), Bounds.nothing(), new BitSet());
    }
  }

  private final Map<Name, Seen> seen = new LinkedHashMap<>();

  // The tiles with rare names, which their synopses don't list.
  private final BitSet withRareElements = new BitSet();
  private final BitSet withRareAttributes = new BitSet();

  private int tiles;

  /** It counts as opening a tile on this thread. */
  public void add(byte[] synopsis, int headerBytes) {
    TileSections tile = TileSections.ofSynopsis(synopsis, headerBytes);
    TileLabels labels = new TileLabels(tile);
    BitSet nearTop = columnsNearTop(tile);
    for (int code = 0; code < labels.frequent.endCode; code++) {
      Label label = labels.get(code);
      if (labels.isElement(code) || labels.isAttribute(code)) {
        Seen own =
            seen.computeIfAbsent(new Name(labels.isAttribute(code), label.name()), Seen::new);
        own.tiles.set(tiles);
        own.bounds.add(labels.isRow(code) ? Role.ROW : Role.FOLDED, label.type());
        if (labels.isParent(code)) {
          own.bounds.add(Role.PARENT, label.type());
        }
        if (labels.column(code) >= 0) {
          addValues(tile.column(labels.column(code)).header(), own.bounds);
          if (nearTop.get(labels.column(code))) {
            addValues(tile.column(labels.column(code)).header(), own.nearTop);
          }
        }
      }
    }
    long rare = tile.header.get(TagSet.RARE);
    withRareElements.set(tiles, (rare & Tags.all(NodeKind.ELEMENT)) != 0);
    withRareAttributes.set(tiles, (rare & Tags.all(NodeKind.ATTRIBUTE)) != 0);
    tiles++;
  }

  private static BitSet columnsNearTop(TileSections tile) {
    BitSet columns = new BitSet();
    if (!tile.hasPaths()) {
      columns.set(0, tile.header.get(TileHeader.Count.COLUMNS));
      return columns;
    }
    PathTable table = new PathTable(tile);
    for (int path = 0; path < table.paths; path++) {
      int parent = table.get(path, PathTable.Field.PARENT);
      int above =
          table.kind(path) == NodeKind.ATTRIBUTE
              ? table.get(parent, PathTable.Field.PARENT)
              : parent;
      boolean isNear = above < 0 || table.get(above, PathTable.Field.PARENT) < 0;
      for (int nth = 0; isNear && nth < table.columns(path); nth++) {
        columns.set(table.get(path, nth, PathTable.Share.COLUMN));
      }
    }
    return columns;
  }

  private static void addValues(byte[] entry, Bounds into) {
    ColumnHeader header = ColumnHeader.read(entry);
    into.add(Fact.ANY_VALUE, true);
    into.add(Fact.BLANK, header.blanks());
    into.add(Fact.OTHER_TEXT, header.otherText());
    into.add(Fact.LONG_TEXT, header.texts() > 0 && !header.dictionary());
    into.addTimes(header.timeSpan());
    if (header.numbers() > 0) {
      into.addNumbers(header.least(), header.greatest());
    }
    if (header.clock()) {
      into.addTexts(
          TextBounds.keys(SpelledRanges.leastText(header), SpelledRanges.greatestText(header)));
    } else if (header.texts() == 0) {
      into.add(Fact.SPELLED_NUMBER, true);
    } else {
      boolean isComplete = TextHeader.read(entry).isComplete();
      into.addTexts(isComplete ? TextBounds.keys(entry, TextHeader.BOUNDS_AT) : null);
    }
  }

  /** It lists the names that are frequent in the most tiles, and first those with numbers. */
  public ChunkRanges finish() {
    List<Seen> listed =
        seen.values().stream()
            .sorted(
                Comparator.comparingInt((Seen it) -> -it.tiles.cardinality())
                    .thenComparing(it -> !it.bounds.hasNumbersOrTimes()))
            .filter(it -> it.name.text() instanceof String text && text.length() <= MAX_NAME_LENGTH)
            .limit(MAX_NAMES)
            .toList();
    Stream<Name> narrower =
        listed.stream()
            .filter(it -> it.nearTop.mayHave(Fact.ANY_VALUE) && !it.nearTop.hasRangesOf(it.bounds))
            .limit(MAX_NAMES_NEAR_TOP)
            .map(it -> it.name.nearTop());
    ChunkRanges ranges =
        new ChunkRanges(Stream.concat(listed.stream().map(Seen::name), narrower).toList());
    Name.OTHERS.forEach(name -> seen.put(name, new Seen(name)));
    for (Seen each : seen.values()) {
      var unlisted =
          (BitSet) (each.name.isAttribute() ? withRareAttributes : withRareElements).clone();
      unlisted.andNot(each.tiles);
      ranges.add(each.name, unlisted.isEmpty() ? each.bounds : Bounds.anything());
      if (ranges.names().contains(each.name.nearTop())) {
        ranges.add(each.name.nearTop(), unlisted.isEmpty() ? each.nearTop : Bounds.anything());
      }
    }
    return ranges;
  }
}

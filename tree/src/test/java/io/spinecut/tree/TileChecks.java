package io.spinecut.tree;

import static io.spinecut.tree.ColumnChecks.assertMask;
import static io.spinecut.tree.ColumnChecks.dirtyMask;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the contracts of {@link Tile}, {@link Skeleton} and {@link Profile}. The expanded tile's
 * labels, parentheses and values are taken as true, since a round trip checks those.
 */
final class TileChecks {
  private static final LabelTest ANY = LabelTest.of(NodeKind.values());

  private final Tile tile;
  private final int rows;
  private final List<Label> labels;
  private final int[] depths;
  private final long[] ranks;
  private final long[] holders;
  private final Random random;

  private TileChecks(Tile tile, Random random) {
    this.tile = tile;
    this.random = random;
    rows = tile.rows();
    int[] codes = new int[rows + 128];
    List<Label> dictionary = tile.labels(codes);
    labels = IntStream.range(0, rows).mapToObj(row -> dictionary.get(codes[row])).toList();
    long[] parentheses = dirtyMask(2 * rows + 128);
    tile.parentheses(parentheses);
    assertThat(Bits.count(parentheses, 2 * rows)).isEqualTo(rows);
    int[] opens = new int[rows + 128];
    Bits.list(parentheses, 2 * rows, opens);
    depths = IntStream.range(0, rows).map(row -> 2 * row - opens[row]).toArray();
    long[] roots = dirtyMask(rows);
    tile.roots(roots);
    assertMask(roots, rows, row -> depths[row] == 0);
    checkLinks();
    holders = dirtyMask(rows);
    tile.holders(holders);
    ranks = ranksOf(tile, random.ints(4, 0, rows).toArray());
  }

  static void checkAll(Ingested ingested, Random random) {
    Manifest manifest = ingested.manifest();
    List<Piece> pieces = ingested.pieces();
    for (int number = 0; number < pieces.size(); number++) {
      Skeleton skeleton = pieces.get(number).skeleton();
      assertThat(skeleton.hole() >= 0).isEqualTo(hasChildren(manifest.skeleton(), number));
      assertThat(extentOf(skeleton)).isEqualTo(manifest.skeleton().extent(number));
      for (int part = 0; part < skeleton.size(); part++) {
        if (part != skeleton.hole()) {
          Tile tile = pieces.get(number).tile(part);
          assertThat(tile.hole() >= 0).isEqualTo(hasChildren(skeleton, part));
          assertThat(tile.rows()).isBetween(1, Tile.MAX_ROWS);
          TileChecks stored = new TileChecks(tile, random);
          TileChecks expanded = new TileChecks(tile.expanded(), random);
          TileChecks unfolded = new TileChecks(tile.unfolded(), random);
          stored.checkSelections();
          unfolded.checkSelections();
          expanded.checkSelections();
          assertThat(expanded.extent()).isEqualTo(skeleton.extent(part));
          stored.checkFolding(unfolded);
          if (tile.hasPaths()) {
            unfolded.checkPaths(tile.paths());
          }
          unfolded.checkAgainst(expanded);
          unfolded.checkProfile(manifest.profile());
          expanded.checkProfile(manifest.profile());
          if (tile.hasFewRoots()) {
            // Only a tile of which no column has been asked for is sure to have the view.
            Tile again = pieces.get(number).tile(part);
            Tile roots = Objects.requireNonNull(again.onlyRoots());
            new TileChecks(again, random).checkOnlyRoots(new TileChecks(roots, random));
          }
        }
      }
    }
  }

  private void checkLinks() {
    long[] links = dirtyMask(rows);
    if (tile.parents(links)) {
      assertMask(links, rows, row -> row + 1 < rows && depths[row + 1] > depths[row]);
    }
    if (tile.followed(links)) {
      boolean[] followed = new boolean[rows];
      boolean[] seenAtDepth = new boolean[rows + 1];
      for (int row = rows - 1; row >= 0; row--) {
        followed[row] = seenAtDepth[depths[row]];
        seenAtDepth[depths[row]] = true;
        seenAtDepth[depths[row] + 1] = false;
      }
      assertMask(links, rows, row -> followed[row]);
    }
  }

  private @Nullable String[] check(@Nullable ValueColumn column) {
    for (Limb limb : column == null ? List.<Limb>of() : column.limbs()) {
      if (limb.sums() instanceof TileSums stored) {
        assertThat(stored).isEqualTo(sumsOf(limb));
      }
    }
    return ColumnChecks.check(column, rows, random);
  }

  private TileSums sumsOf(Limb limb) {
    long[] own = IntStream.range(0, rows).mapToLong(limb::get).toArray();
    int[] path = new int[rows];
    int[] parents = new int[rows];
    long[] above = new long[rows];
    long[] below = new long[rows];
    for (int row = 0; row < rows; row++) {
      path[depths[row]] = row;
      parents[row] = depths[row] == 0 ? -1 : path[depths[row] - 1];
      above[row] = parents[row] < 0 ? 0 : above[parents[row]] + own[parents[row]];
    }
    for (int row = rows - 1; row >= 0; row--) {
      if (parents[row] >= 0) {
        below[parents[row]] += below[row] + own[row];
      }
    }
    return new TileSums(
        rangeOf(above, own),
        rangeOf(below, own),
        tile.hole() < 0 ? 0 : above[tile.hole()],
        Arrays.stream(own).sum());
  }

  private TileSums.Range rangeOf(long[] sums, long[] own) {
    var all =
        IntStream.range(0, 2 * rows)
            .mapToLong(at -> sums[at / 2] + at % 2 * own[at / 2])
            .summaryStatistics();
    return new TileSums.Range(all.getMin(), all.getMax());
  }

  /** Asks for some ranks one by one first, since the tile may keep all that it has worked out. */
  private static long[] ranksOf(Tile tile, int[] sampled) {
    long[] single = Arrays.stream(sampled).mapToLong(tile::rank).toArray();
    long[] ranks = new long[tile.rows() + 128];
    tile.ranks(ranks);
    assertThat(Arrays.stream(sampled).mapToLong(row -> ranks[row]).toArray()).isEqualTo(single);
    return ranks;
  }

  private static boolean hasChildren(Skeleton skeleton, int part) {
    return part + 1 < skeleton.size() && skeleton.parent(part + 1) == part;
  }

  private static Extent extentOf(Skeleton skeleton) {
    boolean[] aboveHole = new boolean[skeleton.size()];
    for (int part = skeleton.hole(); part >= 0; part = skeleton.parent(part)) {
      aboveHole[part] = true;
    }
    long before = 0;
    long after = 0;
    long levels = 0;
    for (int part = 0; part < skeleton.size(); part++) {
      Extent extent = skeleton.extent(part);
      if (aboveHole[part]) {
        before += extent.before();
        after += extent.after();
        levels += extent.levels();
      } else if (skeleton.hole() < 0 || part < skeleton.hole()) {
        before += extent.before() + extent.after();
      } else {
        after += extent.before() + extent.after();
      }
    }
    return new Extent(before, after, levels);
  }

  private Label anyLabel() {
    return labels.get(random.nextInt(rows));
  }

  private List<LabelTest> tests() {
    Label label = anyLabel();
    return List.of(
        ANY,
        LabelTest.of(NodeKind.ELEMENT),
        LabelTest.of(NodeKind.TEXT, NodeKind.HOLE),
        LabelTest.named(label.kind(), label.name()),
        LabelTest.named(label.kind(), label.name()).ofTypes(label.type()),
        LabelTest.of(NodeKind.ELEMENT).ofTypes(JsonType.STRING, JsonType.OBJECT),
        LabelTest.named(NodeKind.ELEMENT, "absent"),
        new LabelTest(
            Set.of(NodeKind.ELEMENT, NodeKind.ATTRIBUTE),
            null,
            other -> other.name().hashCode() % 2 == 0));
  }

  private boolean hasChildRows(int row) {
    return (row + 1 < rows && depths[row + 1] > depths[row]) || Bits.get(holders, row);
  }

  private void checkSelections() {
    @Nullable String[] all = check(tile.value(ANY));
    for (int row = 0; row < rows; row++) {
      assertThat(labels.get(row).kind() == NodeKind.HOLE).isEqualTo(row == tile.hole());
      assertThat(hasChildRows(row) && all[row] != null).isFalse();
    }
    for (LabelTest test : tests()) {
      long[] mask = dirtyMask(rows);
      tile.select(test, mask);
      assertMask(mask, rows, row -> test.matches(labels.get(row)));
      checkSynopsis(test);
      @Nullable String[] some = check(tile.value(test));
      for (int row = 0; row < rows; row++) {
        if (test.matches(labels.get(row)) || some[row] != null) {
          assertThat(some[row]).isEqualTo(all[row]);
        }
      }
    }
  }

  /** The stored view's answers are exact, and the others' err on the side of true. */
  private void checkSynopsis(LabelTest test) {
    int[] passing =
        IntStream.range(0, rows)
            .filter(row -> row != tile.hole() && test.matches(labels.get(row)))
            .toArray();
    boolean hasParents = Arrays.stream(passing).anyMatch(this::hasChildRows);
    boolean isExact = tile.fields() > 0 || tile.hasFoldedText();
    assertThat(!(passing.length > 0 || isExact) || tile.mayHave(test) == passing.length > 0)
        .isTrue();
    assertThat(!(hasParents || isExact) || tile.mayHaveParents(test) == hasParents).isTrue();
  }

  private void checkOnlyRoots(TileChecks view) {
    int[] roots = IntStream.range(0, rows).filter(row -> depths[row] == 0).toArray();
    assertThat(view.depths).hasSameSizeAs(roots).containsOnly(0);
    assertMask(view.holders, view.rows, row -> hasChildRows(roots[row]));
    checkSameOnRoots(tile, view, view.tile, roots);
    tile.forEachLabel(
        LabelTest.of(NodeKind.ATTRIBUTE),
        label -> {
          if (random.nextInt(16) == 0 || label.name().length() < 2) {
            view.assertSame(
                tile.attribute(label.name()), view.tile.attribute(label.name()), roots, rows);
          }
        });
    for (int lane = 0; lane < tile.fields(); lane += 1 + random.nextInt(1 + tile.fields() / 4)) {
      long[] owners = dirtyMask(rows);
      tile.field(lane).select(ANY, owners);
      assertThat(tile.field(lane).isOnRoots())
          .isEqualTo(Bits.isWithin(owners, ColumnChecks.mask(rows, row -> depths[row] == 0), rows));
      checkSameOnRoots(tile.field(lane), view, view.tile.field(lane), roots);
    }
  }

  /** Holds a tile or a lane against the same in the view of its roots. */
  private void checkSameOnRoots(Tile whole, TileChecks view, Tile narrow, int[] roots) {
    long[] real = dirtyMask(rows);
    whole.select(ANY, real);
    int[] chosen =
        IntStream.range(0, view.rows).filter(row -> Bits.get(real, roots[row])).toArray();
    long[] wholeRanks = ranksOf(whole, new int[0]);
    long[] narrowRanks = ranksOf(narrow, Arrays.stream(chosen).limit(3).toArray());
    int[] wholeCodes = new int[rows + 128];
    int[] narrowCodes = new int[view.rows + 128];
    List<Label> wholeLabels = whole.labels(wholeCodes);
    List<Label> narrowLabels = narrow.labels(narrowCodes);
    for (int row : chosen) {
      assertThat(narrowRanks[row]).isEqualTo(wholeRanks[roots[row]]);
      assertThat(narrowLabels.get(narrowCodes[row]))
          .isEqualTo(wholeLabels.get(wholeCodes[roots[row]]));
    }
    for (LabelTest test : tests()) {
      long[] passing = dirtyMask(rows);
      long[] mask = dirtyMask(view.rows);
      whole.select(test, passing);
      narrow.select(test, mask);
      assertMask(mask, view.rows, row -> Bits.get(passing, roots[row]));
    }
    view.assertSame(whole.value(ANY), narrow.value(ANY), roots, rows);
  }

  private void assertSame(
      @Nullable ValueColumn whole, @Nullable ValueColumn here, int[] places, int wholeRows) {
    @Nullable String[] values = ColumnChecks.strings(whole, wholeRows);
    assertThat(Arrays.asList(check(here)))
        .isEqualTo(Arrays.stream(places).mapToObj(row -> values[row]).toList());
  }

  /** Every unfolded row is a row here, a field in a lane on its parent's row, or whitespace. */
  private void checkFolding(TileChecks unfolded) {
    @Nullable String[] own = ColumnChecks.strings(tile.value(ANY), rows);
    @Nullable String[] values = ColumnChecks.strings(unfolded.tile.value(ANY), unfolded.rows);
    int[][] fields = new int[tile.fields()][rows];
    Arrays.stream(fields).forEach(lane -> Arrays.fill(lane, -1));
    int[] rowAtDepth = new int[unfolded.rows];
    boolean[] holds = new boolean[rows];
    boolean hasBlanks = false;
    int[] places = new int[rows];
    int row = 0;
    for (int place = 0; place < unfolded.rows; place++) {
      Label label = unfolded.labels.get(place);
      int depth = unfolded.depths[place];
      if (row < rows && ranks[row] == unfolded.ranks[place] && labels.get(row).equals(label)) {
        assertThat(depths[row]).isEqualTo(depth);
        assertThat(own[row]).isEqualTo(values[place]);
        places[row] = place;
        rowAtDepth[depth] = row++;
        continue;
      }
      int parent = rowAtDepth[depth - 1];
      holds[parent] = true;
      if (label.kind() == NodeKind.TEXT) {
        assertThat(values[place]).isBlank();
        hasBlanks = true;
      } else {
        int[] lane = fields[tile.findField(LabelTest.named(NodeKind.ELEMENT, label.name()))];
        assertThat(lane[parent]).isEqualTo(-1);
        lane[parent] = place;
      }
    }
    assertThat(row).isEqualTo(rows);
    assertThat(tile.hasFoldedText()).isEqualTo(hasBlanks);
    assertThat(tile.findField(LabelTest.named(NodeKind.ELEMENT, "absent"))).isEqualTo(-1);
    assertMask(holders, rows, holder -> holds[holder]);
    if (fields.length > 0 || hasBlanks) {
      checkJoinedText(unfolded, values, places);
    }
    for (int lane = 0; lane < fields.length; lane += 1 + random.nextInt(1 + fields.length / 4)) {
      checkLane(tile.field(lane), fields[lane], unfolded, values);
    }
  }

  /** The places are the unfolded rows of those here. */
  private void checkJoinedText(TileChecks unfolded, @Nullable String[] values, int[] places) {
    LabelTest hasText = LabelTest.of(NodeKind.ELEMENT, NodeKind.TEXT, NodeKind.TEXT_FRAGMENT);
    int[] tops = random.ints(4, 0, rows).filter(row -> row != tile.hole()).toArray();
    int[] starts = new int[rows + 128];
    int[] ends = new int[rows + 128];
    byte[] text =
        tile.joinText(
            ColumnChecks.mask(rows, row -> Arrays.stream(tops).anyMatch(top -> top == row)),
            Slice.of("[hole]").bytes(),
            starts,
            ends);
    for (int top : tops) {
      StringBuilder expected = new StringBuilder();
      int place = places[top];
      do {
        if (place == unfolded.tile.hole()) {
          expected.append("[hole]");
        } else if (values[place] != null && hasText.matches(unfolded.labels.get(place))) {
          expected.append(values[place]);
        }
      } while (++place < unfolded.rows && unfolded.depths[place] > depths[top]);
      assertThat(new Slice().set(text, starts[top], ends[top]).toString())
          .isEqualTo(expected.toString());
    }
  }

  /** The places are the unfolded rows of the fields, or -1. */
  private void checkLane(Tile lane, int[] places, TileChecks unfolded, @Nullable String[] values) {
    int[] owners = IntStream.range(0, rows).filter(row -> places[row] >= 0).toArray();
    long[] fieldRanks =
        ranksOf(lane, random.ints(3, 0, owners.length).map(i -> owners[i]).toArray());
    int[] codes = new int[rows + 128];
    List<Label> dictionary = lane.labels(codes);
    @Nullable String[] column = check(lane.value(ANY));
    for (int row = 0; row < rows; row++) {
      assertThat(column[row]).isEqualTo(places[row] < 0 ? null : values[places[row]]);
    }
    for (int row : owners) {
      assertThat(dictionary.get(codes[row])).isEqualTo(unfolded.labels.get(places[row]));
      assertThat(fieldRanks[row]).isEqualTo(unfolded.ranks[places[row]]);
    }
    assertThat(lane.isInDocumentOrder())
        .isEqualTo(
            IntStream.range(1, owners.length)
                .allMatch(i -> places[owners[i - 1]] < places[owners[i]]));
    for (LabelTest test : unfolded.tests()) {
      long[] mask = dirtyMask(rows);
      lane.select(test, mask);
      assertMask(
          mask, rows, row -> places[row] >= 0 && test.matches(unfolded.labels.get(places[row])));
      assertThat(lane.mayHave(test) || Bits.isEmpty(mask, rows)).isTrue();
    }
  }

  /** Each element of this unfolded tile is the next node of the path that its names make. */
  private void checkPaths(TilePaths paths) {
    List<List<Integer>> byPath =
        IntStream.range(0, paths.size()).<List<Integer>>mapToObj(_ -> new ArrayList<>()).toList();
    int[] pathAtDepth = new int[rows + 1];
    pathAtDepth[0] = -1;
    boolean hasOtherRows = false;
    for (int row = 0; row < rows; row++) {
      Label label = labels.get(row);
      if (label.kind() != NodeKind.ELEMENT && label.kind() != NodeKind.DOCUMENT) {
        hasOtherRows = true;
        continue;
      }
      int above = pathAtDepth[depths[row]];
      if (above >= 0 && paths.isClosed(above)) {
        pathAtDepth[depths[row] + 1] = above;
        continue;
      }
      LabelTest named = LabelTest.named(label.kind(), label.name());
      int path = paths.next(named, 0);
      while (paths.parent(path) != above) {
        path = paths.next(named, path + 1);
        assertThat(path).isPositive();
      }
      pathAtDepth[depths[row] + 1] = path;
      byPath.get(path).add(row);
    }
    assertThat(paths.hasOtherRows()).isEqualTo(hasOtherRows);
    @Nullable String[] values = ColumnChecks.strings(tile.value(ANY), rows);
    for (int path = 0; path < paths.size(); path += 1 + random.nextInt(1 + paths.size() / 6)) {
      if (paths.kind(path) != NodeKind.ATTRIBUTE) {
        checkPath(new TileChecks(paths.nodes(path), random), byPath.get(path), values);
      }
    }
  }

  private void checkPath(TileChecks view, List<Integer> places, @Nullable String[] values) {
    long[] real = dirtyMask(view.rows);
    view.tile.select(ANY, real);
    @Nullable String[] own = view.check(view.tile.value(ANY));
    assertThat(Bits.count(real, view.rows)).isEqualTo(places.size());
    int row = -1;
    for (int place : places) {
      row = Bits.next(real, row + 1, view.rows);
      assertThat(
              Arrays.asList(
                  view.labels.get(row), view.ranks[row], own[row], view.hasChildRows(row)))
          .isEqualTo(
              Arrays.asList(labels.get(place), ranks[place], values[place], hasChildRows(place)));
    }
  }

  private Extent extent() {
    long before = 0;
    long after = 0;
    for (int row = 0; row < rows; row++) {
      assertThat(ranks[row]).isEqualTo(before + after);
      int node = labels.get(row).kind().isNode() ? 1 : 0;
      before += tile.hole() < 0 || row < tile.hole() ? node : 0;
      after += tile.hole() >= 0 && row > tile.hole() ? node : 0;
    }
    return new Extent(before, after, tile.hole() < 0 ? 0 : depths[tile.hole()]);
  }

  private void checkAgainst(TileChecks expanded) {
    @Nullable String[] own = ColumnChecks.strings(tile.value(ANY), rows);
    @Nullable String[] values = ColumnChecks.strings(expanded.tile.value(ANY), expanded.rows);
    List<Integer> attributeRows = new ArrayList<>();
    int[] owners = new int[expanded.rows];
    int[] places = new int[rows];
    int place = 0;
    for (int row = 0; row < rows; row++) {
      assertThat(expanded.labels.get(place)).isEqualTo(labels.get(row));
      assertThat(expanded.ranks[place]).isEqualTo(ranks[row]);
      assertThat(expanded.depths[place]).isEqualTo(depths[row]);
      places[row] = place++;
      for (;
          place < expanded.rows && expanded.labels.get(place).kind() == NodeKind.ATTRIBUTE;
          place++) {
        attributeRows.add(place);
        owners[place] = row;
      }
      boolean textChild = labels.get(row).kind() == NodeKind.ELEMENT && own[row] != null;
      assertThat(values[textChild ? place++ : places[row]]).isEqualTo(own[row]);
    }
    assertThat(place).isEqualTo(expanded.rows);
    assertThat(tile.attribute("absent")).isNull();
    for (int round = 0; round < Math.min(4, attributeRows.size()); round++) {
      String name =
          expanded.labels.get(attributeRows.get(random.nextInt(attributeRows.size()))).name();
      @Nullable String[] byRow = new String[rows];
      @Nullable String[] byPlace = new String[expanded.rows];
      for (int attribute : attributeRows) {
        if (expanded.labels.get(attribute).name().equals(name)) {
          byRow[owners[attribute]] = values[attribute];
          byPlace[places[owners[attribute]]] = values[attribute];
        }
      }
      assertThat(Arrays.asList(check(tile.attribute(name)))).isEqualTo(Arrays.asList(byRow));
      assertThat(
              Arrays.asList(
                  ColumnChecks.check(expanded.tile.attribute(name), expanded.rows, random)))
          .isEqualTo(Arrays.asList(byPlace));
    }
  }

  private void checkProfile(Profile profile) {
    @Nullable String[] values = ColumnChecks.strings(tile.value(ANY), rows);
    boolean stored = !tile.expanded().equals(tile);
    for (int row = 0; row < rows; row++) {
      Label label = labels.get(row);
      if (label.kind() != NodeKind.HOLE) {
        LabelTest test =
            new LabelTest(Set.of(label.kind()), row % 50 == 0 ? null : label.name(), label::equals);
        String value = values[row];
        boolean otherText = value != null && !value.isBlank() && Numeral.parse(value) == null;
        assertThat(profile.mayOccur(test)).isTrue();
        assertThat(!stored || !hasChildRows(row) || profile.mayHaveChildRows(test)).isTrue();
        assertThat(!otherText || profile.mayBeNonNumeric(test)).isTrue();
      }
    }
  }
}

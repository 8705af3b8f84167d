package io.spinecut.tree;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.file.PausingOutput;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.write.TokenSink;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the sink refuses, and how large and how many its tiles are. */
class TokenSinkTest {
  @Test
  void refusesDuplicateAttributesAndWhatIsPastItsLimits() {
    byte[] bytes = new byte[TokenSink.MAX_ATTRIBUTE_BYTES];
    try (TokenSink sink = new TokenSink(OutputStream.nullOutputStream(), TileLimits.DEFAULT)) {
      for (int element = 0; element < 2; element++) {
        sink.openElement(bytes, 0, 1, JsonType.NONE);
        assertThat(sink.attribute(bytes, 0, 1, bytes, 0, 1)).isTrue();
        assertThat(sink.attribute(bytes, 0, 1, bytes, 0, 2)).isFalse();
      }
      assertThat(sink.innermostIsNamed(bytes, 0, 1)).isTrue();
      assertThat(sink.innermostIsNamed(bytes, 0, 2)).isFalse();
      assertThatThrownBy(() -> sink.attribute(bytes, 0, 2, bytes, 0, bytes.length))
          .hasMessageContaining("attributes");
      assertThatThrownBy(
              () -> sink.openElement(bytes, 0, TokenSink.MAX_NAME_BYTES + 1, JsonType.NONE))
          .hasMessageContaining("name");
    }
  }

  @Test
  void givesWayLongBeforeItHasATileToWrite() {
    byte[] name = {'a'};
    var written = new ByteArrayOutputStream();
    List<Integer> sizes = new ArrayList<>();
    var out = new PausingOutput(written, () -> sizes.add(written.size()));
    try (TokenSink sink = new TokenSink(out, TileLimits.DEFAULT)) {
      sink.openElement(name, 0, 1, JsonType.NONE);
      for (int child = 0; child < 200_000; child++) {
        sink.openElement(name, 0, 1, JsonType.NONE);
        sink.attribute(name, 0, 1, name, 0, 1);
        sink.closeNode();
      }
    }

    assertThat(sizes).filteredOn(size -> size == Long.BYTES).hasSizeGreaterThan(4);
  }

  @Test
  void keepsWhatIsExactlyAtItsLimits() {
    Documents document = new Documents().open("n".repeat(TokenSink.MAX_NAME_BYTES));
    document.attribute("v", "x".repeat(TokenSink.MAX_ATTRIBUTE_BYTES - 1)).open("wide");
    for (int i = 0; i < TokenSink.MAX_ATTRIBUTES; i++) {
      document.attribute("a" + i, i % 1000 == 0 ? "none" : Integer.toString(i));
    }
    List<Token> tokens = document.finish();
    assertThat(Ingested.of(tokens, TileLimits.DEFAULT, 4).walk().equals(tokens)).isTrue();
  }

  @Test
  void theLargestTilesFitTheirBound() {
    Documents document = new Documents().open("");
    for (int size : new int[] {19_999, 39_990, 20_001, 39_998, 39_999, 1}) {
      document.open("");
      IntStream.range(0, size).forEach(_ -> document.open("").close());
      document.close();
    }
    assertThat(tileRows(Ingested.of(document.finish(), TileLimits.ofRows(40_000))))
        .allMatch(rows -> rows <= Tile.MAX_ROWS)
        .anyMatch(rows -> rows > 50_000);
  }

  @Test
  void aListOfRecordsMakesFullTilesSideBySide() {
    Documents document = new Documents().open("list");
    for (int i = 0; i < 50_000; i++) {
      document.open("r").open("v").text("1").close().close();
    }
    Ingested ingested = Ingested.of(document.finish(), TileLimits.ofRows(1000));
    Skeleton skeleton = ingested.pieces().getFirst().skeleton();
    assertThat(IntStream.range(1, skeleton.size()).map(skeleton::parent)).containsOnly(0);
    assertThat(tileRows(ingested).subList(1, skeleton.size())).allMatch(rows -> rows > 800);
  }

  @Test
  void aSpineMakesFullTiles() {
    List<Token> tokens = Documents.spine(30_000, true, true);
    assertThat(
            tileRows(Ingested.of(tokens, TileLimits.ofRows(1000), tokens.size() / 3)).stream()
                .filter(rows -> rows < 600))
        .hasSizeLessThan(5);
  }

  @Test
  void recordsWeighLessThanRows() {
    Documents document = new Documents().open("list");
    for (int i = 0; i < 20_000; i++) {
      document.open("r");
      IntStream.range(0, 10).forEach(field -> document.open("f" + field).text("1").close());
      document.close();
    }
    List<Integer> rows = tileRows(Ingested.of(document.finish(), TileLimits.ofRows(1000)));
    assertThat(rows.subList(1, rows.size())).allMatch(count -> count > 3500 && count < 5000);
  }

  @Test
  void fieldsAroundANestedChildStayWithTheirParent() {
    // A level takes seven tokens on the way down and six on the way up: no slice ends in a field.
    List<Token> tokens = Documents.spine(30_000, true, true);
    Ingested ingested =
        Ingested.of(tokens, TileLimits.ofRows(1000), 1 + 7 * 7000, tokens.size() - 1 - 6 * 6000);
    for (Piece piece : ingested.pieces()) {
      for (int part = 0; part < piece.skeleton().size(); part++) {
        for (String name : List.of("before", "after")) {
          LabelTest field = LabelTest.named(NodeKind.ELEMENT, name);
          assertThat(part != piece.skeleton().hole() && piece.tile(part).mayHave(field)).isFalse();
        }
      }
    }
  }

  @Test
  void aChainAroundRecordsMakesNoTileTooDeep() {
    int levels = 200_000;
    Documents document = new Documents();
    IntStream.range(0, levels).forEach(_ -> document.open("s"));
    for (int i = 0; i < 10_000; i++) {
      document.open("r");
      IntStream.range(0, 10).forEach(field -> document.open("f" + field).text("1").close());
      document.close();
    }
    List<Token> tokens = document.finish();
    for (int[] cuts : new int[][] {{}, {levels + 1 + 52 * 3000}}) {
      for (Piece piece : Ingested.of(tokens, TileLimits.ofRows(40_000), cuts).pieces()) {
        for (int part = 0; part < piece.skeleton().size(); part++) {
          assertThat(piece.skeleton().extent(part).levels()).isLessThan(Tile.MAX_HEIGHT);
        }
      }
    }
  }

  @Test
  void oddFieldsAndListsStayRowsBesideTheLanes() {
    Documents document = new Documents().open("list");
    for (int i = 0; i < 100; i++) {
      document.open("r").open("id").text("1").close();
      document.open("tag").text("a").close().open("tag").text("b").close();
      document.open("p").text("some ").open("em").text("prose").close().close();
      if (i == 7) {
        document.open("id").text("repeated").close();
      }
      document.close();
    }
    Tile tile = Ingested.of(document.finish(), TileLimits.DEFAULT).pieces().getFirst().tile(0);
    LabelTest id = LabelTest.named(NodeKind.ELEMENT, "id");
    assertThat(tile.fields()).isOne();
    assertThat(count(tile.field(tile.findField(id)), id)).isEqualTo(100);
    assertThat(count(tile, id)).isOne();
    assertThat(count(tile, LabelTest.named(NodeKind.ELEMENT, "tag"))).isEqualTo(200);
    assertThat(count(tile, LabelTest.named(NodeKind.ELEMENT, "em"))).isEqualTo(100);
  }

  @Test
  void theSynopsisAnswersWithoutASectionAndARareNameCostsOnePage() {
    Documents document = new Documents().open("list");
    for (int i = 0; i < 3000; i++) {
      document.open("r").open("key" + i).open("n").text("" + i).close().close().close();
    }
    Tile tile = Ingested.of(document.finish(), TileLimits.DEFAULT).pieces().getFirst().tile(0);
    LabelTest field = LabelTest.named(NodeKind.ELEMENT, "n");
    assertThat(tile.mayHaveParents(LabelTest.named(NodeKind.ELEMENT, "r"))).isTrue();
    assertThat(tile.mayHave(field)).isFalse();
    assertThat(requireNonNull(tile.field(tile.findField(field)).value(field)).maximum())
        .isEqualByComparingTo("2999");
    assertThat(requireNonNull(tile.unfolded().value(field)).minimum()).isZero();
    assertThat(tile.expanded().mayHave(LabelTest.of(NodeKind.TEXT))).isTrue();
    assertThat(tile.bytesRead()).isZero();
    assertThat(tile.mayHave(LabelTest.named(NodeKind.ELEMENT, "key2999"))).isTrue();
    assertThat(tile.bytesRead()).isBetween(1L, 2500L);
  }

  @Test
  void smallIntegersUnderEightNamesTakeSixteenBitsARow() {
    Random random = new Random(1);
    Documents document = new Documents();
    for (int i = 0; i < 200_000; i++) {
      document
          .open("abcdefgh".substring(i % 8, i % 8 + 1))
          .attribute("w", Integer.toString(random.nextInt(-1000, 1001)));
    }
    assertThat(
            8.0
                * Ingested.of(document.finish(), TileLimits.DEFAULT).manifest().storedBytes()
                / 200_000)
        .isBetween(16.0, 16.5);
  }

  @Test
  void distinctNamesCostLittleMoreThanTheirBytes() {
    Documents document = new Documents().open("r");
    for (int i = 100_000; i < 300_000; i++) {
      document.open("id" + i).attribute("k" + i, "1").text("2").close();
    }
    Manifest manifest = Ingested.of(document.finish(), TileLimits.DEFAULT).manifest();
    assertThat(manifest.storedBytes())
        .isLessThan(200_000L * "<id100000 k100000='1'>2</id100000>".length());
    assertThat(manifest.toBytes()).hasSizeLessThan(50_000);
  }

  @Test
  void aLongTextIsOneNodeOfWholeCharacters() {
    List<Token> tokens = new Documents().open("a").text("€𝄞é.".repeat(1_200_000)).finish();
    Ingested ingested = Ingested.of(tokens, TileLimits.DEFAULT);
    assertThat(ingested.manifest().nodes()).isEqualTo(3);
    assertThat(tileRows(ingested)).hasSizeGreaterThan(3);
    assertThat(ingested.walk().equals(tokens)).isTrue();
  }

  @Test
  void aLongTextWithoutContentIsNoNode() {
    List<Token> tokens = new Documents().open("a").open(Token.TEXT).finish();
    for (int cut = 0; cut < tokens.size(); cut++) {
      assertThat(Ingested.of(tokens, TileLimits.DEFAULT, cut).walk())
          .isEqualTo(new Documents().open("a").finish());
    }
  }

  private static int count(Tile tile, LabelTest test) {
    long[] mask = new long[Bits.words(tile.rows() + 128)];
    tile.select(test, mask);
    return Bits.count(mask, tile.rows());
  }

  private static List<Integer> tileRows(Ingested ingested) {
    List<Integer> rows = new ArrayList<>();
    for (Piece piece : ingested.pieces()) {
      IntStream.range(0, piece.skeleton().size())
          .filter(part -> part != piece.skeleton().hole())
          .forEach(part -> rows.add(piece.tile(part).unfolded().rows()));
    }
    return rows;
  }
}

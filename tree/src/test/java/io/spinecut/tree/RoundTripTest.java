package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What goes in comes out, and every tile keeps its contract, however the document is cut. */
class RoundTripTest {
  /** Multiplies the number of random documents. */
  private static final int ROUNDS = Integer.getInteger("spinecut.rounds", 1);

  @Test
  void everyPairOfCutsOfSmallDocuments() {
    for (int seed = 0; seed < 8 * ROUNDS; seed++) {
      List<Token> tokens = Documents.random(new Random(seed), 10);
      List<Token> expected = Token.joined(tokens);
      for (int first = 0; first <= tokens.size(); first++) {
        for (int second = first; second <= tokens.size(); second++) {
          TileLimits limits = TileLimits.ofRows(1 << ((first + second) % 6));
          assertThat(Ingested.of(tokens, limits, first, second).walk())
              .as("seed %d, cuts %d and %d", seed, first, second)
              .isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void everyTileSizeAndChunkSize() {
    for (int seed = 0; seed < 2 * ROUNDS; seed++) {
      Random random = new Random(100 + seed);
      List<Token> tokens = Documents.random(random, 40);
      for (int rows = 1; rows <= 16; rows++) {
        for (int step : new int[] {1, 2, 3, 5, 8, 13, 21, 1000}) {
          int[] cuts =
              IntStream.iterate(step, cut -> cut < tokens.size(), cut -> cut + step).toArray();
          check(tokens, Ingested.of(tokens, new TileLimits(rows, 4 + rows), cuts), random);
        }
      }
    }
  }

  /** The first element lacks attributes that later ones have between its own. */
  @Test
  void optionalAttributesInOneOrderTakeNoRoomForIt() {
    assertThat(storedBytesAfter("af")).isLessThanOrEqualTo(storedBytesAfter("abcdef"));
    assertThat(storedBytesAfter("fa")).isGreaterThan(storedBytesAfter("abcdef") + 500);
  }

  /** An element with some attributes, and then many that have a to f at random, in that order. */
  private static int storedBytesAfter(String first) {
    Random random = new Random(1);
    Label record = Token.element("record");
    List<Token> tokens = new ArrayList<>(List.of(Token.open(Token.DOCUMENT), Token.open(record)));
    for (int element = 0; element < 2_000; element++) {
      tokens.add(Token.open(record));
      for (String name : (element == 0 ? first : "abcdef").split("")) {
        if (element == 0 || random.nextBoolean()) {
          tokens.add(Token.attribute(name, "1"));
        }
      }
      tokens.add(Token.close(record));
    }
    tokens.addAll(List.of(Token.close(record), Token.close(Token.DOCUMENT)));
    Ingested ingested = Ingested.of(tokens, TileLimits.DEFAULT);
    check(tokens, ingested, random);
    return ingested.files().getFirst().length;
  }

  @ParameterizedTest
  @CsvSource({"300, 12, 60", "2000, 400, 30", "12000, 40000, 12"})
  void randomDocuments(int steps, int mostRows, int documents) {
    for (int seed = 0; seed < documents * ROUNDS; seed++) {
      Random random = new Random(31L * steps + 7919L * seed);
      List<Token> tokens = Documents.random(random, steps);
      TileLimits limits =
          new TileLimits(1 + random.nextInt(mostRows), random.nextInt(4) == 0 ? 6 : 1000);
      check(
          tokens,
          Ingested.of(tokens, limits, random.ints(random.nextInt(6), 0, tokens.size()).toArray()),
          random);
    }
  }

  @ParameterizedTest
  @CsvSource({"200, 12, 60", "2000, 400, 30", "8000, 40000, 12"})
  void randomRecords(int steps, int mostRows, int documents) {
    for (int seed = 0; seed < documents * ROUNDS; seed++) {
      Random random = new Random(37L * steps + 7919L * seed);
      List<Token> tokens = Documents.records(random, steps);
      TileLimits limits =
          new TileLimits(1 + random.nextInt(mostRows), random.nextInt(8) == 0 ? 20 : 1000);
      int[] cuts = random.ints(random.nextInt(4), 0, tokens.size()).toArray();
      check(tokens, Ingested.of(tokens, limits, cuts), random);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void chainsCombsAndCaterpillars(boolean before, boolean after) {
    Random random = new Random(5);
    List<Token> tokens = Documents.spine(1500, before, after);
    for (int chunks : new int[] {1, 2, 9}) {
      int[] cuts = IntStream.range(1, chunks).map(i -> i * tokens.size() / chunks).toArray();
      check(tokens, Ingested.of(tokens, TileLimits.ofRows(100), cuts), random);
    }
    List<Token> deep = Documents.spine(120_000, before, after);
    assertThat(
            Ingested.of(deep, TileLimits.DEFAULT, deep.size() / 7, deep.size() / 10 * 9)
                .walk()
                .equals(deep))
        .isTrue();
  }

  @Test
  void aDeepChainOfDistinctNamesOutlivesThePruningOfLabels() {
    Documents document = new Documents();
    for (int level = 0; level < 150_000; level++) {
      document.open("name-" + level).attribute("key-" + level, "v");
    }
    for (int level = 0; level < 150_000; level++) {
      document.open("leaf-" + level).text("1").close().close();
    }
    List<Token> tokens = document.finish();
    for (int[] cuts : new int[][] {{}, {300_001}, {1000, 500_000}}) {
      Ingested ingested = Ingested.of(tokens, TileLimits.ofRows(5000), cuts);
      assertThat(ingested.firstMismatch()).isEmpty();
      assertThat(ingested.walk().equals(tokens)).isTrue();
    }
  }

  private static void check(List<Token> tokens, Ingested ingested, Random random) {
    assertThat(ingested.walk()).isEqualTo(Token.joined(tokens));
    long elements = 0;
    long nodes = 0;
    long depth = 0;
    long deepest = 0;
    for (Token token : tokens) {
      boolean opens = token.type() == Token.Type.OPEN;
      nodes += opens || token.type() == Token.Type.ATTRIBUTE ? 1 : 0;
      if (token.label().kind() == NodeKind.ELEMENT) {
        elements += opens ? 1 : 0;
        depth += opens ? 1 : -1;
        deepest = Math.max(deepest, depth);
      }
    }
    Manifest manifest = ingested.manifest();
    Description description = manifest.description();
    assertThat(manifest.nodes()).isEqualTo(nodes);
    assertThat(manifest.elements()).isEqualTo(elements);
    assertThat(manifest.depth()).isEqualTo(deepest);
    assertThat(description.depths().stream().mapToLong(Description.DepthBand::elements).sum())
        .isEqualTo(elements);
    assertThat(
            description.names().stream().mapToLong(Description.Name::count).sum()
                + description.unlisted())
        .isEqualTo(nodes);
    assertThat(manifest.skeleton().size()).isLessThanOrEqualTo(3 * manifest.chunkCount());
    TileChecks.checkAll(ingested, random);
  }
}

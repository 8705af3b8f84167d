package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.spine.Mismatch;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.TokenSink;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The planner, and the checks that sealing makes. */
class PairingTest {
  private static final TileLimits SMALL = TileLimits.ofRows(8);
  private static final byte[] NO_NAME = {};

  @Test
  void theFirstWrongEndTagIsFoundHoweverTheClosesAreCut() {
    List<Token> tokens = new ArrayList<>(Documents.spine(30, true, true));
    int[] spineCloses =
        IntStream.range(0, tokens.size())
            .filter(i ->
                tokens.get(i).type() == Token.Type.CLOSE
                    && tokens.get(i).label().name().startsWith("s"))
            .toArray();
    int first = spineCloses[7];
    Label open = tokens.get(first).label();
    tokens.set(first, Token.close(Token.element("wrong")));
    tokens.set(spineCloses[20], Token.close(Token.element("later")));
    for (int cut = 0; cut <= tokens.size(); cut++) {
      Mismatch found =
          Ingested.of(tokens, SMALL, cut, spineCloses[0]).firstMismatch().orElseThrow();
      int chunk = cut <= first ? 2 : 1;
      assertThat(found)
          .isEqualTo(new Mismatch(open, Token.element("wrong"), chunk, first, first / 10, false));
    }
  }

  @Test
  void aPrefixIsPairedAndCheckedButMakesNoManifest() {
    List<Token> tokens =
        new ArrayList<>(new Documents().open("a").open("b").open("c").finish().subList(0, 4));
    tokens.add(Token.close(Token.element("b")));
    Ingested ingested = Ingested.of(tokens, SMALL, 4);
    assertThat(ingested.plan().unclosed()).isEqualTo(3);
    assertThat(ingested.firstMismatch().orElseThrow().open().name()).isEqualTo("c");
    assertThatThrownBy(ingested::manifest).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void anExtraCloseMeetsTheDocumentNode() {
    List<Token> tokens = new ArrayList<>(new Documents().open("a").finish());
    tokens.add(3, Token.close(Token.element("a")));
    Ingested ingested = Ingested.of(tokens, SMALL, 3);
    assertThat(ingested.plan().extraCloses()).isEqualTo(1);
    assertThat(ingested.firstMismatch().orElseThrow().open()).isEqualTo(Token.DOCUMENT);
  }

  @Test
  void jsonContainersAreCheckedByTypeWhereverTheirOpensMove() {
    Consumer<TokenSink> opens =
        sink -> {
          sink.openElement(Ingested.utf8("json"), 0, 4, JsonType.OBJECT);
          sink.openElement(Ingested.utf8("key"), 0, 3, JsonType.ARRAY);
        };
    assertThat(
            Ingested.ofSlices(
                    List.of(
                        opens,
                        requires(JsonType.ARRAY, 10),
                        closes(JsonType.ARRAY, 20),
                        requires(JsonType.OBJECT, 30),
                        closes(JsonType.OBJECT, 40)),
                    SMALL)
                .firstMismatch())
        .isEmpty();
    assertThat(
            Ingested.ofSlices(List.of(opens, closes(JsonType.OBJECT, 20)), SMALL)
                .firstMismatch()
                .orElseThrow()
                .offset())
        .isEqualTo(20);
    Mismatch member =
        Ingested.ofSlices(
                List.of(
                    opens,
                    requires(JsonType.ARRAY, 10),
                    requires(JsonType.OBJECT, 20),
                    requires(JsonType.OBJECT, 30),
                    closes(JsonType.OBJECT, 40)),
                SMALL)
            .firstMismatch()
            .orElseThrow();
    assertThat(member)
        .isEqualTo(
            new Mismatch(
                new Label(NodeKind.ELEMENT, "key", JsonType.ARRAY),
                new Label(NodeKind.ELEMENT, "", JsonType.OBJECT),
                2,
                20,
                1,
                true));
  }

  @Test
  void theLighterRunMoves() {
    assertThat(moved(Documents.spine(4000, true, false)))
        .isNotEmpty()
        .noneMatch(run -> run.opens() && run.levels() > 1);
    Documents heavyAfter = new Documents();
    IntStream.range(0, 100).forEach(_ -> heavyAfter.open("a"));
    IntStream.range(0, 100)
        .forEach(_ -> heavyAfter.open("b").text("x".repeat(500)).close().close());
    assertThat(Ingested.of(heavyAfter.finish(), SMALL, 101).plan().chunk(1).incoming())
        .containsExactly(new Run(0, 1, true, 0, 101));
  }

  @Test
  void bothEndsOfEveryMoveAgreeAndPairsAreFew() {
    Random random = new Random(3);
    List<Token> tokens = Documents.random(random, 5000);
    SpinePlan plan = Ingested.of(tokens, SMALL, random.ints(60, 0, tokens.size()).toArray()).plan();
    List<Run> incoming = new ArrayList<>();
    List<Run> outgoing = new ArrayList<>();
    for (int chunk = 0; chunk < plan.chunkCount(); chunk++) {
      incoming.addAll(plan.chunk(chunk).incoming());
      outgoing.addAll(plan.chunk(chunk).outgoing());
    }
    assertThat(outgoing)
        .containsExactlyInAnyOrderElementsOf(incoming)
        .hasSizeBetween(1, 2 * plan.chunkCount() - 3);
    assertThat(outgoing.stream().map(run -> List.of(run.source(), run.target())))
        .doesNotHaveDuplicates();
  }

  @Test
  void aDraftReportStaysSmallAtAnyDepth() {
    try (TokenSink sink = new TokenSink(OutputStream.nullOutputStream(), TileLimits.DEFAULT)) {
      for (int level = 0; level < 5_000_000; level++) {
        sink.openElement(NO_NAME, 0, 0, JsonType.ARRAY);
      }
      DraftReport report = sink.finish();
      assertThat(report.opens()).isEqualTo(5_000_000);
      assertThat(report.toBytes()).hasSizeLessThan(300);
    }
  }

  @Test
  void everyStepGivesTheSameBytesEachTime() {
    List<Token> tokens = Documents.random(new Random(11), 3000);
    Ingested first = Ingested.of(tokens, SMALL, 500, 2000);
    Ingested second = Ingested.of(tokens, SMALL, 500, 2000);
    assertThat(second.drafts()).containsExactlyElementsOf(first.drafts());
    assertThat(second.files()).containsExactlyElementsOf(first.files());
    assertThat(second.manifest().toBytes()).isEqualTo(first.manifest().toBytes());
  }

  private static List<Run> moved(List<Token> tokens) {
    SpinePlan plan =
        Ingested.of(tokens, TileLimits.ofRows(100), tokens.size() / 3, tokens.size() - 4000).plan();
    return IntStream.range(0, 3)
        .boxed()
        .flatMap(chunk -> plan.chunk(chunk).outgoing().stream())
        .toList();
  }

  private static Consumer<TokenSink> requires(JsonType type, long offset) {
    return sink -> sink.requireOuter(type, offset, 1);
  }

  private static Consumer<TokenSink> closes(JsonType type, long offset) {
    return sink -> sink.closeOuter(NodeKind.ELEMENT, type, NO_NAME, 0, 0, offset, 1);
  }
}

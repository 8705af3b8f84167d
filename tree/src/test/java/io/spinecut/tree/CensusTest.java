package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.census.Census;
import io.spinecut.tree.spine.Manifest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CensusTest {
  private static final LabelTest SCORE = LabelTest.named(NodeKind.ELEMENT, "score");

  @Test
  void aValueThatAnAppendCompletesIsInTheRange() {
    Census census = new Census();
    Label score = new Label(NodeKind.ELEMENT, "score", JsonType.NONE);
    census.tally(score, false).include(BigDecimal.ONE);
    census.recountValue(score, "70", 1);
    assertThat(census.describe(List.of()).names().getFirst().maximum()).isEqualTo("70");
  }

  @Test
  void theProfileAndTheDescriptionAreExactAtEveryCut() {
    List<Token> tokens =
        new Documents()
            .open("post")
            .attribute("lang", "en")
            .open("score")
            .text("-2.50")
            .close()
            .open("score")
            .text(" ")
            .close()
            .open("score")
            .close()
            .open("score")
            .text("1e2")
            .finish();
    for (int cut = 0; cut <= tokens.size(); cut++) {
      Manifest manifest = Ingested.of(tokens, TileLimits.DEFAULT, cut).manifest();
      Profile profile = manifest.profile();
      assertThat(profile.mayOccur(SCORE)).isTrue();
      assertThat(profile.mayOccur(LabelTest.named(NodeKind.ATTRIBUTE, "score"))).isFalse();
      assertThat(profile.mayOccur(LabelTest.of(NodeKind.COMMENT))).isFalse();
      assertThat(profile.mayHaveChildRows(SCORE)).isFalse();
      assertThat(profile.mayBeNonNumeric(SCORE)).isFalse();
      assertThat(profile.mayBeNonNumeric(LabelTest.named(NodeKind.ATTRIBUTE, "lang"))).isTrue();
      assertThat(manifest.description().names().getFirst())
          .isEqualTo(
              new Description.Name(
                  NodeKind.ELEMENT,
                  "score",
                  Set.of(JsonType.NONE),
                  true,
                  4,
                  3,
                  2,
                  new BigDecimal("-2.5"),
                  new BigDecimal("100")));
      assertThat(manifest.description().depths())
          .containsExactly(new Description.DepthBand(1, 1, 1), new Description.DepthBand(2, 2, 4));
    }
  }

  @Test
  void depthsAreCountedInDoublingBands() {
    List<Description.DepthBand> bands =
        Ingested.of(Documents.spine(100, false, false), TileLimits.ofRows(7), 90)
            .manifest()
            .description()
            .depths();
    assertThat(bands)
        .hasSize(18)
        .endsWith(
            new Description.DepthBand(16, 31, 16),
            new Description.DepthBand(32, 63, 32),
            new Description.DepthBand(64, 100, 37));
  }

  @Test
  void aCommonNameStaysExactAmongTooManyOthers() {
    Documents document = new Documents().open("map");
    for (int i = 0; i < 6000; i++) {
      document.open("id" + i).open("score").text("1").close().close();
    }
    Manifest manifest = Ingested.of(document.finish(), TileLimits.DEFAULT, 2 + 7 * 3000).manifest();
    assertThat(manifest.description().unlisted()).isPositive();
    assertThat(manifest.profile().mayOccur(LabelTest.named(NodeKind.ELEMENT, "id5999"))).isTrue();
    assertThat(manifest.profile().mayHaveChildRows(SCORE)).isFalse();
  }

  @Test
  void aFieldThatComesAfterTooManyKeysIsListedInFull() {
    Profile profile = withLateScores(false);
    assertThat(profile.mayOccur(SCORE)).isTrue();
    assertThat(profile.mayBeNonNumeric(SCORE)).isFalse();
  }

  @Test
  void aLateFieldIsNotTrustedIfItsNameWasLeftUnlistedBefore() {
    assertThat(withLateScores(true).mayHaveChildRows(SCORE)).isTrue();
  }

  /** Each of two chunks has its one score after thousands of other names. */
  private static Profile withLateScores(boolean alsoAsParent) {
    Documents document = new Documents().open("map");
    for (int chunk = 0; chunk < 2; chunk++) {
      for (int i = 0; i < 3000; i++) {
        document.open(alsoAsParent && i == 2000 ? "score" : "id" + i).open("a").close().close();
        if (i == 2500) {
          document.open("record").open("score").text("1").close().close();
        }
      }
    }
    List<Token> tokens = document.finish();
    return Ingested.of(tokens, TileLimits.ofRows(100), tokens.size() / 2).manifest().profile();
  }

  @Test
  void aNameThatOneChunkLeftUnlistedIsNotTrusted() {
    Documents document = new Documents().open("map").open("score").text("1").close();
    for (int i = 0; i < 2000; i++) {
      document.open("id" + i).close();
    }
    List<Token> tokens = document.open("score").text("high").close().finish();
    Manifest manifest = Ingested.of(tokens, TileLimits.DEFAULT, 7).manifest();
    assertThat(manifest.profile().mayBeNonNumeric(SCORE)).isTrue();
  }
}

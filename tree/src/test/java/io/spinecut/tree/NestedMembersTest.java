package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cut and a census keep of the objects that every record has. */
class NestedMembersTest {
  @Test
  void smallTreesBesideANestedChildStayWithTheirParent() {
    Documents document = new Documents();
    for (int level = 0; level < 5_000; level++) {
      document.open("version").open("before").open("a").close().open("a").close().close();
    }
    for (int level = 0; level < 5_000; level++) {
      document.open("after").open("a").close().open("a").close().close().close();
    }
    Ingested ingested = Ingested.of(document.finish(), TileLimits.ofRows(1000));

    int tiles = 0;
    for (Piece piece : ingested.pieces()) {
      tiles += piece.skeleton().size();
      assertThat(piece.rim().roots().listed())
          .extracting(Label::name)
          .doesNotContain("before", "after");
    }
    assertThat(tiles).isGreaterThan(20);
  }

  @Test
  void smallRecordsBeforeALargeOneLeaveNoHoleInTheirList() {
    Documents document = new Documents().open("r");
    for (int record = 0; record < 1_000; record++) {
      document.open("record");
      for (int item = 0; item < (record == 2 ? 150 : 3); item++) {
        document.open("item").open("v").close().close();
      }
      document.close();
    }
    List<Token> tokens = document.finish();
    Ingested ingested = Ingested.of(tokens, TileLimits.ofRows(1000), 2, tokens.size() - 2);

    Piece records = ingested.pieces().getLast();
    assertThat(records.skeleton().size()).isGreaterThan(2);
    for (int part = 0; part < records.skeleton().size(); part++) {
      assertThat(records.tile(part).hole()).isNegative();
    }
  }

  @Test
  void rareKeysDoNotCrowdACommonNameOutOfTheCensus() {
    Documents document = new Documents().open("r");
    for (int record = 0; record < 6; record++) {
      document.open("record");
      for (int key = 0; key < 1_500; key++) {
        document.open("k" + (1_500 * record + key)).open("v").close().close();
      }
      for (int member = 0; member < 60; member++) {
        document.open("member" + member).open("v").close().close();
      }
      document.close();
    }
    Ingested ingested = Ingested.of(document.finish(), TileLimits.DEFAULT);

    assertThat(ingested.manifest().description().names())
        .filteredOn(name -> name.name().startsWith("member"))
        .hasSize(60)
        .allMatch(name -> name.complete() && name.count() == 6);
  }
}

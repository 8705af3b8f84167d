package io.spinecut.cluster.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
  @ParameterizedTest
  @ValueSource(strings = {"00", "c3", "c4", "c5", "d5", "e5"})
  void aRandomIdIsOriginalHoweverItEnds(String end) {
    String id = "7".repeat(30) + end;

    assertThat(Lineage.of(id)).isEqualTo(Lineage.ORIGINAL);
    assertThat(Conventions.sources(id)).isEmpty();
    assertThat(Lineage.of(Conventions.converted(id, 3))).isEqualTo(Lineage.FORMERLY_CONVERTED);
    assertThat(Lineage.of(Conventions.converted(id))).isEqualTo(Lineage.CONVERTED);
    assertThat(Conventions.compactions(id)).map(Lineage::of).containsOnly(Lineage.COMPACTED);
    assertThat(Conventions.rewrites(id))
        .map(Lineage::of)
        .containsExactly(Lineage.PURGED_IN_PART, Lineage.PURGED);
  }
}

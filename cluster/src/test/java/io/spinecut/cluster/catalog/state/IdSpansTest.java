package io.spinecut.cluster.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.IdSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdSpansTest {
  private static final long NOW = 1_000_000;

  @Test
  void noTimeIsDroppedOrMovedToALaterEpoch() {
    Random random = new Random(1);
    List<IdSpan> taken = new ArrayList<>();
    List<IdSpan> spans = List.of();
    for (int id = 0; id < 1_000; id++) {
      taken.add(IdSpans.of(random.nextInt(1 + id / 300), random.nextLong(1, 2 * NOW)));
      spans = IdSpans.union(spans, List.of(taken.getLast()), NOW);
      assertThat(spans).hasSizeLessThanOrEqualTo(16);
    }
    for (IdSpan id : taken) {
      assertThat(IdSpans.covers(IdSpans.before(id.getEpoch() + 1, spans), id)).isTrue();
    }
  }

  @Test
  void idsFromFarAheadLeaveThePresentFree() {
    List<IdSpan> spans = List.of();
    for (int id = 0; id < 100; id++) {
      List<IdSpan> taken = List.of(IdSpans.of(0, NOW - id * 5_000L), IdSpans.of(0, 2 * NOW + id));
      spans = IdSpans.union(spans, taken, NOW);
    }
    assertThat(IdSpans.covers(spans, IdSpans.of(0, NOW + 1))).isFalse();
  }
}

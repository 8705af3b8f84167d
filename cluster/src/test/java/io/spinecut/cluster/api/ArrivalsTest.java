package io.spinecut.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.CatalogView.Position;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private long nanos;
  private long revision = 1;
  private final Arrivals arrivals = new Arrivals(() -> new Position(0, revision), () -> nanos);

  @Test
  void aRequestThatIsReadAfterAPauseMayHaveComeWhenItBegan() {
    run(Duration.ofSeconds(1));
    assertThat(arrivals.isRecent(arrivals.before(nanos))).isTrue();
    nanos += Duration.ofHours(1).toNanos();
    revision = 2;
    for (int ticks = 0; ticks < 5; ticks++) {
      assertThat(arrivals.before(nanos).position().revision()).isEqualTo(1);
      assertThat(arrivals.isRecent(arrivals.before(nanos))).isFalse();
      run(Arrivals.TICK);
    }
    run(Duration.ofSeconds(2));
    assertThat(arrivals.before(nanos).position().revision()).isEqualTo(2);
    assertThat(arrivals.isRecent(arrivals.before(nanos))).isTrue();
  }

  @Test
  void aRequestThatHasWaitedKeepsThePositionOfItsArrival() {
    run(Duration.ofSeconds(1));
    long read = nanos;
    revision = 2;
    run(Duration.ofSeconds(9));
    assertThat(arrivals.before(read).position().revision()).isEqualTo(1);
    assertThat(arrivals.isRecent(arrivals.before(read))).isFalse();
  }

  @Test
  void aWriteIsLateAfterAShortStallToo() {
    run(Duration.ofSeconds(1));
    assertThat(arrivals.mayBeLate(nanos)).isFalse();
    nanos += Duration.ofMillis(700).toNanos();
    for (int ticks = 0; ticks < 3; ticks++) {
      assertThat(arrivals.mayBeLate(nanos)).isTrue();
      run(Arrivals.TICK);
    }
    run(Duration.ofSeconds(2));
    assertThat(arrivals.mayBeLate(nanos)).isFalse();
  }

  private void run(Duration time) {
    for (long ticks = time.dividedBy(Arrivals.TICK); ticks > 0; ticks--) {
      nanos += Arrivals.TICK.toNanos();
      arrivals.tick();
    }
  }
}

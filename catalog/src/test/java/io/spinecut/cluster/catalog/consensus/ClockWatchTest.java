package io.spinecut.cluster.catalog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockWatchTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long NOON = 1_000 * HOUR;

  private OptionalLong uptime = OptionalLong.of(0);
  private final ClockWatch watch = new ClockWatch(() -> uptime);

  @Test
  void timeThatHasPassedIsNoJump() {
    watch.beginAt(5);
    watch.noteEntry(5, NOON);
    uptime = OptionalLong.of(2 * HOUR);
    assertThat(watch.jumpTo(NOON + 2 * HOUR)).isZero();
    assertThat(watch.jumpTo(NOON + 3 * HOUR)).isEqualTo(HOUR);
    assertThat(watch.jumpTo(NOON - HOUR)).isZero();
  }

  @Test
  void aJumpEndsOnceItIsInTheLog() {
    watch.beginAt(5);
    watch.noteEntry(5, NOON);
    watch.noteEntry(6, NOON + HOUR);
    assertThat(watch.jumpTo(NOON + HOUR + 5)).isZero();
  }

  @Test
  void anEntryFromBeforeTheStartShowsNothing() {
    watch.noteEntry(3, NOON);
    watch.beginAt(5);
    watch.noteEntry(4, NOON + 5_000);
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
  }

  @Test
  void norDoesAMachineWithoutAnUptime() {
    watch.beginAt(5);
    watch.noteEntry(5, NOON);
    uptime = OptionalLong.empty();
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
    watch.noteEntry(6, NOON + 5_000);
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
  }
}

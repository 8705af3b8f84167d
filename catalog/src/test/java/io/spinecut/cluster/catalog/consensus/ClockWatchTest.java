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

  /** Entries come as they are stamped for ten seconds, until this wall time. */
  private void runUntil(long wallMillis) {
    for (long wall = wallMillis - 10_000; wall <= wallMillis; wall += 2_000) {
      pass(2_000);
      watch.noteEntry(wall);
    }
  }

  private void pass(long millis) {
    uptime = OptionalLong.of(uptime.orElseThrow() + millis);
  }

  @Test
  void timeThatHasPassedIsNoJump() {
    runUntil(NOON);
    pass(2 * HOUR);
    assertThat(watch.jumpTo(NOON + 2 * HOUR)).isZero();
    assertThat(watch.jumpTo(NOON + 3 * HOUR)).isEqualTo(HOUR);
    assertThat(watch.jumpTo(NOON - HOUR)).isZero();
  }

  @Test
  void norIsItIfTheLastEntriesCommitOnlyAfterTheOutage() {
    runUntil(NOON);
    pass(HOUR);
    watch.noteEntry(NOON + 2_000);
    watch.noteEntry(NOON + 6_000);
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
    assertThat(watch.jumpTo(NOON + 2 * HOUR)).isEqualTo(HOUR);
  }

  @Test
  void aJumpEndsOnceItIsInTheLog() {
    runUntil(NOON);
    watch.noteEntry(NOON + HOUR);
    pass(HOUR);
    assertThat(watch.jumpTo(NOON + 2 * HOUR)).isZero();
  }

  @Test
  void aClockThatWentBackIsTheNewMeasure() {
    runUntil(NOON);
    runUntil(NOON - HOUR);
    assertThat(watch.jumpTo(NOON)).isEqualTo(HOUR);
  }

  @Test
  void oldEntriesThatComeAllAtOnceShowNothing() {
    for (long wall = NOON - HOUR; wall <= NOON; wall += 2_000) {
      pass(20);
      watch.noteEntry(wall);
    }
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
  }

  @Test
  void norDoesAMachineWithoutAnUptime() {
    runUntil(NOON);
    uptime = OptionalLong.empty();
    watch.noteEntry(NOON + 5_000);
    assertThat(watch.jumpTo(NOON + HOUR)).isZero();
  }
}

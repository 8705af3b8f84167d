package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class HoldupTest {
  private static final int MINUTE = 60_000;

  /** Of the milliseconds of a minute, how many were busy and yet open to background work. */
  private static int letThrough(IntPredicate isBusy) {
    return letThrough(new Holdup(0), isBusy);
  }

  private static Holdup owedHalf() {
    Holdup holdup = new Holdup(0);
    holdup.setOwedHalf(true, 0);
    return holdup;
  }

  private static int letThrough(Holdup holdup, IntPredicate isBusy) {
    int through = 0;
    boolean wasBusy = false;
    for (int time = 0; time < MINUTE; time++) {
      boolean busy = isBusy.test(time);
      if (busy != wasBusy) {
        holdup.setBusy(busy, time * MILLIS);
      }
      wasBusy = busy;
      boolean open = holdup.nanosLeft(time * MILLIS) == 0;
      through += open && busy ? 1 : 0;
    }
    return through;
  }

  @Test
  void spellsOfQueriesHaveTheWorkerToThemselves() {
    assertThat(letThrough(time -> time % 2_500 < 1_900)).isZero();
  }

  @Test
  void aBriefSpellLingersBriefly() {
    Holdup holdup = new Holdup(0);
    holdup.setBusy(true, 100 * MILLIS);
    holdup.setBusy(false, 103 * MILLIS);
    assertThat(holdup.nanosLeft(104 * MILLIS)).isEqualTo(5 * MILLIS);
    assertThat(holdup.nanosLeft(109 * MILLIS)).isZero();
  }

  @Test
  void aLoadThatNeverLetsUpLeavesATenth() {
    assertThat(letThrough(_ -> true)).isBetween(MINUTE / 12, MINUTE / 10);
  }

  @Test
  void workThatIsOwedHalfStillWaitsOutQueriesThatLeaveItThat() {
    Holdup holdup = owedHalf();
    assertThat(letThrough(holdup, time -> time % 7_000 < 3_000)).isZero();
    assertThat(holdup.isStarved(MINUTE * MILLIS)).isFalse();
  }

  @Test
  void workThatIsOwedHalfTakesItFromALoadThatNeverLetsUp() {
    Holdup holdup = owedHalf();
    assertThat(letThrough(holdup, _ -> true)).isBetween(MINUTE * 9 / 20, MINUTE / 2);
    assertThat(holdup.isStarved(MINUTE * MILLIS)).isTrue();
  }

  @Test
  void briefGapsDoNotCountAsRelief() {
    assertThat(letThrough(time -> time % 700 != 0)).isGreaterThan(MINUTE / 13);
  }
}

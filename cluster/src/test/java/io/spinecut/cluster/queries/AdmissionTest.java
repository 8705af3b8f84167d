package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.queries.Admission.Ticket;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionTest {
  private static final long SECOND = 1_000_000_000;
  private static final QueryCosts.Kind COSTLY = new QueryCosts.Kind("large", 1);

  private long nanos;
  private Admission admission = new Admission(4, 5, 1_000, () -> nanos);

  private List<Ticket> enter(String user, int count) {
    return Stream.generate(() -> admission.enter(user, 0)).limit(count).toList();
  }

  @Test
  void oneUsersBatchLeavesRoomForOthers() {
    assertThat(enter("batch", 8)).filteredOn(ticket -> ticket.turn.isDone()).hasSize(3);
    assertThat(admission.enter("ada", 0).turn).isCompleted();
  }

  @Test
  void aFreePlaceGoesToTheUserWithFewestRunning() {
    List<Ticket> batch = enter("batch", 6);
    admission.enter("ada", 0);
    Ticket bob = admission.enter("bob", 0);
    assertThat(bob.turn).isNotDone();
    admission.leave(batch.getFirst(), Work.NONE);
    assertThat(bob.turn).isCompleted();
    assertThat(batch.get(3).turn).isNotDone();
  }

  @Test
  void aFullLineRefusesTheUserWithMostWaiting() {
    List<Ticket> batch = enter("batch", 8);
    assertThatThrownBy(() -> admission.enter("batch", 0)).hasMessageContaining("waiting");
    assertThat(enter("ada", 2)).noneMatch(ticket -> ticket.turn.isCompletedExceptionally());
    assertThat(batch.getLast().turn).isCompletedExceptionally();
    assertThat(admission.waiting()).isEqualTo(5);
  }

  @Test
  void leavingTwiceOrWhileWaitingFreesOnePlace() {
    List<Ticket> tickets = enter("ada", 6);
    for (Ticket ticket : tickets.reversed()) {
      admission.leave(ticket, Work.NONE);
      admission.leave(ticket, Work.NONE);
    }
    assertThat(admission.running()).isZero();
    assertThat(admission.waiting()).isZero();
  }

  @Test
  void largeQueriesAreBoundedByTheirBytesAndLeaveRoomForSmallOnes() {
    Ticket first = admission.enter("batch", 400);
    assertThatThrownBy(() -> admission.expect("batch", 400)).hasMessageContaining("large");
    assertThatThrownBy(() -> admission.enter("batch", 400)).hasMessageContaining("large");
    admission.enter("bob", 400);
    assertThatThrownBy(() -> admission.enter("eve", 200)).hasMessageContaining("large");
    assertThat(admission.enter("ada", 10).turn).isCompleted();
    admission.leave(first, Work.NONE);
    assertThat(admission.enter("batch", 400).turn).isCompleted();
  }

  @Test
  void queriesThatAreStillBeingReadCountToo() {
    var expected = Stream.generate(() -> admission.expect("batch", 0)).limit(9).toList();
    assertThatThrownBy(() -> admission.expect("batch", 0)).hasMessageContaining("waiting");
    expected.getFirst().close();
    expected.getFirst().close();
    admission.expect("batch", 0);
    assertThatThrownBy(() -> admission.expect("batch", 0)).hasMessageContaining("waiting");
  }

  @Test
  void aBatchThatKeepsManyLongQueriesWaitingIsNoOverload() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    Deque<Ticket> batch = new ArrayDeque<>(enter("batch", 500));
    for (int step = 0; step < 1_000; step++) {
      nanos += step < 100 ? 5 * SECOND : SECOND / 100;
      admission.leave(batch.removeFirst(), new Work(SECOND, 1));
      batch.add(admission.enter("batch", 0));
    }
    assertThat(admission.running()).isEqualTo(48);
    assertThat(admission.waiting()).isEqualTo(452);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 250})
  void underTenTimesTheLoadLittleWaitsAndAQuietUserNever(int users) {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    Random random = new Random(users);
    List<Ticket> open = new ArrayList<>();
    // Each step is 2 ms. The workers end 50 queries a second, and 500 come.
    for (int step = 0; step < 15_000; step++) {
      nanos += SECOND / 500;
      try {
        open.add(admission.enter("u" + (int) Math.pow(users + 1, random.nextDouble()), 0));
      } catch (SpinecutException refused) {
        assertThat(refused.code()).isEqualTo("TOO_MANY_QUERIES");
      }
      if (step % 10 == 9) {
        endOldest(open);
      }
      if (step > 5_000 && step % 250 == 0) {
        assertThat(admission.running() + admission.waiting()).as("a second's work").isLessThan(50);
        Ticket quiet = admission.enter("quiet", 0);
        assertThat(quiet.turn).isCompleted();
        admission.leave(quiet, Work.NONE);
      }
    }
    while (admission.running() > 0) {
      endOldest(open);
    }
    nanos += 5 * SECOND;
    assertThat(enter("batch", 500)).filteredOn(ticket -> ticket.turn.isDone()).hasSize(48);
  }

  @ParameterizedTest
  @CsvSource({"200, 56", "4, 0"})
  void theNewestOfACrowdsBacklogGiveUpTheirPlaces(int users, int evicted) {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    List<Ticket> begun =
        IntStream.range(0, 64).mapToObj(at -> admission.enter("u" + at % users, 0)).toList();
    for (int step = 0; step < 500; step++) {
      nanos += SECOND / 100;
      try {
        admission.enter("u" + step % users, 0);
      } catch (SpinecutException refused) {
        assertThat(refused.code()).isEqualTo("TOO_MANY_QUERIES");
      }
    }

    assertThat(begun)
        .filteredOn(ticket -> ticket.eviction.isDone())
        .isEqualTo(begun.subList(64 - evicted, 64));
  }

  /** Eight costly queries a second, of which none ends, and far fewer than there are places. */
  @Test
  void aRushIsNoticedByItsBacklogOnTheWorkersAndAQuietUserLeadsEvenBefore() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    var cheap = new QueryCosts.Kind("small", 1);
    admission.leave(admission.enter("ada", 0, cheap), Work.NONE);
    admission.leave(admission.enter("first", 0, COSTLY), new Work(SECOND, 0));
    for (int step = 1; !admission.isOverloaded(); step++) {
      nanos += SECOND / 8;
      var _ = tryToEnter("u" + step, COSTLY);
      if (step == 20) {
        Ticket own = admission.enter("ada", 0, cheap);
        assertThat(own.leads()).isTrue();
        assertThat(admission.enter("bob", 0, COSTLY).leads()).isFalse();
        admission.leave(own, Work.NONE);
      }
    }

    assertThat(admission.running()).isBetween(21, 32);
  }

  @Test
  void manySlowQueriesAreNoOverloadUnlessMoreKeepComing() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    for (int user = 0; user < 60; user++) {
      nanos += SECOND / 2;
      assertThat(admission.enter("u" + user, 0, COSTLY).turn).isCompleted();
    }
  }

  @Test
  void underOverloadAQueryThatIsKnownToBeCheapIsNotRefusedForCostlyOnes() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    var cheap = new QueryCosts.Kind("small", 1);
    admission.leave(admission.enter("ada", 0, cheap), Work.NONE);
    Random random = new Random(1);
    List<Ticket> open = new ArrayList<>();
    List<Ticket> own = new ArrayList<>();
    int answered = 0;
    // Ada asks more often than any of the crowd.
    for (int step = 0; step < 10_000; step++) {
      nanos += SECOND / 500;
      try {
        if (step >= 2_000 && step % 250 == 0) {
          own.add(admission.enter("ada", 0, cheap));
        } else {
          open.add(admission.enter("u" + random.nextInt(1_000), 0));
        }
      } catch (SpinecutException refused) {
        assertThat(refused.code()).isEqualTo("TOO_MANY_QUERIES");
      }
      List<Ticket> evicted = open.stream().filter(each -> each.eviction.isDone()).toList();
      open.removeAll(evicted);
      evicted.forEach(ticket -> admission.leave(ticket, Work.NONE));
      if (step % 100 == 99) {
        endOldest(open, SECOND / 5);
      }
      for (Ticket ticket : own.stream().filter(each -> each.turn.isDone()).toList()) {
        answered += ticket.turn.isCompletedExceptionally() ? 0 : 1;
        own.remove(ticket);
        admission.leave(ticket, Work.NONE);
      }
    }
    assertThat(answered).isEqualTo(32);
  }

  /** One worker takes 20 ms for a query, which is on its way there for {@code travelMillis}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 80})
  void underOverloadTheWorkersStayBusyWithLittleWaitingThere(int travelMillis) {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    record Sent(Ticket ticket, long arrival) {}
    Deque<Sent> sent = new ArrayDeque<>();
    var waitingThere = new LongSummaryStatistics();
    for (int step = 0, worked = 0; step < 10_000; step++) {
      nanos += SECOND / 500;
      tryToEnter("u" + step % 50, COSTLY)
          .ifPresent(ticket -> {
            var _ =
                ticket.turn.thenRun(
                    () -> sent.add(new Sent(ticket, nanos + travelMillis * 1_000_000L)));
          });
      long there = sent.stream().filter(each -> each.arrival <= nanos).count();
      if (there > 0 && ++worked % 10 == 0) {
        admission.leave(sent.removeFirst().ticket, new Work(SECOND / 50, there > 1 ? 1 : 0));
        if (step >= 5_000) {
          waitingThere.accept(there - 1);
        }
      }
    }
    assertThat(waitingThere.getCount()).as("of 500 that could end").isGreaterThan(450);
    assertThat(waitingThere.getAverage()).isLessThan(2);
  }

  @Test
  void longQueriesDoNotKeepEveryCostlyPlace() {
    beginOverload();
    int running = admission.running();
    crowd(5);
    assertThat(admission.running()).isGreaterThan(running);
  }

  @Test
  void aNewcomerIsJudgedByHisOwnQueriesAndNotByTheCrowds() {
    beginOverload();
    var unread = IntStream.range(0, 16).mapToObj(at -> admission.expect("new" + at, 0)).toList();
    for (int retry = 0; retry < 20; retry++) {
      assertThatThrownBy(() -> admission.expect("ada", 0)).hasMessageContaining("waiting");
    }
    unread.forEach(Room.Place::close);

    for (int query = 0; query < 5; query++) {
      admission.expect("ada", 0).close();
      Ticket own = admission.enter("ada", 0, new QueryCosts.Kind("small", query));
      assertThat(own.turn).isCompleted();
      admission.leave(own, Work.NONE);
    }
  }

  @Test
  void aQuietUserPassesEvenWhileNothingEnds() {
    beginOverload();
    crowd(10);
    assertThat(admission.enter("ada", 0, COSTLY).turn).isCompleted();
  }

  /**
   * The crowd of load/02: 250 users send 1,500 queries a second, of which 15% take a second. One
   * worker serves all that run in equal shares. The quiet user's queries are all cheap.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aQuietUserWhoBeginsWithARushIsNotRefusedWithIt(int seed) {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    Random random = new Random(seed);
    var cheap = new QueryCosts.Kind("tiny", 2);
    List<Job> open = new ArrayList<>();
    int refused = 0;
    for (int millis = 0; millis < 10_000; millis += 2) {
      nanos += SECOND / 500;
      for (int each = 0; each < 3; each++) {
        boolean isCostly = random.nextInt(100) < 15;
        tryToEnter("u" + (int) Math.pow(251, random.nextDouble()), isCostly ? COSTLY : cheap)
            .ifPresent(ticket -> open.add(new Job(ticket, isCostly ? SECOND : SECOND / 3_000)));
      }
      if (millis % 500 == 0) {
        Optional<Ticket> own = tryToEnter("quiet", cheap);
        own.ifPresent(ticket -> open.add(new Job(ticket, SECOND / 3_000)));
        refused += own.isEmpty() ? 1 : 0;
      }
      long share = SECOND / 500 / Math.max(1, admission.running());
      open.removeIf(job -> job.endsWith(share));
    }
    assertThat(refused).as("of 20").isZero();
  }

  /** Ten times the peak load, in queries of 2 ms that share one core equally. */
  @Test
  @ExpectedToFail(
      "overload: the places for cheap queries hold a tenth of a second of work, or more")
  void besideACrowdOfCheapQueriesAQuietUserWaitsAtMostThreeTimesAsLong() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    var cheap = new QueryCosts.Kind("tiny", 2);
    long cost = SECOND / 500;
    List<Job> open = new ArrayList<>();
    var beside = new LongSummaryStatistics();
    for (int step = 0; step < 5_000; step++) {
      nanos += cost;
      for (int each = 0; each < 10; each++) {
        tryToEnter("u" + (10 * step + each) % 250, cheap)
            .ifPresent(ticket -> open.add(new Job(ticket, cost)));
      }
      if (step >= 2_500) {
        beside.accept(admission.running());
      }
      long share = cost / Math.max(1, admission.running());
      open.removeIf(job -> job.endsWith(share));
    }
    assertThat(beside.getAverage()).as("that his query would share the core with").isLessThan(3);
  }

  private final class Job {
    private final Ticket ticket;
    private final long neededNanos;
    private long hadNanos;

    Job(Ticket ticket, long neededNanos) {
      this.ticket = ticket;
      this.neededNanos = neededNanos;
    }

    boolean endsWith(long share) {
      boolean isLost = ticket.turn.isCompletedExceptionally() || ticket.eviction.isDone();
      hadNanos += !isLost && ticket.turn.isDone() ? share : 0;
      if (!isLost && hadNanos < neededNanos) {
        return false;
      }
      Work work = new Work(Math.min(hadNanos, neededNanos), admission.running() > 1 ? 1 : 0);
      admission.leave(ticket, isLost ? work.unfinished() : work);
      return true;
    }
  }

  /** It leaves the line full, of users who have had nothing. */
  private void beginOverload() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    admission.leave(admission.enter("first", 0, COSTLY), new Work(SECOND, 0));
    var rush = IntStream.range(0, 96).mapToObj(at -> admission.expect("u" + at, 0)).toList();
    crowd(1);
    rush.forEach(Room.Place::close);
    crowd(1);
  }

  private void crowd(int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      nanos += SECOND / 100;
      var _ = tryToEnter("u" + step % 100, COSTLY);
    }
  }

  private Optional<Ticket> tryToEnter(String user, QueryCosts.Kind kind) {
    try {
      return Optional.of(admission.enter(user, 0, kind));
    } catch (SpinecutException refused) {
      assertThat(refused.code()).isEqualTo("TOO_MANY_QUERIES");
      return Optional.empty();
    }
  }

  private void endOldest(List<Ticket> open) {
    endOldest(open, SECOND / 50);
  }

  private void endOldest(List<Ticket> open, long taskNanos) {
    open.removeIf(ticket -> ticket.turn.isCompletedExceptionally());
    Ticket oldest = open.stream().filter(ticket -> ticket.turn.isDone()).findFirst().orElseThrow();
    open.remove(oldest);
    admission.leave(oldest, new Work(taskNanos, 1));
  }
}

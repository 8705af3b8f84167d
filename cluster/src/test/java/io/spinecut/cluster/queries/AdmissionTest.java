package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.queries.Admission.Ticket;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final long SECOND = 1_000_000_000;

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
    admission.leave(batch.getFirst(), 0);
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
      admission.leave(ticket, 0);
      admission.leave(ticket, 0);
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
    admission.leave(first, 0);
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
      admission.leave(batch.removeFirst(), SECOND);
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
        admission.leave(quiet, 0);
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

  @Test
  void underOverloadAQueryThatIsKnownToBeCheapIsNotRefusedForCostlyOnes() {
    admission = new Admission(64, 1_024, 1_000, () -> nanos);
    var cheap = new QueryCosts.Kind("small", 1);
    admission.leave(admission.enter("ada", 0, cheap), 0);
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
      evicted.forEach(ticket -> admission.leave(ticket, 0));
      if (step % 100 == 99) {
        endOldest(open, SECOND / 5);
      }
      for (Ticket ticket : own.stream().filter(each -> each.turn.isDone()).toList()) {
        answered += ticket.turn.isCompletedExceptionally() ? 0 : 1;
        own.remove(ticket);
        admission.leave(ticket, 0);
      }
    }
    assertThat(answered).isEqualTo(32);
  }

  private void endOldest(List<Ticket> open) {
    endOldest(open, SECOND / 50);
  }

  private void endOldest(List<Ticket> open, long taskNanos) {
    open.removeIf(ticket -> ticket.turn.isCompletedExceptionally());
    Ticket oldest = open.stream().filter(ticket -> ticket.turn.isDone()).findFirst().orElseThrow();
    open.remove(oldest);
    admission.leave(oldest, taskNanos);
  }
}

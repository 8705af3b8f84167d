package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.queries.Admission.Ticket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Admission admission = new Admission(4, 5);

  private List<Ticket> enter(String user, int count) {
    return Stream.generate(() -> admission.enter(user)).limit(count).toList();
  }

  @Test
  void oneUsersBatchLeavesRoomForOthers() {
    assertThat(enter("batch", 8)).filteredOn(ticket -> ticket.turn.isDone()).hasSize(3);
    assertThat(admission.enter("ada").turn).isCompleted();
  }

  @Test
  void aFreePlaceGoesToTheUserWithFewestRunning() {
    List<Ticket> batch = enter("batch", 6);
    admission.enter("ada");
    Ticket bob = admission.enter("bob");
    assertThat(bob.turn).isNotDone();
    admission.leave(batch.getFirst());
    assertThat(bob.turn).isCompleted();
    assertThat(batch.get(3).turn).isNotDone();
  }

  @Test
  void aFullLineRefusesTheUserWithMostWaiting() {
    List<Ticket> batch = enter("batch", 8);
    assertThatThrownBy(() -> admission.enter("batch")).hasMessageContaining("waiting");
    assertThat(enter("ada", 2)).noneMatch(ticket -> ticket.turn.isCompletedExceptionally());
    assertThat(batch.getLast().turn).isCompletedExceptionally();
    assertThat(admission.waiting()).isEqualTo(5);
  }

  @Test
  void leavingTwiceOrWhileWaitingFreesOnePlace() {
    List<Ticket> tickets = enter("ada", 6);
    for (Ticket ticket : tickets.reversed()) {
      admission.leave(ticket);
      admission.leave(ticket);
    }
    assertThat(admission.running()).isZero();
    assertThat(admission.waiting()).isZero();
  }
}

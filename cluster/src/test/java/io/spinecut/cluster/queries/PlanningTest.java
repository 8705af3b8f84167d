package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.Query;
import io.spinecut.query.syntax.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PlanningTest {
  private final BlockingQueue<Runnable> begun = new LinkedBlockingQueue<>();
  private final Planning planning = new Planning(begun::add, 4);

  private CompletableFuture<Query> plan(String user, Runnable check) {
    return CompletableFuture.supplyAsync(
        () -> planning.plan(user, "count(//a)", Parameters.NONE, check),
        Thread::startVirtualThread);
  }

  @Test
  void oneUsersSlowTextsLeaveAThreadAndWhatIsShedIsNeverPlanned() throws InterruptedException {
    List<Runnable> slow = new ArrayList<>();
    while (slow.size() < 3) {
      var _ = plan("ada", () -> {});
      slow.add(begun.take());
    }
    AtomicInteger polls = new AtomicInteger();
    Runnable shedSoon =
        () -> {
          if (polls.incrementAndGet() > 2) {
            throw Admission.full("queries");
          }
        };
    assertThatThrownBy(plan("ada", shedSoon)::get).hasMessageContaining("too many queries");
    assertThat(begun).isEmpty();

    var other = plan("bob", () -> {});
    begun.take().run();
    assertThat(other.join().givesScalar()).isTrue();
    slow.forEach(Runnable::run);
  }

  @Test
  void oneThatIsShedWhileItIsPlannedHearsSoButKeepsItsThread() throws InterruptedException {
    List<Runnable> slow = new ArrayList<>();
    while (slow.size() < 3) {
      AtomicBoolean shed = new AtomicBoolean();
      var planned = plan("ada", () -> refuseIf(shed.get()));
      slow.add(begun.take());
      shed.set(true);
      assertThatThrownBy(planned::get).hasMessageContaining("too many queries");
    }
    AtomicInteger polls = new AtomicInteger();
    assertThatThrownBy(plan("ada", () -> refuseIf(polls.incrementAndGet() > 2))::get)
        .hasMessageContaining("too many queries");
    assertThat(begun).isEmpty();

    slow.forEach(Runnable::run);
    var next = plan("ada", () -> {});
    begun.take().run();
    assertThat(next.join().givesScalar()).isTrue();
  }

  private static void refuseIf(boolean isShed) {
    if (isShed) {
      throw Admission.full("queries");
    }
  }
}

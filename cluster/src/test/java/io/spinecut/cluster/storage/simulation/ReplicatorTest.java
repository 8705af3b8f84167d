package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Replicator;
import io.spinecut.cluster.storage.Suspects;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ReplicatorTest {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Two to a machine, and four to a rack. */
  private static final List<Member> WORKERS =
      IntStream.range(0, 12)
          .mapToObj(disk ->
              Member.newBuilder()
                  .setRole(Member.Role.WORKER)
                  .setState(Member.State.ACTIVE)
                  .setDiskId(disk)
                  .setMachine("m" + disk / 2)
                  .setRack("r" + disk / 4)
                  .build())
          .toList();

  private final Scheduler scheduler = new Scheduler(1);
  private final Scheduler.Program node = scheduler.newProgram();
  private final Replicator replicator =
      new Replicator(node, new Suspects(node, Duration.ofMinutes(1)));
  private final List<Long> called = new ArrayList<>();

  @AfterEach
  void stop() {
    scheduler.finish();
  }

  @Test
  void copiesGoToThreeMachinesAndAsManyRacks() {
    var outcome = replicate(List.of(0L, 1L), 0, _ -> {});
    assertThat(called).hasSize(3).contains(0L);
    assertThat(outcome.holders())
        .extracting(Member::getRack)
        .containsExactlyInAnyOrder("r0", "r1", "r2");
  }

  @Test
  void aWorkerThatHangsIsWaitedForOnce() {
    for (int file = 0; file < 2; file++) {
      var outcome =
          replicate(
              List.of(0L, 4L, 8L), 0, disk -> node.sleep(Duration.ofHours(disk == 4 ? 1 : 0)));
      assertThat(outcome.holders()).hasSize(3).doesNotContain(WORKERS.get(4));
    }
    assertThat(Duration.ofNanos(scheduler.nanos())).isBetween(PATIENCE, PATIENCE.plusMillis(10));
  }

  @Test
  void twoWorkersOfOneMachineAreOneCopy() {
    var outcome = replicate(List.of(), 12, disk -> failIf(disk > 2, "DISK_FULL"));
    assertThat(outcome.holders())
        .extracting(Member::getMachine)
        .containsExactlyInAnyOrder("m0", "m1");
    assertThat(called).doesNotHaveDuplicates();
  }

  @Test
  void standInsAreLimited() {
    assertThat(replicate(List.of(), 2, _ -> failIf(true, "DISK_FULL")).holders()).isEmpty();
    assertThat(called).hasSize(5);
  }

  @Test
  void aSourceThatNobodyCanReadBringsNoStandIn() {
    var outcome = replicate(List.of(0L), 12, disk -> failIf(disk != 0, "NO_SOURCE"));
    assertThat(outcome.faultsOfTheSource()).hasSize(2);
    assertThat(called).hasSize(3);
  }

  @Test
  void butOneWorkerThatCannotReadItDoes() {
    var outcome =
        replicate(
            List.of(0L, 4L, 8L),
            12,
            disk -> {
              failIf(disk == 4, "NO_SOURCE");
              node.sleep(Duration.ofMillis(5));
            });
    assertThat(outcome.holders()).hasSize(3);
    assertThat(outcome.faultsOfTheSource()).isEmpty();
  }

  private static void failIf(boolean fails, String code) {
    if (fails) {
      throw SpinecutException.unavailable(code, "as the test wants");
    }
  }

  private Replicator.Outcome replicate(List<Long> preferred, int mostFailures, LongConsumer give) {
    return replicator.replicate(
        new Replicator.Choice(WORKERS, preferred, 1),
        new Replicator.Effort(PATIENCE, mostFailures),
        worker -> {
          called.add(worker.getDiskId());
          give.accept(worker.getDiskId());
        });
  }
}

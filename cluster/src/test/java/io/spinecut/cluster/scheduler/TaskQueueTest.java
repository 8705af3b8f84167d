package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.scheduler.TaskQueue.Turn;
import org.junit.jupiter.api.Test;

/** The order of tasks on a worker of one thread. */
class TaskQueueTest {
  private final TaskQueue<String> queue = new TaskQueue<>(1);
  private long now;

  private void add(String call, int tasks) {
    var _ = queue.add(call, "user", tasks, ++now, now);
  }

  private Turn<String> start(String expected) {
    Turn<String> turn = queue.next(now);
    assertThat(turn).isNotNull();
    assertThat(requireNonNull(turn).entry().call).isEqualTo(expected);
    return turn;
  }

  private void run(String expected, long taskNanos) {
    Turn<String> turn = start(expected);
    now += taskNanos;
    queue.ended(turn, 1, now);
  }

  @Test
  void aLightCallPassesAHeavyOneThoughItsFirstTaskWasSlow() {
    add("heavy", 60);
    run("heavy", 10 * MILLIS);
    add("light", 60);
    run("light", 3 * MILLIS / 2);
    for (int task = 1; task < 60; task++) {
      run("light", MILLIS / 3);
    }
    run("heavy", 10 * MILLIS);
  }

  @Test
  void aLightCallKeepsItsLeadThoughItMeetsPauses() {
    add("heavy", 16);
    run("heavy", 10 * MILLIS);
    add("light", 60);
    for (int task = 0; task < 60; task++) {
      run("light", task == 0 || task == 2 ? 5 * MILLIS : MILLIS / 10);
    }
    run("heavy", 10 * MILLIS);
  }

  @Test
  void onlyAShortQueryHoldsABuildBack() {
    add("long", 60);
    Turn<String> first = start("long");
    assertThat(queue.isHalfFullOfShortQueries()).isTrue();
    now += 100 * MILLIS;
    queue.ended(first, 1, now);
    var _ = start("long");
    assertThat(queue.isHalfFull()).isTrue();
    assertThat(queue.isHalfFullOfShortQueries()).isFalse();

    now += 10 * MILLIS;
    add("short", 1);
    Turn<String> brief = start("short");
    assertThat(queue.isHalfFullOfShortQueries()).isTrue();
    queue.ended(brief, 1, now);
    assertThat(queue.isHalfFullOfShortQueries()).isFalse();
  }

  @Test
  void aSecondLongTaskDoesNotShutOutALightCall() {
    for (String call : new String[] {"long", "longer", "light"}) {
      add(call, 2);
      var _ = start(call);
      now += 2 * TaskQueue.LONG_TASK_NANOS;
    }
    assertThat(queue.next(now)).isNull();
  }

  @Test
  void aLightCallPreemptsALongTaskWhichThenGoesOn() {
    add("long", 2);
    Turn<String> slow = start("long");
    now += 10 * MILLIS;
    add("light", 1);
    Turn<String> light = start("light");
    assertThat(slow.isPreempted()).isTrue();
    queue.setPaused(slow, true, now);
    now += MILLIS;
    queue.ended(light, 1, now);

    assertThat(queue.next(now)).isNull();
    assertThat(slow.isPreempted()).isFalse();
    assertThat(queue.ownNanos(slow, now)).isEqualTo(10 * MILLIS + 1);
  }

  @Test
  void aPreemptedTaskOfACancelledCallGoesOnToItsEnd() {
    add("long", 2);
    Turn<String> slow = start("long");
    now += 10 * MILLIS;
    add("light", 1);
    var _ = start("light");
    queue.remove(slow.entry());

    assertThat(slow.isPreempted()).isFalse();
  }

  @Test
  void oneMoreTaskRunsWhileTasksWaitForRowsAndTheyShareTheTime() {
    add("partitions", 8);
    Turn<String> first = start("partitions");
    assertThat(queue.next(now)).isNull();
    now += MILLIS;
    queue.setFetching(first, true);
    Turn<String> second = start("partitions");
    queue.setFetching(second, true);
    assertThat(queue.next(now)).isNull();
    now += MILLIS;
    assertThat(queue.ownNanos(first, now)).isEqualTo(3 * MILLIS / 2);
    assertThat(queue.ownNanos(second, now)).isEqualTo(MILLIS / 2);
  }
}

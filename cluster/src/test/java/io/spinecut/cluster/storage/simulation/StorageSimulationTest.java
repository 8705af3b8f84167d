package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dsimulation.seed=N -Dsimulation.schedules=1} replays one schedule. */
final class StorageSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
  private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 1_000);
  private static final List<Sample> SAMPLES = Sample.assortment();

  @Test
  void everyScheduleKeepsTheInvariants() {
    Map<String, Integer> counts = run(SCHEDULES, seed -> new Schedule(seed, SAMPLES));
    if (SCHEDULES >= 1_000) {
      assertThat(counts)
          .containsKeys(
              "late request", "lost request", "lost reply", "broken body", "resumed", "guessed")
          .containsKeys("commit with a lost reply", "changePlacement", "abortUpload", "read back");
      assertThat(Schedule.Fault.values())
          .allMatch(fault -> counts.getOrDefault(fault.name(), 0) >= 100);
    }
  }

  @Test
  void soDoesEveryScheduleWithOldVersionsToConvert() {
    Map<String, Integer> counts =
        run(Math.ceilDiv(SCHEDULES, 3), seed -> new Schedule(seed, SAMPLES).upgraded());
    if (SCHEDULES >= 1_000) {
      assertThat(counts).containsKeys("chunk converted", "convert");
    }
  }

  /** Chance alone loses this reply a few times in all of those schedules, or never. */
  @Test
  void andEveryOneThatLosesTheReplyToAConversion() {
    int schedules = Math.ceilDiv(SCHEDULES, 10);
    Map<String, Integer> counts =
        run(schedules, seed -> new Schedule(seed, SAMPLES).upgraded().losingAReplyToConvert());
    assertThat(counts.getOrDefault("convert with a lost reply", 0))
        .isGreaterThanOrEqualTo(schedules / 2);
  }

  @Test
  void andEveryOneWhosePowerCutsTearFiles() {
    int schedules = Math.ceilDiv(SCHEDULES, 5);
    Map<String, Integer> counts =
        run(schedules, seed -> new Schedule(seed, SAMPLES).tearingWrites());
    assertThat(counts.getOrDefault("torn file", 0)).isGreaterThanOrEqualTo(schedules / 20);
  }

  @Test
  void andEveryOneWithRacingAppends() {
    Map<String, Integer> counts =
        run(Math.ceilDiv(SCHEDULES, 10), seed -> new Schedule(seed, SAMPLES).appending());
    if (SCHEDULES >= 1_000) {
      assertThat(counts).containsKeys("base removed", "latest removed");
    }
  }

  @Test
  void andEveryOneThatCompactsThemAndConvertsTheLastFormat() {
    Map<String, Integer> counts =
        run(
            Math.ceilDiv(SCHEDULES, 10),
            seed -> {
              Schedule schedule = new Schedule(seed, SAMPLES);
              return (seed % 2 == 0 ? schedule : schedule.upgraded(OldVersion.DIRECT)).compacting();
            });
    if (SCHEDULES >= 1_000) {
      assertThat(counts).containsKeys("chunk converted", "chunk compacted", "base removed");
    }
  }

  @Test
  void andEveryOneWithBackupsAndRestoresOfSharedFiles() {
    Map<String, Integer> counts =
        runEach(Math.ceilDiv(SCHEDULES, 10), seed -> new SharingSchedule(seed).run());
    if (SCHEDULES >= 1_000) {
      assertThat(SharingSchedule.Step.values()).allMatch(it -> counts.containsKey(it.name()));
      assertThat(counts)
          .containsKeys("chunk converted", "chunk compacted", "named as unavailable", "freed");
    }
  }

  private static Map<String, Integer> run(int schedules, LongFunction<Schedule> schedule) {
    return runEach(schedules, seed -> schedule.apply(seed).run());
  }

  private static Map<String, Integer> runEach(
      int schedules, LongFunction<Map<String, Integer>> schedule) {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + schedules)
        .parallel()
        .forEach(seed -> {
          try {
            schedule.apply(seed).forEach((event, n) -> counts.merge(event, n, Integer::sum));
          } catch (RuntimeException | AssertionError e) {
            failures.put(seed, e);
          }
        });
    System.out.println(schedules + " schedules: " + counts);
    if (!failures.isEmpty()) {
      failures.entrySet().stream().limit(20).forEach(System.out::println);
      throw new AssertionError(
          failures.size()
              + " schedules failed; the first has seed "
              + failures.keySet().iterator().next(),
          failures.values().iterator().next());
    }
    return counts;
  }

  @Test
  void aSeedAlwaysGivesTheSameSchedule() {
    for (long seed = 0; seed < 5; seed++) {
      Schedule first = new Schedule(seed, SAMPLES);
      Map<String, Integer> events = first.run();
      Schedule second = new Schedule(seed, SAMPLES);
      assertThat(second.run()).isEqualTo(events);
      assertThat(second.trace()).isEqualTo(first.trace());
    }
  }
}

package io.spinecut.cluster.projections;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.state.ProjectionName;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildQueueTest {
  private static final long SECOND = 1_000_000_000;

  private final BuildQueue queue = new BuildQueue();
  private final ProjectionEntry first = entry("first", true, 1);
  private final ProjectionEntry second = entry("second", true, 1);

  private static ProjectionEntry entry(String id, boolean isAutomatic, long version) {
    return ProjectionEntry.newBuilder()
        .setDocument("doc")
        .setId(id)
        .setAutomatic(isAutomatic)
        .setLatestVersion(version)
        .build();
  }

  private static ProjectionEntry forQueryOf(long nanos) {
    return entry("q" + nanos, true, 1).toBuilder().setQueryNanos(nanos).build();
  }

  @Test
  void aFarDearerQueryIsNotKeptWaitingAndAGuessComesLast() {
    ProjectionEntry again = forQueryOf(1).toBuilder().setBegunAt(1).build();
    assertThat(queue.next(List.of(first, again), 0)).contains(again);
    ProjectionEntry dearer = forQueryOf(2).toBuilder().setBegunAt(2).build();
    assertThat(queue.next(List.of(again, dearer), 0)).contains(dearer);
    List.of(8L, 9L, 10L).forEach(it -> queue.begin(forQueryOf(it), 0));
    assertThat(queue.next(List.of(forQueryOf(20)), 0)).isEmpty();
    assertThat(queue.next(List.of(forQueryOf(21)), 0)).isPresent();
    queue.begin(forQueryOf(21), 0);
    assertThat(queue.next(List.of(forQueryOf(99)), 0)).isEmpty();
  }

  @Test
  void afterTheirSurveysAutomaticOnesGoOneByOneAndTheDearestFirst() {
    ProjectionEntry asked = entry("asked", false, 1);
    List<ProjectionEntry> all = List.of(first, second, forQueryOf(5), asked);
    all.forEach(it -> queue.begin(it, all.indexOf(it)));
    assertThat(all).filteredOn(it -> queue.isInTurn(it, 9)).containsExactly(forQueryOf(5), asked);
    assertThat(queue.end(forQueryOf(5), false, false, 9)).isZero();
    assertThat(queue.isInTurn(first, 9)).isTrue();
    assertThat(queue.isInTurn(second, 9)).isFalse();
    assertThat(queue.isInTurn(second, 1 + BuildQueue.LONGEST_TURN.toNanos())).isTrue();
  }

  @Test
  void oneThatIsReadOftenIsBuiltAgainBeforeOneForADearerButRareQuery() {
    ProjectionEntry rare = forQueryOf(5).toBuilder().setUses(2).build();
    ProjectionEntry common = forQueryOf(1).toBuilder().setUses(80).build();
    assertThat(queue.next(List.of(rare, common), 0)).contains(common);
    queue.begin(rare, 0);
    queue.begin(common, 1);
    assertThat(List.of(rare, common))
        .filteredOn(it -> queue.isInTurn(it, 2))
        .containsExactly(common);
  }

  @Test
  void oneThatAUserAsksForWaitsForNoAutomaticOne() {
    ProjectionEntry asked = entry("asked", false, 1);
    assertThat(queue.next(List.of(first, asked), 0)).contains(asked);
    queue.begin(first, 0);
    assertThat(queue.next(List.of(first, second, asked), 0)).contains(asked);
  }

  @Test
  void threeAutomaticOnesRunAtOnceAndAFourthIfOneHangs() {
    for (ProjectionEntry next : List.of(first, entry("a", true, 1), entry("b", true, 1))) {
      assertThat(queue.next(List.of(next), 0)).contains(next);
      queue.begin(next, 0);
    }
    assertThat(queue.next(List.of(first, second), SECOND)).isEmpty();
    assertThat(queue.next(List.of(first, second), BuildQueue.OVERDUE.toNanos())).contains(second);
    queue.begin(second, BuildQueue.OVERDUE.toNanos());
    assertThat(queue.next(List.of(entry("c", true, 1)), Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void oneThatKeepsFailingRestsEverLongerAndHoldsUpNoOther() {
    long now = 0;
    for (int fault = 1; fault <= 5; fault++) {
      queue.begin(first, now);
      assertThat(queue.end(first, true, true, now)).isEqualTo(fault);
      assertThat(queue.next(List.of(first, second), now)).contains(second);
      now += SECOND << fault;
      assertThat(queue.next(List.of(first), now - 1)).isEmpty();
      assertThat(queue.next(List.of(first), now)).contains(first);
    }
  }

  @Test
  void aLongBuildThatMetAFaultRestsNoLongerThanAShortOne() {
    queue.begin(first, 0);
    assertThat(queue.end(first, true, true, 600 * SECOND)).isOne();
    assertThat(queue.next(List.of(first), 602 * SECOND)).contains(first);
  }

  @Test
  void oneThatWasOutdatedRestsForLongOnlyTheSecondTimeInARow() {
    ProjectionEntry again = entry("first", true, 2);
    queue.begin(first, 0);
    assertThat(queue.end(first, true, false, 100 * SECOND)).isZero();
    assertThat(queue.next(List.of(again), 102 * SECOND)).contains(again);
    queue.begin(again, 102 * SECOND);
    assertThat(queue.end(again, true, false, 202 * SECOND)).isZero();
    assertThat(queue.next(List.of(again), 601 * SECOND)).isEmpty();
    assertThat(queue.next(List.of(again), 602 * SECOND)).contains(again);
  }

  @Test
  void anOutdatedBuildIsStoppedUnlessAUserHasAskedForIt() {
    var build = new ProjectionName("doc", "first", 1);
    assertThat(ProjectionBuilder.wants(first, build)).isTrue();
    assertThat(ProjectionBuilder.wants(entry("first", true, 2), build)).isFalse();
    assertThat(ProjectionBuilder.wants(entry("first", false, 2), build)).isTrue();
  }

  @Test
  void anAutomaticOneThatWasOutdatedWaitsUntilItsDocumentStandsStill() {
    queue.begin(first, 0);
    assertThat(queue.end(first, true, false, SECOND)).isZero();
    for (int at = 2; at < 100; at++) {
      assertThat(queue.next(List.of(entry("first", true, at)), at * SECOND)).isEmpty();
    }
    assertThat(queue.next(List.of(entry("first", true, 99)), 103 * SECOND)).isPresent();
  }
}

package io.spinecut.cluster.projections;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.input.SkippedLines;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProjectionBudgetTest {
  private static final long NOW = Duration.ofDays(100).toMillis();

  private static Version storing(long bytes) {
    return storing(bytes, ProjectionChooser.REVISION);
  }

  private static Version storing(long bytes, int revision) {
    ByteString info =
        new VersionInfo(
                FileName.of(FileName.Kind.MANIFEST, 0, new byte[1]),
                "xml",
                1,
                1,
                1,
                bytes,
                bytes,
                0,
                OptionalInt.empty(),
                "",
                SkippedLines.NONE,
                Optional.of(Origin.newBuilder().setProjectionRevision(revision).build()))
            .toBytes();
    return Version.newBuilder().setInfo(info).build();
  }

  /** An automatic one, of a document that stores 100 bytes. */
  private static ProjectionEntry.Builder built(String id, long bytes, long uses) {
    return ProjectionEntry.newBuilder()
        .setId(id)
        .setRows("//" + id)
        .setKey("k")
        .setAutomatic(true)
        .setQueryNanos(1_000)
        .setAddedAt(NOW)
        .setUses(uses)
        .setSource(storing(100))
        .setBuild(storing(bytes));
  }

  private static List<String> excess(ProjectionEntry.Builder... entries) {
    List<ProjectionEntry> all = Stream.of(entries).map(ProjectionEntry.Builder::build).toList();
    return ProjectionBudget.excess(all, 100, NOW).stream().map(ProjectionEntry::getId).toList();
  }

  @Test
  void whatSavesLeastAByteGoesFirst() {
    assertThat(excess(built("a", 60, 0), built("b", 40, 0))).isEmpty();
    assertThat(excess(built("large", 70, 0), built("small", 40, 0))).containsExactly("large");
    assertThat(excess(built("large", 70, 5), built("small", 40, 0))).containsExactly("small");
    assertThat(excess(built("old", 70, 5).setAddedAt(0), built("new", 70, 0)))
        .containsExactly("old");
  }

  @Test
  void aBuildOfAnotherRevisionIsPending() {
    assertThat(ProjectionState.of(built("a", 1, 0).build())).isEqualTo(ProjectionState.READY);
    for (int revision : List.of(0, ProjectionChooser.REVISION + 1)) {
      assertThat(ProjectionState.of(built("a", 1, 0).setBuild(storing(1, revision)).build()))
          .isEqualTo(ProjectionState.PENDING);
    }
  }

  @Test
  void oneThatCannotFitPushesOutNoOther() {
    assertThat(excess(built("huge", 101, 999), built("small", 40, 0))).containsExactly("huge");
  }

  @Test
  void anUnreadOneIsBuiltForADailyVersionButNotForEveryAppend() {
    long day = Duration.ofDays(1).toMillis();
    var unread = built("a", 1, 0).setBegunAt(NOW).setUsedAt(NOW - day);
    assertThat(ProjectionBudget.isIdle(unread.build(), NOW - day)).isFalse();
    assertThat(ProjectionBudget.isIdle(unread.build(), NOW - 60_000)).isTrue();
    assertThat(ProjectionBudget.isIdle(unread.setUsedAt(NOW - 8 * day).build(), 0)).isTrue();
    assertThat(ProjectionBudget.isIdle(unread.setAutomatic(false).build(), 0)).isFalse();
  }

  @Test
  void aGuessGoesFirst() {
    assertThat(excess(built("guess", 40, 999).setQueryNanos(0), built("asked", 70, 0)))
        .containsExactly("guess");
    var small = built("small", 30, 0).setQueryNanos(0);
    var large = built("large", 60, 0).setQueryNanos(0);
    assertThat(excess(small, large, built("asked", 20, 0))).containsExactly("small");
    assertThat(excess(small, large, built("narrow", 20, 0).setRows("//large[a]")))
        .containsExactly("large");
  }

  @Test
  void aGuessThatHasASuccessorIsNotBuiltForANewVersion() {
    var guess = built("p", 9, 0).setQueryNanos(0).setSourceVersion(1).setLatestVersion(1);
    ProjectionEntry narrow = built("narrow", 1, 0).setRows("//p[a]").build();
    assertThat(ProjectionBudget.replaced(List.of(guess.build(), narrow))).isEmpty();
    ProjectionEntry outdated = guess.setLatestVersion(2).build();
    assertThat(ProjectionBudget.replaced(List.of(outdated))).isEmpty();
    assertThat(ProjectionBudget.replaced(List.of(outdated, narrow))).containsExactly(outdated);
  }

  @Test
  void aUsersOwnCountsButStays() {
    assertThat(excess(built("busy", 10, 999), built("own", 150, 0).setAutomatic(false)))
        .containsExactly("busy");
  }

  @Test
  void aFullBudgetAdmitsOnlyWhatSavesMore() {
    assertThat(ProjectionBudget.admits(List.of(built("a", 80, 0).build()), 100, 1, NOW)).isTrue();
    List<ProjectionEntry> full = List.of(built("a", 90, 0).build());
    assertThat(ProjectionBudget.admits(full, 100, 999, NOW)).isFalse();
    assertThat(ProjectionBudget.admits(full, 100, 1_001, NOW)).isTrue();
  }

  @Test
  void aNarrowerOneStaysUntilTheWiderIsReadyAndThenTakesNoRoom() {
    var narrow = built("narrow", 60, 9).setRows("//p[a]").setLatestVersion(1).setSourceVersion(1);
    var wide = built("wide", 70, 0).setRows("//p[a][b]").setLatestVersion(1);
    assertThat(ProjectionBudget.replaced(List.of(narrow.build(), wide.build()))).isEmpty();
    assertThat(ProjectionBudget.replaced(List.of(narrow.build(), wide.setSourceVersion(1).build())))
        .containsExactly(narrow.build());
    assertThat(excess(narrow, wide)).isEmpty();
  }

  @Test
  void onlyTwelveAutomaticOnesStay() {
    var more = IntStream.range(0, 13).mapToObj(at -> built("p" + at, 1, at));
    assertThat(excess(more.toArray(ProjectionEntry.Builder[]::new))).containsExactly("p0");
  }
}

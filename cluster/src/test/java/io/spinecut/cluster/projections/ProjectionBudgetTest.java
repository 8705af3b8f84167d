package io.spinecut.cluster.projections;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.VersionInfo;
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
                Optional.empty())
            .toBytes();
    return Version.newBuilder().setInfo(info).build();
  }

  /** An automatic one, of a document that stores 100 bytes. */
  private static ProjectionEntry.Builder built(String id, long bytes, long uses) {
    return ProjectionEntry.newBuilder()
        .setId(id)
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
  void oneThatCannotFitPushesOutNoOther() {
    assertThat(excess(built("huge", 101, 999), built("small", 40, 0))).containsExactly("huge");
  }

  @Test
  void aUsersOwnCountsButStays() {
    assertThat(excess(built("busy", 10, 999), built("own", 150, 0).setAutomatic(false)))
        .containsExactly("busy");
  }

  @Test
  void onlyEightAutomaticOnesStay() {
    var nine = IntStream.range(0, 9).mapToObj(at -> built("p" + at, 1, at));
    assertThat(excess(nine.toArray(ProjectionEntry.Builder[]::new))).containsExactly("p0");
  }
}

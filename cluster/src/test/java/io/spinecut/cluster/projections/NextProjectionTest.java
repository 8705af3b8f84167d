package io.spinecut.cluster.projections;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.query.projection.Definition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NextProjectionTest {
  private static final long NOW = 1_000;

  private static ProjectionEntry.Builder pending(String rows) {
    return ProjectionAdvisor.entryOf("doc", new Definition(rows, "k"))
        .setAutomatic(true)
        .setQueryNanos(1)
        .setLatestVersion(1);
  }

  private static ProjectionEntry.Builder failed(String rows) {
    return pending(rows).setShelvedUntil(NOW + 1).setFailure(ByteString.copyFromUtf8("too wide"));
  }

  /** For a query that wants {@code //p[b]}, or else {@code //q[.]}. */
  private static Optional<String> next(ProjectionEntry.Builder... entries) {
    List<ProjectionEntry> known = Stream.of(entries).map(ProjectionEntry.Builder::build).toList();
    List<String> ready =
        known.stream().filter(it -> it.getSourceVersion() == 1).map(it -> it.getId()).toList();
    return new NextProjection(known, ready, NOW)
        .among(List.of(new Definition("//p[b]", "k"), new Definition("//q[.]", "k")))
        .map(it -> it.definition().rowsText());
  }

  @Test
  void oneWithTheSameKeyIsWidenedUnlessThatHasFailedOrItIsAUsers() {
    assertThat(next(pending("//p[a]"), pending("//r[c]"))).contains("//p[a][b]");
    assertThat(next(pending("//p[a]"), failed("//p[a][b]"))).contains("//p[b]");
    assertThat(next(pending("//p[a]").setAutomatic(false))).contains("//p[b]");
  }

  @Test
  void theAlternativeWaitsUntilTheFirstChoiceIsOfNoUse() {
    assertThat(next(pending("//p[a][b]"))).isEmpty();
    assertThat(next(pending("//p[a][b]").setSourceVersion(1))).contains("//q[.]");
    assertThat(next(failed("//p[.]"))).contains("//q[.]");
  }

  @Test
  void aGuessIsNeitherWidenedNorEnough() {
    assertThat(next(pending("//p[a]").setQueryNanos(0))).contains("//p[b]");
    assertThat(next(pending("//p[a][b]").setQueryNanos(0).setSourceVersion(1))).contains("//p[b]");
  }

  @Test
  void theLikeOfADroppedOneIsNotChosenUntilItsTimeIsOver() {
    assertThat(next(pending("//p[a]").setShelvedUntil(NOW + 1))).isEmpty();
    assertThat(next(pending("//p[a]").setShelvedUntil(NOW))).contains("//p[b]");
  }
}

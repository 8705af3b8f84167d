package io.spinecut.cluster.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptEngineTest {
  @TempDir Path dir;

  private int starts;

  /** Starts a release, whose own jar is then deleted. */
  private void run(int version, String content) throws IOException {
    Path jar = Files.writeString(dir.resolve("release.jar"), content);
    new KeptEngine(version, List.of(jar)).keepIn(engines());
    Files.delete(jar);
    // Two real starts are further apart than a file system's clock ticks.
    Files.setLastModifiedTime(
        engines().resolve(version + "/class-path"), FileTime.fromMillis(++starts * 10_000L));
  }

  private Path engines() {
    return dir.resolve("engines");
  }

  @Test
  void aNewWorkerHasNoneAndNorHasOneThatOnlyRestarts() throws IOException {
    assertThat(KeptEngine.before(7, engines())).isEmpty();
    run(7, "seven");
    assertThat(KeptEngine.before(7, engines())).isEmpty();
  }

  @Test
  void theNextReleaseFindsWhatLastRanHereAtEachOfItsStarts() throws IOException {
    run(7, "seven");
    run(7, "seven, patched");
    run(9, "nine");
    run(9, "nine");

    KeptEngine kept = KeptEngine.before(9, engines()).orElseThrow();
    assertThat(kept.version()).isEqualTo(7);
    assertThat(kept.classPath().getFirst()).hasContent("seven, patched");
  }

  @Test
  void onlyTheLastTwoStayEvenAfterGoingBack() throws IOException {
    run(7, "seven");
    run(9, "nine");
    run(7, "seven");
    assertThat(KeptEngine.before(7, engines()).orElseThrow().version()).isEqualTo(9);

    run(8, "eight");
    assertThat(KeptEngine.before(8, engines()).orElseThrow().version()).isEqualTo(7);
    assertThat(engines().resolve("9")).doesNotExist();
  }

  @Test
  void aDamagedJarIsNotRunAndARestartMendsIt() throws IOException {
    run(7, "seven");
    Files.writeString(engines().resolve("7/0.jar"), "sevem");
    assertThat(KeptEngine.before(8, engines())).isEmpty();

    run(7, "seven");
    assertThat(KeptEngine.before(8, engines())).isPresent();
  }
}

package io.spinecut.cluster.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.EngineVersion;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.ChunkFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreviousEngineTest {
  @TempDir Path dir;

  private PreviousEngine of(KeptEngine kept) {
    Path secrets = dir.resolve("secrets");
    ClusterSecrets.create(secrets, List.of());
    // Spelled out, since the neighbouring release has its own copy of these names.
    Map<String, String> settings =
        Map.of(
            "worker", "w1",
            "disk", "1",
            "threads", "1",
            "secrets", secrets.toString(),
            "spillFolder", dir.resolve("spill").toString());
    return new PreviousEngine(kept, settings, () -> Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itRunsTasksWithClassesOfItsOwn(boolean isApart) throws IOException {
    var options = IngestOptions.of(Format.XML).withChunkBytes(512);
    var document = LocalIngest.inMemory("<r>" + "<a><b/></a>".repeat(200) + "</r>", options);
    try (PreviousEngine previous = of(KeptEngine.running(EngineVersion.own()))) {
      SuperstepExecutor executor =
          step ->
              step.tasks().stream()
                  .map(task -> {
                    assertThat(previous.planned(step.shared())).isTrue();
                    var chunk = (ChunkFile) document.chunks().get(task.chunk());
                    return previous.call(engine -> {
                      assertThat(engine.getClass().getClassLoader())
                          .isInstanceOf(EngineLoader.class);
                      return isApart
                          ? engine.runApart(step.shared(), chunk.bytes(), task.input())
                          : engine.run(
                              step.shared(),
                              task.chunk(),
                              chunk,
                              chunk.bytes(),
                              task.input(),
                              false,
                              () -> false);
                    });
                  })
                  .toList();

      Answer answer =
          Query.parse("count(//a/b)").run(document.manifest(), Page.FIRST, executor).answer();

      assertThat(((Answer.Scalar) answer).value().text()).isEqualTo("200");
    }
  }

  @Test
  void oneThatCannotBeLoadedLeavesItsTasksToOtherWorkers() {
    int other = EngineVersion.own() - 1;
    try (PreviousEngine previous = of(new KeptEngine(other, List.of(dir.resolve("lost.jar"))))) {
      assertThat(previous.versions()).containsExactly(EngineVersion.own(), other);

      assertThatThrownBy(() -> previous.call(engine -> engine.serve(new byte[0])))
          .isInstanceOfSatisfying(
              SpinecutException.class,
              error -> {
                assertThat(error.code()).isEqualTo("ENGINE_MISMATCH");
                assertThat(error.retryable()).isTrue();
              });
      assertThat(previous.versions()).containsExactly(EngineVersion.own());
    }
  }
}

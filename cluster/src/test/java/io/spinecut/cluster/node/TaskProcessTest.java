package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.ChunkFile;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskProcessTest {
  private static Answer ask(TaskProcess process) {
    var options = IngestOptions.of(Format.XML).withChunkBytes(512);
    var document = LocalIngest.inMemory("<r>" + "<a><b/></a>".repeat(200) + "</r>", options);
    SuperstepExecutor executor =
        superstep ->
            superstep.tasks().stream()
                .map(task -> {
                  MemorySegment file = ((ChunkFile) document.chunks().get(task.chunk())).bytes();
                  return process.run(superstep.shared(), file, task.input());
                })
                .toList();
    return Query.parse("count(//a/b)").run(document.manifest(), Page.FIRST, executor).answer();
  }

  @Test
  void anInnocentTaskGivesItsOutput() {
    try (TaskProcess process = new TaskProcess()) {
      assertThat(((Answer.Scalar) ask(process)).value().text()).isEqualTo("200");
    }
  }

  @Test
  void aTaskThatEndsTheProcessIsNamedAndNotRetried() {
    try (TaskProcess process = new TaskProcess(List.of("sh", "-c", "echo a fatal error"))) {
      assertThatThrownBy(() -> ask(process))
          .isInstanceOfSatisfying(
              SpinecutException.class,
              error -> {
                assertThat(error.code()).isEqualTo(Failures.ENDS_ITS_PROCESS);
                assertThat(error.retryable()).isFalse();
              });
    }
  }
}

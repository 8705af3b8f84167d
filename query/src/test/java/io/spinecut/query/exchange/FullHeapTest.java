package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whether a task that finds the heap full is refused for good. */
class FullHeapTest {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory("<r><a k='1'/><a k='2'/></r>", IngestOptions.of(Format.XML));

  @TempDir Path dir;

  @Test
  void notWhileAnotherQueryHoldsMuchOnItsWorker() {
    try (var runs = new RunStore(dir, HEAP, () -> Long.MAX_VALUE)) {
      byte[] run = new byte[1 << 20];
      runs.put(1, 1, null, run, 100);
      assertThat(refusal(runs).code()).isEqualTo("QUERY_OUT_OF_MEMORY");

      for (long held = 0; held < HEAP / 32; held += run.length) {
        runs.put(2, 1, null, run, run.length);
      }
      assertThat(refusal(runs).code()).isEqualTo("OUT_OF_MEMORY");
      assertThat(refusal(runs).retryable()).isTrue();
      assertThat(runs.bytesBesides(2)).isEqualTo(100);

      runs.drop(2);
      assertThat(refusal(runs).code()).isEqualTo("QUERY_OUT_OF_MEMORY");
    }
  }

  /** Its task asks for the whole heap between two tiles. */
  private static SpinecutException refusal(RunStore runs) {
    var runner = new TaskRunner(FolderShelf::open, Site.alone(runs));
    SuperstepExecutor executor =
        superstep ->
            superstep.tasks().stream()
                .map(task ->
                    runner.run(
                        superstep.shared(),
                        DOCUMENT.chunks().get(task.chunk()),
                        task.input(),
                        () -> {
                          Heap.expect(HEAP);
                          return false;
                        }))
                .toList();
    return catchThrowableOfType(
        SpinecutException.class,
        () ->
            Query.parse("sum(//a[@k > 1]/(@k * @k))")
                .run(DOCUMENT.manifest(), Page.FIRST, executor));
  }
}

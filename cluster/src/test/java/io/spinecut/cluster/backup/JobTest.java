package io.spinecut.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class JobTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  private record Client(boolean waits) implements Backups.Waiter {
    @Override
    public <T> T carryOut(Function<Catalog, T> change) {
      if (!waits) {
        throw SpinecutException.unavailable(Refusals.OVERTAKEN, "it has left");
      }
      return change.apply(InProcessCatalog.create());
    }
  }

  @Test
  void onlyARequestWhoseClientWaitsCommits() {
    var job = new Job();
    var commits = new AtomicInteger();
    Thread.startVirtualThread(() -> {
      int versions = job.whileAwaited(_ -> commits.incrementAndGet());
      job.finish(new Backups.Summary("", 1, versions, 0, 0, List.of(), Optional.empty()));
    });
    assertThat(job.await(Map.of(), new Client(false), LONG)).isInstanceOf(Backups.Running.class);
    assertThat(commits).hasValue(0);
    assertThat(job.await(Map.of(), new Client(true), LONG)).isInstanceOf(Backups.Summary.class);
    assertThat(commits).hasValue(1);
  }
}

package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Superstep;
import io.spinecut.query.SuperstepExecutor;
import io.spinecut.tree.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Runs one query's supersteps on the workers. Other threads may watch it or stop it. */
public final class ClusterExecutor implements SuperstepExecutor {
  private final Dispatcher dispatcher;
  private final Job job;

  // Guarded by the dispatcher's lock.
  private final List<SuperstepStats> ended = new ArrayList<>();
  private @Nullable SuperstepRun current;
  private @Nullable SpinecutException stopReason;

  ClusterExecutor(Dispatcher dispatcher, Job job) {
    this.dispatcher = dispatcher;
    this.job = job;
  }

  @Override
  public List<byte[]> run(Superstep superstep) {
    job.locations().refresh();
    SuperstepRun run =
        dispatcher.call(scheduler -> {
          if (stopReason != null) {
            throw stopReason;
          }
          current = scheduler.start(job, superstep);
          return current;
        });
    try {
      return run.result().join();
    } catch (CompletionException e) {
      throw RpcErrors.fromStatus(e);
    } finally {
      dispatcher.run(scheduler -> {
        ended.add(scheduler.stats(run));
        current = null;
      });
    }
  }

  /** Makes the running superstep, and any later one, throw {@code reason}. */
  public void stop(SpinecutException reason) {
    dispatcher.run(scheduler -> {
      stopReason = reason;
      if (current != null) {
        scheduler.abandon(current, reason);
      }
    });
  }

  /** The supersteps so far, the running one included. */
  public List<SuperstepStats> timeline() {
    return dispatcher.call(scheduler -> {
      List<SuperstepStats> timeline = new ArrayList<>(ended);
      if (current != null) {
        timeline.add(scheduler.stats(current));
      }
      return timeline;
    });
  }
}

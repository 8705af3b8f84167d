package io.spinecut.cluster.scheduler;

import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Offered;
import io.spinecut.cluster.scheduler.proto.PracticeGrpc;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tasks of recent real queries, which a worker runs on its own chunks while it warms up. Samples
 * alone leave cold whatever code the cluster's own documents and queries take. Nobody waits for
 * these tasks, and their outputs are dropped. {@link PracticeOffers} sends them.
 */
public final class Practice extends PracticeGrpc.PracticeImplBase implements RpcServer.NonBlocking {
  static final int MOST_TASKS = 128;
  static final int LARGEST_REQUEST_BYTES = 32 << 10;

  /** A quick task is repeated for this long in a round, so that its code counts as hot. */
  private static final long TURN_NANOS = 10_000_000;

  /** The rest of a long task would only run the same code again. */
  private static final long LONGEST_TASK_NANOS = 200_000_000;

  private final TaskService.Engine engine;
  private final Deque<TaskRequest> newest = new ArrayDeque<>();
  private boolean over;

  /** The engine must keep no groups and store no rows, since the queries have ended. */
  public Practice(TaskService.Engine engine) {
    this.engine = engine;
  }

  @Override
  public void offer(TaskRequest request, StreamObserver<Offered> reply) {
    keep(request);
    reply.onNext(Offered.getDefaultInstance());
    reply.onCompleted();
  }

  private synchronized void keep(TaskRequest request) {
    if (!over) {
      newest.addLast(request);
      if (newest.size() > MOST_TASKS) {
        newest.removeFirst();
      }
    }
  }

  private synchronized List<TaskRequest> kept() {
    return List.copyOf(newest);
  }

  /** Gives each task that it holds a turn, for as long as {@code awaitTurn} grants them. */
  public void runRound(BooleanSupplier awaitTurn) {
    for (TaskRequest request : kept()) {
      if (!awaitTurn.getAsBoolean()) {
        return;
      }
      try {
        repeat(request);
      } catch (RuntimeException | OutOfMemoryError cutShort) {
        // Its time is up, its chunk has gone or the heap is short. No query depends on it.
      }
    }
  }

  private void repeat(TaskRequest request) {
    byte[] shared = request.getShared().toByteArray();
    long start = System.nanoTime();
    do {
      var _ =
          engine.run(
              request.getUpload(),
              request.getTasks(0),
              shared,
              () -> System.nanoTime() - start > LONGEST_TASK_NANOS);
    } while (System.nanoTime() - start < TURN_NANOS);
  }

  /** Drops its tasks, and takes no more. */
  public synchronized void end() {
    over = true;
    newest.clear();
  }
}

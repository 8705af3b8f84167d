package io.spinecut.bench.designs;

import io.spinecut.query.model.Superstep;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.tree.Layout;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A query whose driver waits on a thread of its own, while the caller runs its supersteps. */
final class SteppedQuery {
  private record Request(Superstep superstep, CompletableFuture<List<byte[]>> outputs) {}

  private volatile CompletableFuture<Optional<Request>> request = new CompletableFuture<>();

  SteppedQuery(CheckedQuery query, Layout layout) {
    var _ =
        CompletableFuture.runAsync(
                () -> Engine.check(query, layout, this::await), Thread::startVirtualThread)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                request.complete(Optional.empty());
              } else {
                request.completeExceptionally(failure);
              }
            });
  }

  private List<byte[]> await(Superstep superstep) {
    CompletableFuture<List<byte[]>> outputs = new CompletableFuture<>();
    request.complete(Optional.of(new Request(superstep, outputs)));
    return outputs.join();
  }

  /** The superstep to run, or none once the right answer is in. A wrong answer throws. */
  Optional<Superstep> pending() {
    return request.join().map(Request::superstep);
  }

  /** Ends the pending superstep. */
  void deliver(List<byte[]> outputs) {
    Request served = request.join().orElseThrow();
    request = new CompletableFuture<>();
    served.outputs.complete(outputs);
  }
}

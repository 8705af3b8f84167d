package io.spinecut.cluster.scheduler;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The one stream that carries all of a coordinator's calls to a worker. A stream for each call
 * would cost more than many calls' tasks do. Its other end is a {@link Session}.
 */
final class Link extends ClientCall.Listener<TaskResults> {
  private static final CallOptions ON_EVENT_LOOP = CallOptions.DEFAULT.withExecutor(Runnable::run);

  private final Channel channel;
  private final Runnable moved;
  private final Map<Long, SentCall> calls = new ConcurrentHashMap<>();
  private @Nullable ClientCall<Order, TaskResults> stream;
  private volatile @Nullable SpinecutException broken;

  /** The highest number of a call that a batch has named. Only the event loop uses it. */
  private long newestHeard;

  /** {@code moved} is told when the request or the cancel of a call that is over has arrived. */
  Link(Channel channel, Runnable moved) {
    this.moved = moved;
    this.channel = channel;
  }

  /** Whether it can still take calls, and leads where this channel does. */
  boolean serves(Channel wanted) {
    return broken == null && channel.authority().equals(wanted.authority());
  }

  /** Sends a call's request, or throws. */
  synchronized void start(long number, SentCall call, Order request) {
    if (stream == null && broken == null) {
      // It must not share the fate of whatever call this thread is serving.
      Context previous = Context.ROOT.attach();
      try {
        stream = channel.newCall(TasksGrpc.getServeMethod(), ON_EVENT_LOOP);
        stream.start(this, new Metadata());
        stream.request(Integer.MAX_VALUE);
      } finally {
        Context.ROOT.detach(previous);
      }
    }
    if (broken != null) {
      throw broken;
    }
    calls.put(number, call);
    send(request);
  }

  synchronized void send(Order order) {
    if (stream != null && broken == null) {
      stream.sendMessage(order);
    }
  }

  synchronized void cancel(long number) {
    if (calls.remove(number) == null) {
      return;
    }
    if (calls.isEmpty() && stream != null && !stream.isReady()) {
      // Requests that a paused worker doesn't read would pile up.
      close();
    } else {
      send(Order.newBuilder().setCancelled(number).build());
    }
  }

  /** Its calls end as lost. */
  synchronized void close() {
    if (broken == null) {
      broken = SentCall.ENDED_EARLY;
      if (stream != null) {
        stream.cancel("not needed", null);
      }
    }
  }

  @Override
  public void onMessage(TaskResults batch) {
    SentCall call =
        batch.getLast() ? calls.remove(batch.getNumber()) : calls.get(batch.getNumber());
    if (call != null) {
      call.receive(batch);
    } else if (batch.getLast() || batch.getNumber() > newestHeard || hasResults(batch)) {
      moved.run();
    }
    newestHeard = Math.max(newestHeard, batch.getNumber());
  }

  private static boolean hasResults(TaskResults batch) {
    return batch.getResultsCount() > 0 || !batch.getPacked().getOutputs().isEmpty();
  }

  /** This may come inside {@link #start}, and the calls' retries take the locks of other links. */
  @Override
  public void onClose(Status status, Metadata trailers) {
    SpinecutException cause =
        status.isOk() || status.getCode() == Status.Code.CANCELLED
            ? SentCall.ENDED_EARLY
            : RpcErrors.fromStatus(status.asRuntimeException(trailers));
    List<SentCall> lost;
    synchronized (this) {
      broken = cause;
      lost = List.copyOf(calls.values());
      calls.clear();
    }
    if (!lost.isEmpty()) {
      Thread.ofPlatform()
          .daemon()
          .name("lost-calls")
          .start(() -> lost.forEach(call -> call.fail(cause)));
    }
  }
}

package io.spinecut.cluster.results;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.spinecut.cluster.results.proto.Bytes;
import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.MergeRequest;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.rpc.BulkMessages;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls another worker over gRPC. */
record RemoteKeeping(Function<String, Channel> channels, String address) implements Keeping {
  /** The code of a put that was given up on a worker that may only be paused. */
  static final String SILENT = "WORKER_SILENT";

  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration BETWEEN_PINGS = Duration.ofSeconds(1);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);
  private static final int MOST_REPEATS = 3;

  /** A call that breaks this long after its first break is not repeated again. */
  private static final Duration REPEATING = Duration.ofSeconds(5);

  private static final MethodDescriptor<GetRequest, byte[]> GET =
      BulkMessages.replyingBytes(ResultsGrpc.getGetMethod());

  @Override
  public void put(PutRequest request) {
    var _ = despiteBreaks(() -> putOnce(request));
  }

  /** A task's thread waits for this, so it waits for a slow disk but not for a silent worker. */
  private Bytes putOnce(PutRequest request) {
    Future<Bytes> reply =
        ClientCalls.futureUnaryCall(
            channels.apply(address).newCall(ResultsGrpc.getPutMethod(), within(FILE_TIMEOUT)),
            request);
    try {
      while (!succeedsSoon(reply)) {
        if (isSilent() && !reply.isDone()) {
          throw SpinecutException.unavailable(SILENT, "the worker does not answer");
        }
      }
      return Bytes.getDefaultInstance();
    } finally {
      reply.cancel(true);
    }
  }

  private static boolean succeedsSoon(Future<Bytes> reply) {
    try {
      reply.get(BETWEEN_PINGS.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  /** An earlier release refuses the ping, which is an answer too. A failure to connect is none. */
  private boolean isSilent() {
    return ping(within(PING_TIMEOUT).withWaitForReady()) == Status.Code.DEADLINE_EXCEEDED;
  }

  /** This doesn't wait for a worker that refuses connections. */
  private boolean answers() {
    Status.Code reply = ping(within(PING_TIMEOUT));
    return reply == Status.Code.OK || reply == Status.Code.UNIMPLEMENTED;
  }

  private Status.Code ping(CallOptions options) {
    try {
      var _ =
          ClientCalls.blockingUnaryCall(
              channels.apply(Channels.aside(address)),
              ResultsGrpc.getPingMethod(),
              options,
              Bytes.getDefaultInstance());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  /** Repeats a call whose connection broke, if the worker is still there. */
  private <R> R despiteBreaks(Supplier<R> call) {
    long lastChance = 0;
    for (int repeats = 0; ; repeats++) {
      try {
        return call.get();
      } catch (SpinecutException e) {
        long now = System.nanoTime();
        if (repeats == 0) {
          lastChance = now + REPEATING.toNanos();
        }
        if (!isBreak(e) || repeats == MOST_REPEATS || now - lastChance > 0 || !answers()) {
          throw e;
        }
      }
    }
  }

  /** Whether the connection broke or couldn't be made. A call that was only late is neither. */
  static boolean isBreak(SpinecutException failure) {
    return failure.code().equals("NODE_UNREACHABLE")
        && Status.fromThrowable(failure).getCode() != Status.Code.DEADLINE_EXCEEDED;
  }

  private static CallOptions within(Duration timeout) {
    return CallOptions.DEFAULT.withDeadlineAfter(timeout);
  }

  @Override
  public byte[] get(GetRequest request) {
    return call(GET, FILE_TIMEOUT, request);
  }

  @Override
  public byte[] merge(MergeRequest request) {
    return despiteBreaks(() -> call(ResultsGrpc.getMergeMethod(), MERGE_TIMEOUT, request))
        .getData()
        .toByteArray();
  }

  private <Q, R> R call(MethodDescriptor<Q, R> method, Duration timeout, Q request) {
    try {
      return ClientCalls.blockingUnaryCall(
          channels.apply(address), method, within(timeout), request);
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }
}

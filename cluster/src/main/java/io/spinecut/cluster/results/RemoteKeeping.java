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

/** Calls another worker over gRPC. */
record RemoteKeeping(Function<String, Channel> channels, String address) implements Keeping {
  /** The code of a put that was given up on a worker that may only be paused. */
  static final String SILENT = "WORKER_SILENT";

  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration BETWEEN_PINGS = Duration.ofSeconds(1);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);

  private static final MethodDescriptor<GetRequest, byte[]> GET =
      BulkMessages.replyingBytes(ResultsGrpc.getGetMethod());

  /** A task's thread waits for this, so it waits for a slow disk but not for a silent worker. */
  @Override
  public void put(PutRequest request) {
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
    try {
      var _ =
          ClientCalls.blockingUnaryCall(
              channels.apply(Channels.aside(address)),
              ResultsGrpc.getPingMethod(),
              within(PING_TIMEOUT).withWaitForReady(),
              Bytes.getDefaultInstance());
      return false;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED;
    }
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
    return call(ResultsGrpc.getMergeMethod(), MERGE_TIMEOUT, request).getData().toByteArray();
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

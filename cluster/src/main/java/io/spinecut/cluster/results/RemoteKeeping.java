package io.spinecut.cluster.results;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.MergeRequest;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.rpc.BulkMessages;
import io.spinecut.cluster.rpc.RpcErrors;
import java.time.Duration;

/** Calls another worker over gRPC. */
record RemoteKeeping(Channel channel) implements Keeping {
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(30);

  private static final MethodDescriptor<GetRequest, byte[]> GET =
      BulkMessages.replyingBytes(ResultsGrpc.getGetMethod());

  @Override
  public void put(PutRequest request) {
    var _ = call(ResultsGrpc.getPutMethod(), FILE_TIMEOUT, request);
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
          channel, method, CallOptions.DEFAULT.withDeadlineAfter(timeout), request);
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }
}

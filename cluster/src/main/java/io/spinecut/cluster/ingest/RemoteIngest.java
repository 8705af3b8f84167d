package io.spinecut.cluster.ingest;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.spinecut.cluster.ingest.proto.ConvertRequest;
import io.spinecut.cluster.ingest.proto.ExtractRequest;
import io.spinecut.cluster.ingest.proto.IngestGrpc;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.ingest.proto.SealRequest;
import io.spinecut.cluster.ingest.proto.SliceMessage;
import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.rpc.BulkMessages;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.RemoteStorage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Calls a worker's {@link IngestService} over gRPC. */
public final class RemoteIngest implements IngestService {
  /**
   * Computing queues behind other slices and gives way to queries, so it gets this many timeouts. A
   * worker that is paused or cut off is noticed sooner, by the coordinator's heartbeats.
   */
  private static final int PATIENCE = 12;

  private static final int WRITE_AHEAD_BYTES = 1 << 20;

  private static final MethodDescriptor<ExtractRequest, byte[]> EXTRACT =
      BulkMessages.replyingBytes(IngestGrpc.getExtractMethod());

  private final Channel channel;
  private final Duration timeout;
  private final Runnable giveWay;

  public RemoteIngest(Channel channel, Duration timeout) {
    this(channel, timeout, () -> {});
  }

  /** {@code giveWay} may hold back each page of a slice. */
  public RemoteIngest(Channel channel, Duration timeout, Runnable giveWay) {
    this.giveWay = giveWay;
    this.channel = channel;
    this.timeout = timeout;
  }

  @Override
  public Product tokenize(TokenizeRequest request, List<ByteBuffer> payload) {
    var stub =
        IngestGrpc.newBlockingV2Stub(channel)
            .withDeadlineAfter(timeout.multipliedBy(PATIENCE))
            .withOnReadyThreshold(WRITE_AHEAD_BYTES);
    BlockingClientCall<SliceMessage, Product> call = stub.tokenizeInTurn();
    try {
      if (!awaitTurn(call, request)) {
        call = stub.tokenize();
      }
      call.write(SliceMessage.newBuilder().setRequest(request).build());
      for (ByteBuffer page : payload) {
        giveWay.run();
        call.write(
            SliceMessage.newBuilder().setData(UnsafeByteOperations.unsafeWrap(page)).build());
      }
      call.halfClose();
      Product product = Objects.requireNonNull(call.read());
      call.read();
      return product;
    } catch (StatusException e) {
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      call.cancel("interrupted", e);
      throw Concurrency.interrupted();
    }
  }

  /** Returns false if the worker gives no turns, as during a rolling upgrade. */
  private static boolean awaitTurn(
      BlockingClientCall<SliceMessage, Product> call, TokenizeRequest request)
      throws StatusException, InterruptedException {
    try {
      long bytes = IngestEndpoint.heapBytes(request);
      call.write(SliceMessage.newBuilder().setClaimedBytes(bytes).build());
      call.read();
      return true;
    } catch (StatusException e) {
      if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public ByteBuffer extract(ExtractRequest request) {
    long extraSeconds = RemoteStorage.seconds(FileName.parse(request.getDraft()).length());
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout.plusSeconds(extraSeconds));
    RunBytes run = new RunBytes();
    try {
      ClientCalls.blockingServerStreamingCall(channel, EXTRACT, options, request)
          .forEachRemaining(block -> {
            run.write(block, 0, block.length);
            Buffers.SHARED.give(block);
          });
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
    return run.finish();
  }

  @Override
  public Product seal(SealRequest request) {
    return compute(stub -> stub.seal(request));
  }

  @Override
  public Product convert(ConvertRequest request) {
    return compute(stub -> stub.convert(request));
  }

  @Override
  public Product probe(ProbeRequest request) {
    return compute(stub -> stub.probe(request));
  }

  @Override
  public Product rewrite(RewriteRequest request) {
    return compute(stub -> stub.rewrite(request));
  }

  private Product compute(Function<IngestGrpc.IngestBlockingStub, Product> call) {
    try {
      return call.apply(
          IngestGrpc.newBlockingStub(channel).withDeadlineAfter(timeout.multipliedBy(PATIENCE)));
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }
}

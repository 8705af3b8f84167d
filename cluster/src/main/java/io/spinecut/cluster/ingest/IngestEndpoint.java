package io.spinecut.cluster.ingest;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.BindableService;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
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
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.Block;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.source.Bytes;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves an {@link IngestWorker} over gRPC. A call waits until its memory is free. A slice is sent
 * only then, since the network would buffer megabytes of each that waits.
 */
public final class IngestEndpoint implements BindableService {
  private static final int BLOCK_BYTES = 256 << 10;

  /** What a tokenizer or a sealer needs besides its input. */
  private static final int WORKING_BYTES = 8 << 20;

  private static final long READY_POLL_NANOS = 500_000;

  private final IngestWorker worker;
  private final Room memory;

  /** One call is always let in, however large it is. */
  public IngestEndpoint(IngestWorker worker, long memoryBytes) {
    this.worker = worker;
    this.memory = MemoryUse.SLICES.room(memoryBytes);
  }

  /** What a slice takes while it is on a worker. */
  static long heapBytes(TokenizeRequest request) {
    return request.getPayloadBytes() + Prolog.heapBytes(request.getProlog().size());
  }

  private Room.Place reserve(long bytes) {
    try {
      return memory.enter(bytes + WORKING_BYTES);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  @Override
  public ServerServiceDefinition bindService() {
    var tokenize = IngestGrpc.getTokenizeMethod();
    var inTurn = IngestGrpc.getTokenizeInTurnMethod();
    return ServerServiceDefinition.builder(IngestGrpc.SERVICE_NAME)
        .addMethod(
            tokenize.toBuilder(BulkMessages.UNPARSED, tokenize.getResponseMarshaller()).build(),
            ServerCalls.asyncClientStreamingCall(IncomingSlice::new))
        .addMethod(
            inTurn.toBuilder(BulkMessages.UNPARSED, inTurn.getResponseMarshaller()).build(),
            ServerCalls.asyncBidiStreamingCall(IncomingSlice::new))
        .addMethod(
            IngestGrpc.getExtractMethod(), ServerCalls.asyncServerStreamingCall(this::extract))
        .addMethod(IngestGrpc.getSealMethod(), ServerCalls.asyncUnaryCall(this::seal))
        .addMethod(IngestGrpc.getConvertMethod(), ServerCalls.asyncUnaryCall(this::convert))
        .addMethod(IngestGrpc.getProbeMethod(), ServerCalls.asyncUnaryCall(this::probe))
        .addMethod(IngestGrpc.getRewriteMethod(), ServerCalls.asyncUnaryCall(this::rewrite))
        .build();
  }

  /** Takes {@link SliceMessage}s, and parses them up to the request. */
  private final class IncomingSlice implements StreamObserver<InputStream> {
    private final StreamObserver<Product> reply;
    private TokenizeRequest request = TokenizeRequest.getDefaultInstance();
    private byte[] buffer = {};
    private int received;
    private Room.@Nullable Place place;
    private boolean hasRequest;
    private boolean failed;

    IncomingSlice(StreamObserver<Product> reply) {
      this.reply = reply;
      // If onNext throws, gRPC calls neither onError nor onCompleted.
      ((ServerCallStreamObserver<Product>) reply).setOnCloseHandler(this::release);
    }

    @Override
    public void onNext(InputStream message) {
      if (failed) {
        return;
      }
      if (hasRequest) {
        received += BulkMessages.copy(message, buffer, received);
        return;
      }
      try {
        begin(SliceMessage.parseFrom(message));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (OutOfMemoryError e) {
        failed = true;
        release();
        reply.onError(RpcErrors.toStatus(Heap.full()));
      }
    }

    private void begin(SliceMessage message) {
      if (!message.hasRequest()) {
        place = reserve(message.getClaimedBytes());
        reply.onNext(Product.getDefaultInstance());
        return;
      }
      request = message.getRequest();
      hasRequest = true;
      place = place != null ? place : reserve(heapBytes(request));
      buffer = Buffers.SHARED.take(request.getPayloadBytes() + Bytes.PADDING);
    }

    @Override
    public void onCompleted() {
      if (failed) {
        return;
      }
      try {
        Replies.unary(
            reply,
            () -> {
              if (received != request.getPayloadBytes()) {
                throw SpinecutException.unavailable("SHORT_SLICE", "part of a slice is missing");
              }
              return worker.tokenize(request, buffer, this::release);
            });
      } finally {
        release();
      }
    }

    @Override
    public void onError(Throwable cancelled) {
      release();
    }

    private void release() {
      if (place != null) {
        Buffers.SHARED.give(buffer);
        place.close();
        place = null;
      }
    }
  }

  private void seal(SealRequest request, StreamObserver<Product> reply) {
    // The runs that come in cost no more than the draft's own, and are copied once.
    Replies.unary(
        reply,
        () ->
            within(
                2 * FileName.parse(request.getOwn().getFile()).length(),
                () -> worker.seal(request)));
  }

  /** Besides a sealer's memory, it has one old tile decoded. */
  private void convert(ConvertRequest request, StreamObserver<Product> reply) {
    Replies.unary(reply, () -> within(WORKING_BYTES, () -> worker.convert(request)));
  }

  private void probe(ProbeRequest request, StreamObserver<Product> reply) {
    Replies.unary(reply, () -> within(0, () -> worker.probe(request)));
  }

  private void rewrite(RewriteRequest request, StreamObserver<Product> reply) {
    Replies.unary(reply, () -> within(bytesFor(request), () -> worker.rewrite(request)));
  }

  /** A rewrite's drafts are on the heap, and are copied once. */
  public static long bytesFor(RewriteRequest request) {
    long read =
        request.getInputsList().stream()
            .mapToLong(it -> FileName.parse(it.getFile()).length())
            .sum();
    return WORKING_BYTES + 3 * read;
  }

  /** Does work that needs so many bytes, once they are free. */
  public <T> T within(long bytes, Supplier<T> work) {
    try (var _ = reserve(bytes)) {
      return work.get();
    }
  }

  /** It reserves nothing: sealers that hold memory wait for it, and it only streams. */
  private void extract(ExtractRequest request, StreamObserver<Block> reply) {
    try {
      var out =
          new BufferedOutputStream(
              new Blocks((ServerCallStreamObserver<Block>) reply), BLOCK_BYTES);
      worker.extract(request, out);
      out.flush();
    } catch (IOException | RuntimeException e) {
      reply.onError(RpcErrors.toStatus(e));
      return;
    }
    reply.onCompleted();
  }

  /** Sends what is written, no faster than the caller reads it. */
  private static final class Blocks extends OutputStream {
    private final ServerCallStreamObserver<Block> reply;

    Blocks(ServerCallStreamObserver<Block> reply) {
      this.reply = reply;
      reply.setOnReadyThreshold(4 * BLOCK_BYTES);
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      // gRPC runs no callback of a call while its handler is running, so this has to poll.
      while (!reply.isReady()) {
        if (reply.isCancelled()) {
          throw SpinecutException.unavailable("CALLER_GONE", "the sealer has gone");
        }
        LockSupport.parkNanos(READY_POLL_NANOS);
      }
      // The message is copied before this returns.
      reply.onNext(
          Block.newBuilder()
              .setData(UnsafeByteOperations.unsafeWrap(bytes, offset, length))
              .build());
    }
  }
}

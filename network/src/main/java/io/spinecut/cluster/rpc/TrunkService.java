package io.spinecut.cluster.rpc;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.proto.CarriedCall;
import io.spinecut.cluster.rpc.proto.CarriedReply;
import io.spinecut.cluster.rpc.proto.TrunksGrpc;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The server's end of a {@link Trunk}. A handler's context is the whole stream's. */
final class TrunkService extends TrunksGrpc.TrunksImplBase implements RpcServer.NonBlocking {
  private final Map<String, ServerMethodDefinition<?, ?>> methods;

  /** The services' handlers must not block. */
  TrunkService(List<ServerServiceDefinition> services) {
    methods =
        services.stream()
            .flatMap(service -> service.getMethods().stream())
            .filter(
                each -> each.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY)
            .collect(
                Collectors.toMap(
                    each -> each.getMethodDescriptor().getFullMethodName(), each -> each));
  }

  @Override
  public StreamObserver<CarriedCall> carry(StreamObserver<CarriedReply> replies) {
    // With a handler, gRPC drops the replies to a caller that has gone, and doesn't throw.
    ((ServerCallStreamObserver<CarriedReply>) replies).setOnCancelHandler(() -> {});
    Line line = new Line(replies);
    line.send(CarriedReply.newBuilder());
    return line;
  }

  private final class Line implements StreamObserver<CarriedCall> {
    private final StreamObserver<CarriedReply> replies;

    Line(StreamObserver<CarriedReply> replies) {
      this.replies = replies;
    }

    @Override
    public void onNext(CarriedCall call) {
      try {
        ServerMethodDefinition<?, ?> method = methods.get(call.getMethod());
        if (method == null) {
          throw Status.UNIMPLEMENTED.withDescription(call.getMethod()).asRuntimeException();
        }
        serve(method, call);
      } catch (RuntimeException e) {
        fail(call.getNumber(), e);
      }
    }

    private <Q, R> void serve(ServerMethodDefinition<Q, R> method, CarriedCall call) {
      MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
      ServerCall.Listener<Q> handler =
          method
              .getServerCallHandler()
              .startCall(new Served<>(this, descriptor, call), new Metadata());
      handler.onMessage(descriptor.parseRequest(call.getRequest().newInput()));
      handler.onHalfClose();
    }

    void fail(long number, RuntimeException cause) {
      SpinecutException error = RpcErrors.fromStatus(cause);
      send(
          CarriedReply.newBuilder()
              .setNumber(number)
              .setFailure(
                  CarriedReply.Failure.newBuilder()
                      .setKind(error.kind().name())
                      .setCode(error.code())
                      .setMessage(String.valueOf(error.getMessage()))));
    }

    synchronized void send(CarriedReply.Builder reply) {
      replies.onNext(reply.build());
    }

    @Override
    public void onError(Throwable callerIsGone) {}

    /** A caller only ever cancels. */
    @Override
    public void onCompleted() {}
  }

  private static final class Served<Q, R> extends ServerCall<Q, R> {
    private final Line line;
    private final MethodDescriptor<Q, R> method;
    private final long number;
    private final int mostBytes;
    private ByteString reply = ByteString.EMPTY;

    Served(Line line, MethodDescriptor<Q, R> method, CarriedCall call) {
      this.line = line;
      this.method = method;
      number = call.getNumber();
      mostBytes = call.getMostReplyBytes() == 0 ? Integer.MAX_VALUE : call.getMostReplyBytes();
    }

    @Override
    public void sendMessage(R message) {
      reply = Trunk.drain(method.streamResponse(message));
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (!status.isOk()) {
        line.fail(number, status.asRuntimeException(trailers));
      } else if (reply.size() > mostBytes) {
        line.fail(number, RpcErrors.tooLarge("a reply has " + reply.size() + " bytes", null));
      } else {
        line.send(CarriedReply.newBuilder().setNumber(number).setReply(reply));
      }
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}
  }
}

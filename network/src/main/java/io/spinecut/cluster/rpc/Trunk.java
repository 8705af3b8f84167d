package io.spinecut.cluster.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.AbstractStub;
import io.spinecut.cluster.rpc.proto.CarriedCall;
import io.spinecut.cluster.rpc.proto.CarriedReply;
import io.spinecut.cluster.rpc.proto.TrunksGrpc;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Carries short unary calls to one node as messages on a stream that stays open, which spares each
 * its headers, its trailers and its timer. {@link TrunkService} is the other end. While that stream
 * is not open, or is backed up, calls go the ordinary way.
 *
 * <p>Such a call must be to a {@link RpcServer.NonBlocking} service, and harmless if it arrives
 * after its caller gave up, since its handler isn't told. Its callbacks run on the network's
 * thread, and its deadline may be noticed a quarter of a second late.
 */
public final class Trunk implements ClientInterceptor {
  /** One frame of HTTP/2. A longer call would hold up those behind it. */
  private static final int MOST_BYTES = 15 << 10;

  /** Less what a {@link CarriedReply} adds. A longer message would end the stream for all. */
  private static final int MOST_REPLY_BYTES = RpcServer.MAX_MESSAGE_BYTES - 32;

  private static final Duration SWEEP = Duration.ofMillis(250);
  private static final CallOptions.Key<Boolean> WANTED =
      CallOptions.Key.createWithDefault("trunk", false);

  private @Nullable Line line;
  private long openedNanos = System.nanoTime() - SWEEP.toNanos();

  Trunk() {}

  /** A stub whose call, of this size, takes the trunk if it can. */
  public static <S extends AbstractStub<S>> S ifShort(S stub, int requestBytes) {
    return requestBytes <= MOST_BYTES ? stub.withOption(WANTED, true) : stub;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Line open = options.getOption(WANTED) ? line(next) : null;
    return open != null && open.takesCalls()
        ? new Carried<>(open, method, options.getDeadline())
        : next.newCall(method, options);
  }

  private synchronized @Nullable Line line(Channel channel) {
    if ((line == null || line.ended != null)
        && System.nanoTime() - openedNanos >= SWEEP.toNanos()) {
      openedNanos = System.nanoTime();
      line = Line.open(channel);
    }
    return line;
  }

  /** Fails the calls under way. */
  void close() {
    Line last;
    synchronized (this) {
      last = line;
    }
    if (last != null) {
      last.cancel();
    }
  }

  static ByteString drain(InputStream message) {
    try (message) {
      return UnsafeByteOperations.unsafeWrap(message.readNBytes(message.available()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One stream, from its opening to its end. */
  private static final class Line extends ClientCall.Listener<CarriedReply> {
    final AtomicLong numbers = new AtomicLong();
    final Map<Long, Carried<?, ?>> calls = new ConcurrentHashMap<>();
    volatile @Nullable Status ended;
    private final ClientCall<CarriedCall, CarriedReply> stream;
    private volatile boolean greeted;
    private boolean cancelled;

    private Line(Channel channel) {
      stream =
          channel.newCall(
              TrunksGrpc.getCarryMethod(), CallOptions.DEFAULT.withExecutor(Runnable::run));
    }

    static Line open(Channel channel) {
      // It must not share the fate of whatever call this thread is serving.
      Context previous = Context.ROOT.attach();
      try {
        Line line = new Line(channel);
        line.stream.start(line, new Metadata());
        line.stream.request(Integer.MAX_VALUE);
        return line;
      } finally {
        Context.ROOT.detach(previous);
      }
    }

    boolean takesCalls() {
      return greeted && ended == null && stream.isReady();
    }

    synchronized void send(CarriedCall call) {
      if (!cancelled) {
        stream.sendMessage(call);
      }
    }

    synchronized void cancel() {
      cancelled = true;
      stream.cancel("not needed", null);
    }

    @Override
    public void onMessage(CarriedReply reply) {
      Carried<?, ?> call = calls.get(reply.getNumber());
      if (call != null) {
        call.receive(reply);
      } else if (!greeted) {
        greeted = true;
        // A coordinator in this process may keep every carrier of virtual threads busy.
        Thread.ofPlatform().daemon().name("trunk-deadlines").start(this::sweep);
      }
    }

    private void sweep() {
      while (ended == null) {
        LockSupport.parkNanos(SWEEP.toNanos());
        calls.values().forEach(Carried::endIfLate);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Status lost = status.isOk() ? Status.UNAVAILABLE : status;
      ended = lost;
      calls.values().forEach(call -> call.end(lost, new Metadata()));
    }
  }

  /** Whoever removes it from its line's calls ends it, so its listener is closed once. */
  private static final class Carried<Q, R> extends ClientCall<Q, R>
      implements Context.CancellationListener {
    private final Line line;
    private final MethodDescriptor<Q, R> method;
    private final @Nullable Deadline deadline;
    private final long number;
    private final Context context = Context.current();
    private Listener<R> listener = new Listener<>() {};

    Carried(Line line, MethodDescriptor<Q, R> method, @Nullable Deadline deadline) {
      this.line = line;
      this.method = method;
      this.deadline = deadline;
      number = line.numbers.incrementAndGet();
    }

    @Override
    public void start(Listener<R> replies, Metadata headers) {
      listener = replies;
      line.calls.put(number, this);
      context.addListener(this, Runnable::run);
      Status ended = line.ended;
      if (ended != null) {
        end(ended, new Metadata());
      }
    }

    @Override
    public void sendMessage(Q request) {
      line.send(
          CarriedCall.newBuilder()
              .setNumber(number)
              .setMethod(method.getFullMethodName())
              .setRequest(drain(method.streamRequest(request)))
              .setMostReplyBytes(MOST_REPLY_BYTES)
              .build());
    }

    void receive(CarriedReply reply) {
      if (reply.hasFailure()) {
        CarriedReply.Failure failure = reply.getFailure();
        StatusRuntimeException error =
            RpcErrors.toStatus(
                new SpinecutException(
                    SpinecutException.Kind.valueOf(failure.getKind()),
                    failure.getCode(),
                    failure.getMessage()));
        end(error.getStatus(), Objects.requireNonNull(error.getTrailers()));
        return;
      }
      R parsed = method.parseResponse(reply.getReply().newInput());
      if (take()) {
        listener.onMessage(parsed);
        listener.onClose(Status.OK, new Metadata());
      }
    }

    void endIfLate() {
      if (deadline != null && deadline.isExpired()) {
        end(Status.DEADLINE_EXCEEDED.withDescription("no reply in time"), new Metadata());
      }
    }

    void end(Status status, Metadata trailers) {
      if (take()) {
        listener.onClose(status, trailers);
      }
    }

    private boolean take() {
      context.removeListener(this);
      return line.calls.remove(number) != null;
    }

    @Override
    public void cancel(@Nullable String why, @Nullable Throwable cause) {
      end(Status.CANCELLED.withDescription(why).withCause(cause), new Metadata());
    }

    @Override
    public void cancelled(Context cancelled) {
      cancel("its context was cancelled", null);
    }

    @Override
    public void request(int replies) {}

    @Override
    public void halfClose() {}
  }
}

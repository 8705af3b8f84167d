package io.spinecut.cluster.rpc;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.Heap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Carries a {@link SpinecutException}'s kind, code and message across a call. */
public final class RpcErrors {
  /** The code for a message over {@link RpcServer#MAX_MESSAGE_BYTES}, which no retry cures. */
  public static final String MESSAGE_TOO_LARGE = "MESSAGE_TOO_LARGE";

  private static final Metadata.Key<String> KIND =
      Metadata.Key.of("spinecut-kind", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> CODE =
      Metadata.Key.of("spinecut-code", Metadata.ASCII_STRING_MARSHALLER);

  /** Messages travel percent-encoded in trailers, which have a size limit. */
  private static final int MAX_MESSAGE_CHARS = 2_000;

  private RpcErrors() {}

  /** What a service passes to {@code onError}. */
  public static StatusRuntimeException toStatus(Throwable failure) {
    SpinecutException error = fromStatus(failure);
    Metadata trailers = new Metadata();
    trailers.put(KIND, error.kind().name());
    trailers.put(CODE, error.code());
    String message = String.valueOf(error.getMessage());
    return (error.retryable() ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION)
        .withDescription(message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS)))
        .asRuntimeException(trailers);
  }

  /**
   * What the service threw. A failure of the call itself (refused, reset, cancelled, late) is the
   * retryable {@code NODE_UNREACHABLE}, a heap that ran out is retryable too, and anything else is
   * {@code INTERNAL}.
   */
  public static SpinecutException fromStatus(Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof SpinecutException error) {
      return error;
    }
    if (cause instanceof OutOfMemoryError) {
      SpinecutException full = Heap.full();
      return new SpinecutException(full.kind(), full.code(), cause.toString(), cause);
    }
    Status status = Status.fromThrowable(cause);
    Metadata trailers = Status.trailersFromThrowable(cause);
    String kind = trailers == null ? null : trailers.get(KIND);
    String code = trailers == null ? null : trailers.get(CODE);
    if (kind != null && code != null) {
      return new SpinecutException(
          Kind.valueOf(kind), code, String.valueOf(status.getDescription()), cause);
    }
    if (trailers == null && status.getCode() == Status.Code.UNKNOWN) {
      return new SpinecutException(Kind.INTERNAL, "INTERNAL", cause.toString(), cause);
    }
    if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && String.valueOf(status.getDescription()).contains("exceeds maximum size")) {
      return tooLarge(String.valueOf(status.getDescription()), cause);
    }
    String detail = status.getCause() == null ? "" : " (" + status.getCause().getMessage() + ")";
    return new SpinecutException(
        Kind.UNAVAILABLE,
        "NODE_UNREACHABLE",
        status.getCode() + ": " + status.getDescription() + detail,
        cause);
  }

  /** It depends on a node's heap, so it must not be recorded as a query's answer. */
  static SpinecutException tooLarge(String detail, @Nullable Throwable cause) {
    return new SpinecutException(
        Kind.INTERNAL,
        MESSAGE_TOO_LARGE,
        "a node takes messages of up to an eighth of its heap and 256 MiB, so give it more heap (%s)"
            .formatted(detail),
        cause);
  }
}

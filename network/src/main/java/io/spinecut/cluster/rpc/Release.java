package io.spinecut.cluster.rpc;

import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.spinecut.tree.error.SpinecutException;
import java.util.Objects;

/**
 * Which release this is. Every call between nodes says so, and a node serves only callers of its
 * own release, the one before and the one after.
 */
public final class Release {
  /** The number, a space and the name. Releases before 0.7.0 send none. */
  static final Metadata.Key<String> HEADER =
      Metadata.Key.of("spinecut-release", Metadata.ASCII_STRING_MARSHALLER);

  private static final String OWN = number() + " " + name();

  private Release() {}

  public static String name() {
    return "0.7.0";
  }

  /** One more than that of the release from which a running cluster can be upgraded to this. */
  public static int number() {
    return 7;
  }

  static ClientInterceptor announcing() {
    Metadata headers = new Metadata();
    headers.put(HEADER, OWN);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  static ServerInterceptor checking() {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String theirs = headers.get(HEADER);
        if (theirs == null || theirs.equals(OWN) || isNeighbour(theirs)) {
          return next.startCall(call, headers);
        }
        StatusRuntimeException refusal = RpcErrors.toStatus(refusal(theirs));
        call.close(refusal.getStatus(), Objects.requireNonNull(refusal.getTrailers()));
        return new ServerCall.Listener<>() {};
      }
    };
  }

  private static boolean isNeighbour(String header) {
    for (int number = number() - 1; number <= number() + 1; number++) {
      if (header.startsWith(number + " ")) {
        return true;
      }
    }
    return false;
  }

  /** Retryable, since another node may be of the caller's release. */
  private static SpinecutException refusal(String header) {
    return SpinecutException.unavailable(
        "INCOMPATIBLE_RELEASE",
        "a node of release %s can't work with one of %s: upgrade the cluster one release at a time"
            .formatted(header.substring(header.indexOf(' ') + 1), name()));
  }
}

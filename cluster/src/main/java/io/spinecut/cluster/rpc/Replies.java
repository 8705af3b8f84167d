package io.spinecut.cluster.rpc;

import io.grpc.stub.StreamObserver;
import io.spinecut.tree.error.SpinecutException;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The body of a unary service method. */
public final class Replies {
  private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

  private Replies() {}

  /** Sends what {@code handler} returns, or what it throws as {@link RpcErrors#toStatus}. */
  public static <T> void unary(StreamObserver<T> observer, Callable<T> handler) {
    T reply;
    try {
      reply = handler.call();
    } catch (Exception e) {
      if (RpcErrors.fromStatus(e).kind() == SpinecutException.Kind.INTERNAL) {
        LOG.error("a call failed", e);
      }
      observer.onError(RpcErrors.toStatus(e));
      return;
    }
    observer.onNext(reply);
    observer.onCompleted();
  }
}

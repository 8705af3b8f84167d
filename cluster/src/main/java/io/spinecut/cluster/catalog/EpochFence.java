package io.spinecut.cluster.catalog;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.proto.CatalogWitnessGrpc;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.tree.error.SpinecutException;
import java.util.Objects;

/**
 * Keeps a node from serving the coordinators of another catalog. A backup holds every member's
 * address, so a catalog that is restored from one calls them all, even if theirs still runs. Each
 * restore begins an epoch. A coordinator names its epoch in every call, and a node serves only the
 * epoch that its {@link Witness} has from the voters that the node itself calls.
 */
public final class EpochFence implements ClientInterceptor, ServerInterceptor {
  private static final Metadata.Key<String> EPOCH =
      Metadata.Key.of("spinecut-epoch", Metadata.ASCII_STRING_MARSHALLER);

  private final Witness witness;

  public EpochFence(Witness witness) {
    this.witness = witness;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> replies, Metadata headers) {
        Mark seen = witness.seen();
        if (seen.getLineage() != 0) {
          headers.put(EPOCH, Long.toString(seen.getEpoch()));
        }
        super.start(replies, headers);
      }
    };
  }

  /** Workers name no epoch, as they call each other only at a coordinator's request. */
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String epoch = headers.get(EPOCH);
    if (epoch == null
        || CatalogWitnessGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())
        || witness.isIn(Long.parseLong(epoch))) {
      return next.startCall(call, headers);
    }
    StatusRuntimeException refusal =
        RpcErrors.toStatus(
            SpinecutException.unavailable(
                "ANOTHER_CATALOG",
                "its 'catalog' setting leads to another catalog, from before or after a restore"));
    call.close(refusal.getStatus(), Objects.requireNonNull(refusal.getTrailers()));
    return new ServerCall.Listener<>() {};
  }
}

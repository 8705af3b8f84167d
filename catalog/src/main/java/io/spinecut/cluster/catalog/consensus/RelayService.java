package io.spinecut.cluster.catalog.consensus;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogRelayGrpc;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.RelayedCommand;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.tree.error.SpinecutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Passes on the commands of a node that reaches this voter, but not its leader. */
final class RelayService extends CatalogRelayGrpc.CatalogRelayImplBase {
  private final Supplier<Replica> replicas;
  private final Function<String, Channel> channels;

  RelayService(Supplier<Replica> replicas, Function<String, Channel> channels) {
    this.replicas = replicas;
    this.channels = channels;
  }

  @Override
  public void relay(RelayedCommand request, StreamObserver<LeaderReply> replies) {
    Replies.unary(replies, () -> relay(request));
  }

  private LeaderReply relay(RelayedCommand request) {
    Replica replica = replicas.get();
    String leader = String.valueOf(replica.division().getInfo().getLeaderId());
    String address = request.getLeaderAddress();
    if (replica.voters().stream()
        .noneMatch(it -> it.getId().equals(leader) && it.getAddress().equals(address))) {
      throw SpinecutException.unavailable("CATALOG_UNAVAILABLE", address + " doesn't lead.");
    }
    return CatalogVoterGrpc.newBlockingStub(channels.apply(address)).submit(request.getCommand());
  }
}

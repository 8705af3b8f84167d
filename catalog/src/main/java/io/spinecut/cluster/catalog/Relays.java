package io.spinecut.cluster.catalog;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogRelayGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.RelayedCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends a command by way of another voter, if the connection to the one that it was meant for
 * fails. A leader that the voters reach stays in office, whoever else is cut off from it.
 */
final class Relays {
  /** The other voter may be paused, and the direct way is not tried again meanwhile. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Function<String, Channel> channels;
  private final VoterAddresses addresses;

  /** Which of the others to ask. It stays until that one fails. */
  private volatile int choice;

  Relays(Function<String, Channel> channels, VoterAddresses addresses) {
    this.channels = channels;
    this.addresses = addresses;
  }

  /** For the direct call's reply. If both ways fail, {@code replies} gets the first failure. */
  StreamObserver<LeaderReply> ifCutOff(
      String address, Command command, StreamObserver<LeaderReply> replies) {
    Context caller = Context.current();
    return onFailure(
        replies,
        failure -> {
          List<String> others =
              addresses.likely().stream().filter(it -> !it.equals(address)).toList();
          if (others.isEmpty()
              || Status.fromThrowable(failure).getCode() != Status.Code.UNAVAILABLE) {
            replies.onError(failure);
            return;
          }
          var request = RelayedCommand.newBuilder().setLeaderAddress(address).setCommand(command);
          StreamObserver<LeaderReply> second =
              onFailure(
                  replies,
                  _ -> {
                    choice = ThreadLocalRandom.current().nextInt(others.size());
                    replies.onError(failure);
                  });
          caller.run(() ->
              CatalogRelayGrpc.newStub(channels.apply(others.get(choice % others.size())))
                  .withDeadlineAfter(PATIENCE)
                  .relay(request.build(), second));
        });
  }

  private static StreamObserver<LeaderReply> onFailure(
      StreamObserver<LeaderReply> replies, Consumer<Throwable> instead) {
    return new StreamObserver<>() {
      @Override
      public void onNext(LeaderReply reply) {
        replies.onNext(reply);
      }

      @Override
      public void onError(Throwable failure) {
        instead.accept(failure);
      }

      @Override
      public void onCompleted() {
        replies.onCompleted();
      }
    };
  }
}

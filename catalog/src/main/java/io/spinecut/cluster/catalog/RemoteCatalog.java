package io.spinecut.cluster.catalog;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc.CatalogVoterStub;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Trunk;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The catalog that a cluster's voters serve. */
public final class RemoteCatalog {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private RemoteCatalog() {}

  /**
   * Makes no call yet. One live address is enough, since voters name one another. A call gives up
   * after 10 s without a leader.
   */
  public static Catalog connect(Channels channels, List<String> addresses) {
    return connect(channels::get, addresses, PATIENCE);
  }

  /** The same for a node, which testifies with each command and notes each result's entry. */
  public static Catalog connect(Channels channels, List<String> addresses, Witness witness) {
    return connect(channels, new VoterAddresses(addresses), witness, null);
  }

  /** The same for a node that may have a voter of its own. */
  public static Catalog connect(
      Channels channels, VoterAddresses addresses, Witness witness, @Nullable OwnVoter own) {
    CatalogClient.Transport leader = toLeader(channels::get, addresses, PATIENCE, own);
    return new CatalogClient(
        command -> {
          Testimony testimony = isOfQuery(command) ? witness.briefTestimony() : witness.testimony();
          Result result = leader.send(command.toBuilder().setTestimony(testimony).build());
          witness.locate(result.getMark(), addresses.seats());
          witness.advance(testimony.getMark(), result.getMark());
          return result;
        },
        new SecureRandom());
  }

  public static Catalog connect(
      Function<String, Channel> channels, List<String> addresses, Duration patience) {
    return new CatalogClient(
        toLeader(channels, new VoterAddresses(addresses), patience, null), new SecureRandom());
  }

  private static CatalogClient.Transport toLeader(
      Function<String, Channel> channels,
      VoterAddresses addresses,
      Duration patience,
      @Nullable OwnVoter own) {
    LeaderCalls calls = new LeaderCalls(channels, addresses);
    Relays relays = new Relays(channels, addresses);
    return command -> {
      Result result =
          calls.callAt(
              patience,
              (address, replies) -> {
                if (own != null && own.isAt(address)) {
                  own.submit(command, replies);
                } else {
                  routed(calls.stub(address), command)
                      .submit(command, relays.ifCutOff(address, command, replies));
                }
              });
      if (own != null) {
        own.noteLeader(calls.leader());
      }
      return result;
    };
  }

  /** The commands that every query waits for take the trunk. Others may have long replies. */
  private static CatalogVoterStub routed(CatalogVoterStub voter, Command command) {
    return isOfQuery(command) ? Trunk.ifShort(voter, command.getSerializedSize()) : voter;
  }

  private static boolean isOfQuery(Command command) {
    return command.hasPin() || command.hasRecord() || command.hasGetQuery();
  }
}

package io.spinecut.cluster.catalog;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.rpc.Channels;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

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
    CatalogClient.Transport leader = toLeader(channels::get, addresses, PATIENCE);
    return new CatalogClient(
        command -> {
          Testimony testimony = witness.testimony();
          Result result = leader.send(command.toBuilder().setTestimony(testimony).build());
          witness.advance(testimony.getMark(), result.getMark());
          return result;
        },
        new SecureRandom());
  }

  public static Catalog connect(
      Function<String, Channel> channels, List<String> addresses, Duration patience) {
    return new CatalogClient(toLeader(channels, addresses, patience), new SecureRandom());
  }

  private static CatalogClient.Transport toLeader(
      Function<String, Channel> channels, List<String> addresses, Duration patience) {
    LeaderCalls calls = new LeaderCalls(channels, addresses);
    return command -> calls.call(patience, (voter, replies) -> voter.submit(command, replies));
  }
}

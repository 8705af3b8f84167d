package io.spinecut.cluster.catalog;

import io.grpc.Channel;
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

  public static Catalog connect(
      Function<String, Channel> channels, List<String> addresses, Duration patience) {
    LeaderCalls calls = new LeaderCalls(channels, addresses);
    return new CatalogClient(
        command -> calls.call(patience, (voter, replies) -> voter.submit(command, replies)),
        new SecureRandom());
  }
}

package io.spinecut.cli.launch;

import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.proto.VoterStatus.State;
import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Lets a local catalog recover when two of its folders were lost while it was down. The three
 * voters that are left would wait for an operator's word that their disks are current. Two empty
 * folders are the whole fault budget, so within it they are; past it, the witnesses still notice.
 */
final class LostVoters {
  private static final int MAJORITY = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private LostVoters() {}

  /** Returns once it is known whether the voters need help, whoever has started them. */
  static void reseat(NodeGroup group) throws IOException, InterruptedException {
    List<NodeProcess> voters = group.nodes(NodeConfig.Role.CATALOG);
    NodeConfig config = voters.getFirst().config();
    try (Channels channels = new Channels(NodeIdentity.load(config.secrets()))) {
      CatalogAdmin admin = new CatalogAdmin(channels, config.catalogAddresses());
      long start = System.nanoTime();
      while (System.nanoTime() - start < PATIENCE.toNanos()) {
        NodeGroup.requireRunning(voters);
        List<VoterStatus> states = admin.status();
        if (count(states, State.LEADER) > 0) {
          return;
        }
        if (count(states, State.UNREACHABLE) == 0) {
          if (count(states, State.JOINING) == voters.size() - MAJORITY) {
            admin.override();
          }
          return;
        }
        Thread.sleep(200);
      }
    }
  }

  private static long count(List<VoterStatus> voters, State state) {
    return voters.stream().filter(voter -> voter.getState() == state).count();
  }
}

package io.spinecut.bench.load;

import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cluster.node.NodeConfig.Role;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** Something that befalls one node at peak. */
enum Fault {
  KILL_WORKER,
  PAUSE_WORKER,
  KILL_COORDINATOR,
  PAUSE_COORDINATOR,
  KILL_LEADER,
  PAUSE_LEADER;

  /** A coordinator is never the catalog's leader too, so that the two faults stay distinct. */
  NodeProcess victim(LocalCluster cluster, RandomGenerator random) throws IOException {
    String leader = cluster.client().status().leader().orElseThrow();
    List<NodeProcess> candidates =
        switch (this) {
          case KILL_WORKER, PAUSE_WORKER -> cluster.group().nodes(Role.WORKER);
          case KILL_LEADER, PAUSE_LEADER -> List.of(cluster.group().node(leader));
          case KILL_COORDINATOR, PAUSE_COORDINATOR ->
              cluster.coordinators().stream().filter(node -> !node.id().equals(leader)).toList();
        };
    NodeProcess victim = candidates.get(random.nextInt(candidates.size()));
    if (!victim.isRunning()) {
      throw new UsageException(victim + " is down already, so " + this + " would do nothing");
    }
    return victim;
  }

  void inject(NodeProcess victim) throws IOException, InterruptedException {
    if (kills()) {
      victim.kill();
    } else {
      victim.pause();
    }
  }

  void undo(Testbed testbed, NodeProcess victim) throws IOException, InterruptedException {
    if (kills()) {
      testbed.restart(victim);
    } else {
      victim.resume();
    }
  }

  private boolean kills() {
    return this == KILL_WORKER || this == KILL_COORDINATOR || this == KILL_LEADER;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

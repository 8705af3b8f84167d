package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.query.EngineVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a status says of the nodes' releases. A node that is down or before 0.6.0 tells none. */
final class Releases {
  private static final int MOST_NAMED = 10;

  private Releases() {}

  /** How many nodes run each. */
  static Map<String, Integer> count(ClusterStatus status) {
    Map<String, Integer> counts = new TreeMap<>();
    for (VoterStatus voter : status.voters()) {
      counts.merge(voter.getRelease(), 1, Integer::sum);
    }
    for (ClusterStatus.Seen seen : status.members()) {
      seen.heartbeat().ifPresent(it -> counts.merge(it.getRelease(), 1, Integer::sum));
    }
    counts.remove("");
    return counts;
  }

  static void describe(ClusterStatus.Seen seen, ObjectNode node) {
    Heartbeat heartbeat = seen.heartbeat().orElse(Heartbeat.getDefaultInstance());
    node.put("release", heartbeat.getRelease())
        .put("chunkFormat", seen.member().getChunkFormat())
        .put("catalogFormat", seen.member().getCatalogFormat());
    heartbeat.getEnginesList().forEach(node.putArray("engines")::add);
  }

  /** Names the workers that refuse this coordinator's tasks. */
  static Optional<String> warning(ClusterStatus status) {
    List<String> lacking =
        status.members().stream()
            .filter(seen -> seen.heartbeat().filter(Releases::lacksOwnEngine).isPresent())
            .map(seen -> seen.member().getId())
            .toList();
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "this coordinator's queries can't run on %s%s: upgrade all workers first, and then all coordinators"
                .formatted(
                    String.join(", ", lacking.subList(0, Math.min(lacking.size(), MOST_NAMED))),
                    lacking.size() > MOST_NAMED ? " and more" : ""));
  }

  private static boolean lacksOwnEngine(Heartbeat heartbeat) {
    return heartbeat.getEnginesCount() > 0
        && !heartbeat.getEnginesList().contains(EngineVersion.own());
  }
}

package io.spinecut.cluster.storage;

import com.google.common.collect.Lists;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deleting of one pass. Each reason to delete is a fact that the catalog never takes back, so a
 * stale view or a request that arrives an hour late deletes nothing that is needed. A holding that
 * the catalog knows nothing about is kept, and so is what it {@linkplain UnplacedFiles needs}.
 */
final class Sweeper {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
  private static final int FOLDERS_PER_CALL = 256;

  private final Peers peers;
  private final Survey survey;
  private final Map<String, Placement> placements;
  private final UnplacedFiles.Sight unplaced;

  Sweeper(
      Peers peers, Survey survey, Map<String, Placement> placements, UnplacedFiles.Sight unplaced) {
    this.peers = peers;
    this.survey = survey;
    this.placements = placements;
    this.unplaced = unplaced;
  }

  /** One for each worker that has garbage. None copies anything, so each returns false. */
  Map<Fills.Lane, Supplier<Boolean>> jobs() {
    Map<Fills.Lane, Supplier<Boolean>> jobs = new LinkedHashMap<>();
    for (Survey.Report report : survey.reports()) {
      long disk = report.member().getDiskId();
      List<Target> garbage =
          report.entries().keySet().stream()
              .filter(holding -> isGarbage(disk, holding))
              .map(holding -> Holdings.target(disk, holding))
              .toList();
      if (!garbage.isEmpty()) {
        jobs.put(new Fills.Lane(disk, Fills.Kind.DELETIONS), () -> drop(report.member(), garbage));
      }
    }
    return jobs;
  }

  private boolean drop(Member worker, List<Target> garbage) {
    for (List<Target> some : Lists.partition(garbage, FOLDERS_PER_CALL)) {
      try {
        peers.storage(worker).drop(some);
      } catch (SpinecutException e) {
        LOG.warn("{} could not delete files: {}", worker.getId(), e.getMessage());
        // A folder that can't be deleted says nothing about the next.
        if (!e.code().equals("DISK_FAILED")) {
          break;
        }
      }
    }
    return false;
  }

  private boolean isGarbage(long disk, Holding holding) {
    Placement placement = placements.get(holding.getUpload());
    if (placement == null) {
      return unplaced.isGarbage(holding);
    }
    // The upload has committed: its drafts are spent, and so are an earlier attempt's groups.
    return Holdings.isDrafts(holding)
        || holding.getGroup() >= placement.getGroupsCount()
        || new GroupState(placement, holding.getGroup(), survey).isSurplus(disk, holding);
  }
}

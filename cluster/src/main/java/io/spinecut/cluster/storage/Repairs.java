package io.spinecut.cluster.storage;

import static java.util.stream.Collectors.partitioningBy;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copying of one pass: has workers fill the holdings that lack files. All workers copy at once,
 * each at a limited rate, and the files with the fewest copies first. The limit is there to spare
 * the senders, so it follows how many there are for each receiver.
 */
final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);

  /** A small group's time goes to calls and syncs, so a worker takes up to this many at once. */
  private static final int GROUPS_AT_ONCE = 8;

  /** A worker's rate is multiplied by the senders' cores that it has to itself, within these. */
  private static final double LEAST_CORES = 0.1;

  private static final double MOST_CORES = 16;

  /** Keeps one catalog entry small. */
  private static final int MAX_CHANGES = 1_000;

  /** Each placement waits for the catalog twice, which writes concurrent entries together. */
  private static final int PLACEMENTS_AT_ONCE = 32;

  /** Only the manifests of placements up to this many chunks are read side by side. */
  private static final int FEW_CHUNKS = 1_000;

  /**
   * A placement and its plan.
   *
   * @param urgency the fewest copies that one of its groups has. Nothing helps a group with none,
   *     so that comes last
   * @param bytes of its unsettled groups
   */
  record Step(Placement before, PlacementPlanner.Plan plan, long urgency, long bytes) {
    static Step of(Placement before, PlacementPlanner.Plan plan, Survey survey) {
      long urgency = Long.MAX_VALUE;
      long bytes = 0;
      for (int group : plan.unsettled()) {
        long copies = new GroupState(before, group, survey).copies();
        urgency = copies == 0 ? urgency : Math.min(urgency, copies);
        bytes += before.getGroups(group).getBytes();
      }
      return new Step(before, plan, urgency, bytes);
    }
  }

  private record Prepared(Placement after, List<Repair> needed) {}

  private enum Outcome {
    FILLED,
    FAILED,
    WORKER_FAILED
  }

  private final Peers peers;
  private final Manifests manifests;
  private final Setbacks setbacks;
  private final Fills fills;
  private final Set<Target> incomplete = new HashSet<>();
  private final Set<String> senders = new HashSet<>();
  private final Map<Fills.Lane, List<Repair>> queues = new LinkedHashMap<>();
  private final Set<Fills.Lane> lanes = new HashSet<>();

  Repairs(Peers peers, Manifests manifests, Setbacks setbacks, Fills fills) {
    this.fills = fills;
    this.setbacks = setbacks;
    this.peers = peers;
    this.manifests = manifests;
  }

  /** Makes a plan's changes, and queues its copying. Returns the placement as it then is. */
  Placement carryOut(Placement before, PlacementPlanner.Plan plan, Survey survey) {
    return queue(prepare(before, plan, survey, _ -> {}), plan, survey);
  }

  /** The same for several, side by side. One that fails stays as it was. */
  List<Placement> carryOut(List<Step> steps, Survey survey, PassFailures failures) {
    Map<Boolean, List<Step>> bySmallness =
        steps.stream().collect(partitioningBy(it -> it.before.getChunkGroupsCount() <= FEW_CHUNKS));
    List<Placement> after = new ArrayList<>();
    bySmallness.forEach((areSmall, some) -> {
      int width = areSmall ? PLACEMENTS_AT_ONCE : 1;
      List<Prepared> prepared =
          peers.concurrency().map(some, width, it -> tryToPrepare(it, survey, failures));
      for (int at = 0; at < some.size(); at++) {
        after.add(queue(prepared.get(at), some.get(at).plan, survey));
      }
    });
    return after;
  }

  private Prepared tryToPrepare(Step step, Survey survey, PassFailures failures) {
    try {
      return prepare(
          step.before, step.plan, survey, e -> failures.note(PassFailures.Part.PLACEMENTS, e));
    } catch (RuntimeException e) {
      if (e instanceof SpinecutException known && known.retryable()) {
        // The catalog is out of reach, and each of the others would wait for it too.
        throw e;
      }
      failures.note(PassFailures.Part.PLACEMENTS, e);
      return new Prepared(step.before, List.of());
    }
  }

  /** {@code onLastingFault} is told if waiting won't make the version's files known. */
  private Prepared prepare(
      Placement before,
      PlacementPlanner.Plan plan,
      Survey survey,
      Consumer<SpinecutException> onLastingFault) {
    Placement after = change(before, plan.changes());
    try {
      return new Prepared(after, needed(after, plan, survey));
    } catch (SpinecutException e) {
      LOG.warn("Upload {} cannot be repaired yet: {}", after.getUploadId(), e.getMessage());
      if (!e.retryable() && e.kind() != SpinecutException.Kind.NOT_FOUND) {
        onLastingFault.accept(e);
      }
      return new Prepared(after, List.of());
    }
  }

  private Placement queue(Prepared prepared, PlacementPlanner.Plan plan, Survey survey) {
    noteIncomplete(prepared.after, plan, survey);
    prepared.needed.forEach(this::add);
    return prepared.after;
  }

  /** The failures to fill these holdings are remembered, and those of all others forgotten. */
  void noteIncomplete(Placement placement, PlacementPlanner.Plan plan, Survey survey) {
    for (int group : plan.unsettled()) {
      GroupState state = new GroupState(placement, group, survey);
      state.assigned().stream()
          .filter(disk -> !state.isComplete(disk))
          .forEach(disk -> incomplete.add(state.target(disk)));
    }
  }

  private Placement change(Placement placement, List<GroupChange> changes) {
    if (changes.isEmpty()) {
      return placement;
    }
    Placement.Builder latest = placement.toBuilder();
    try {
      for (int from = 0; from < changes.size(); from += MAX_CHANGES) {
        List<GroupChange> batch =
            changes.subList(from, Math.min(changes.size(), from + MAX_CHANGES));
        List<Group> groups = peers.catalog().changePlacement(placement.getUploadId(), batch);
        for (int at = 0; at < batch.size(); at++) {
          latest.setGroups(batch.get(at).getGroup(), groups.get(at));
        }
      }
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
    return latest.build();
  }

  /**
   * The copying that these groups need. It keeps their lists of files and not the manifest, so a
   * loss that touches every version has few manifests in memory at a time.
   */
  private List<Repair> needed(Placement placement, PlacementPlanner.Plan plan, Survey survey) {
    List<Repair> needed = new ArrayList<>();
    Map<Integer, List<FileName>> files = new HashMap<>();
    for (int group : plan.unsettled()) {
      GroupState state = new GroupState(placement, group, survey);
      for (long disk : state.assigned()) {
        Survey.Report report = survey.report(disk).orElse(null);
        if (report != null
            && !plan.replaced().contains(state.target(disk))
            && (state.isComplete(disk) ? state.hasLeftovers(disk) : report.acceptsData())) {
          List<FileName> ofGroup = files.computeIfAbsent(group, _ -> new ArrayList<>());
          needed.add(state.repair(report.member(), ofGroup));
        }
      }
    }
    if (needed.isEmpty()) {
      return List.of();
    }
    listFiles(placement, survey, files);
    return List.copyOf(needed);
  }

  void add(Repair repair) {
    var lane =
        new Fills.Lane(
            repair.worker().getDiskId(),
            repair.isOfGroup() ? Fills.Kind.GROUPS : Fills.Kind.OTHER_FILES);
    queues.computeIfAbsent(lane, _ -> new ArrayList<>()).add(repair);
    repair.sources().forEach(source -> senders.add(source.getAddress()));
  }

  private void listFiles(Placement placement, Survey survey, Map<Integer, List<FileName>> byGroup) {
    String upload = placement.getUploadId();
    Version version = peers.catalog().upload(upload).orElseThrow().getVersion();
    Manifest manifest = manifests.load(version, survey.sources(upload, 0));
    List<FileName> first = byGroup.get(0);
    if (first != null) {
      first.add(VersionInfo.of(version).manifestFile());
    }
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      if (!manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT)) {
        continue;
      }
      List<FileName> files = byGroup.get(placement.getChunkGroups(manifest.numberOf(chunk)));
      if (files != null) {
        files.add(Manifests.chunkFile(manifest, chunk));
      }
    }
  }

  /** Starts what has been queued. That of a lane which is still busy waits for the next call. */
  void start() {
    setbacks.retain(incomplete);
    lanes.addAll(queues.keySet());
    Map<Fills.Lane, Supplier<Boolean>> jobs = new LinkedHashMap<>();
    long rate = (long) (peers.settings().repairBytesPerSecond() * sendingCoresForEach());
    queues.forEach((lane, queue) -> {
      if (!fills.isBusy(lane)) {
        jobs.put(lane, () -> run(queue, rate));
      }
    });
    queues.keySet().removeAll(jobs.keySet());
    fills.start(jobs);
  }

  private double sendingCoresForEach() {
    double cores =
        peers.view().members().stream()
            .filter(it -> it.getRole() == Member.Role.WORKER && senders.contains(it.getAddress()))
            .mapToInt(it -> Math.max(1, it.getCores()))
            .sum();
    return Math.clamp(cores / Math.max(1, lanes.size()), LEAST_CORES, MOST_CORES);
  }

  private boolean run(List<Repair> queue, long rate) {
    queue.sort(
        Comparator.comparingLong(Repair::copies)
            .thenComparing(repair -> setbacks.hasFailed(repair.target())));
    long start = peers.concurrency().nanoTime();
    boolean filled = false;
    boolean workerFailed = false;
    int next = 0;
    while (next < queue.size()
        && !workerFailed
        && peers.concurrency().nanoTime() - start <= Fills.PASS_NANOS) {
      List<Repair> batch = firstBatch(queue.subList(next, queue.size()), rate);
      next += batch.size();
      double bytes = batch.stream().mapToLong(Repair::bytes).sum();
      List<Outcome> outcomes =
          peers
              .concurrency()
              .map(batch, GROUPS_AT_ONCE, it -> tryToFill(it, it.bytes() / bytes * rate));
      filled |= outcomes.contains(Outcome.FILLED);
      workerFailed = outcomes.contains(Outcome.WORKER_FAILED);
    }
    // The groups that had no turn are judged by those that had.
    for (Repair untried : queue.subList(next, queue.size())) {
      if (filled) {
        setbacks.forgive(untried.target());
      } else {
        setbacks.failed(untried.target(), start);
      }
    }
    return filled;
  }

  /** The first group, and those as urgent that fit into a second's copying beside it. */
  private static List<Repair> firstBatch(List<Repair> queue, long rate) {
    long room = rate == 0 ? Long.MAX_VALUE : rate - queue.getFirst().bytes();
    int count = 1;
    while (count < Math.min(queue.size(), GROUPS_AT_ONCE)
        && queue.get(count).copies() == queue.getFirst().copies()
        && (room -= queue.get(count).bytes()) >= 0) {
      count++;
    }
    return queue.subList(0, count);
  }

  private Outcome tryToFill(Repair repair, double rate) {
    long start = peers.concurrency().nanoTime();
    try {
      fill(repair, (long) Math.ceil(rate));
      setbacks.forgive(repair.target());
      return Outcome.FILLED;
    } catch (SpinecutException e) {
      LOG.warn(
          "{} could not be given files of {}: {}",
          repair.worker().getId(),
          Holdings.folderName(repair.holding()),
          e.getMessage());
      setbacks.failed(repair.target(), start);
      // A group's worker stays assigned, and has more tries. Any other is chosen anew in each pass.
      if (repair.isOfGroup() ? Copies.isOwnDisk(e) : !e.code().equals("NO_SOURCE")) {
        setbacks.doubt(repair.worker().getDiskId());
      }
      return e.code().equals("NODE_UNREACHABLE") || e.code().equals("DISK_FULL")
          ? Outcome.WORKER_FAILED
          : Outcome.FAILED;
    }
  }

  private void fill(Repair repair, long rate) {
    // The fill deletes whatever is not on this list, so the list is checked first.
    if (repair.isOfGroup()
        && FileName.digest(repair.files()) != repair.groupDigest().orElseThrow()) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL, "INTERNAL", "the manifest and the placement disagree");
    }
    peers
        .storage(repair.worker())
        .fill(
            FillRequest.newBuilder()
                .setTarget(repair.target())
                .addAllFiles(repair.files().stream().map(FileName::toString).toList())
                .addAllSources(repair.sources())
                .setExact(repair.isOfGroup())
                .setBytesPerSecond(repair.copies() < Conventions.COPIES ? rate : (rate + 1) / 2)
                .build());
  }
}

package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.storage.PassFailures.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings the workers' disks to what the catalog wants: three copies of every group, evenly spread,
 * and nothing else. Each pass looks at the disks afresh, so one mechanism serves a dead worker, a
 * wiped or rolled-back disk, a corrupt file, a drain, a new worker and a removed document.
 *
 * <p>A lease keeps the work on one coordinator, but any number of healers are safe at once: each
 * changes a group by compare-and-set on the state that it read before its survey.
 *
 * <p>Once it has a survey, no part of a pass, and no placement, can stop another by failing.
 */
public final class Healer {
  private static final String LEASE = "healer";

  /** For how many of a call's timeouts one pass keeps the lease. */
  private static final int PATIENCE_TIMEOUTS = 12;

  /** Copying begins once so many placements are ready for it. Each later wave is twice as large. */
  private static final int FIRST_WAVE = 64;

  private static final int LARGEST_WAVE = 1_024;

  private final String node;
  private final Peers peers;
  private final Manifests manifests;
  private final PassFailures failures = new PassFailures();
  private final Fills fills;
  private final UnplacedFiles unplacedFiles;

  private Setbacks setbacks;
  private Map<String, Assignment> assignments = Map.of();
  private volatile boolean leads;
  private volatile @Nullable Long passingSinceNanos;
  private volatile boolean woken;
  private boolean busy = true;

  /** Whether the last pass found every worker and every copy as it should be. */
  private boolean calm;

  private List<Member> seenMembers = List.of();
  private long seenRevision;
  private long passedNanos;

  public Healer(String node, Peers peers, Manifests manifests) {
    this.node = node;
    this.peers = peers;
    this.manifests = manifests;
    this.fills = new Fills(peers.concurrency(), failures);
    this.unplacedFiles = new UnplacedFiles(peers);
    this.setbacks = new Setbacks(peers);
    this.passedNanos = peers.concurrency().nanoTime() - peers.settings().healInterval().toNanos();
  }

  /**
   * Takes or renews the lease. Call it once in each interval, on a thread of its own: a pass that
   * waits for a failing worker may outlast the lease, and the next healer would wait all over
   * again. But a pass that seems to hang lets the lease run out.
   */
  public void askForLease() {
    Long since = passingSinceNanos;
    long patience = PATIENCE_TIMEOUTS * peers.settings().callTimeout().toNanos();
    if (since == null || peers.concurrency().nanoTime() - since < patience) {
      leads = peers.acquireLease(LEASE, node);
    }
  }

  /** Call it often, from one thread. It makes a pass if one is due and this node has the lease. */
  public void tick() {
    long now = peers.concurrency().nanoTime();
    if (!leads) {
      setbacks = new Setbacks(peers);
      assignments = Map.of();
      calm = false;
      failures.forget();
    } else if (isDue(now - passedNanos)) {
      passedNanos = now;
      passingSinceNanos = now;
      try {
        var _ = pass();
      } finally {
        passingSinceNanos = null;
      }
    }
  }

  /** Brings the next pass forward, as after a sign of damage. Any thread may call it. */
  public void wake() {
    woken = true;
  }

  /** The parts that have failed in the last few passes of this node. Any thread may call it. */
  public List<String> warnings() {
    return failures.warnings(node);
  }

  private boolean isDue(long sinceLastNanos) {
    CatalogView view = peers.view();
    boolean isChanged = view.revision() != seenRevision;
    boolean isRoutine =
        calm
            && !woken
            && !peers.census().lacksCopies()
            && (!isChanged || view.members().equals(seenMembers));
    if (isRoutine && sinceLastNanos < (isChanged ? Pace.PASS : Pace.IDLE_PASS).restNanos(view)) {
      return false;
    }
    boolean wanted = busy || woken || fills.hasNews() || isChanged;
    return sinceLastNanos >= peers.settings().healInterval().toNanos()
        || wanted && sinceLastNanos >= Survey.REST_NANOS_PER_MEMBER * view.members().size();
  }

  /**
   * Surveys, changes placements, deletes and copies. Returns whether another pass has work. If a
   * part has failed, it throws that failure once the other parts are done.
   */
  public boolean pass() {
    woken = false;
    busy = false;
    calm = false;
    failures.run(Part.SURVEY, () -> busy = heal(survey()));
    if (failures.endPass().orElse(null) instanceof RuntimeException failure) {
      calm = false;
      throw failure;
    }
    return busy;
  }

  private Survey survey() {
    peers.view().refresh();
    seenRevision = peers.view().revision();
    readAssignments();
    seenMembers = peers.view().members();
    return Survey.take(seenMembers, assignments, peers);
  }

  private boolean heal(Survey survey) {
    failures.run(Part.WORKER_LIST, () -> new WorkerListKeepers(peers).tend(survey));
    setbacks.noteAbsences(seenMembers, survey);

    var receivers = new Receivers(assignments.values(), survey, setbacks);
    var planner =
        new PlacementPlanner(peers.view(), assignments.values(), survey, setbacks, receivers);
    Map<String, Placement> placements = new LinkedHashMap<>();
    Repairs repairs = new Repairs(peers, manifests, setbacks, fills);
    List<Repairs.Step> steps = new ArrayList<>();
    for (Assignment before : assignments.values()) {
      placements.put(before.upload(), before.placement());
      failures
          .attempt(Part.PLACEMENTS, () -> planner.plan(before))
          .filter(plan -> !plan.unsettled().isEmpty())
          .ifPresent(plan -> steps.add(Repairs.Step.of(before.placement(), plan, survey)));
    }
    boolean changed =
        failures
            .attempt(Part.PLACEMENTS, () -> carryOut(steps, repairs, survey, placements))
            .orElse(false);
    // The groups wait neither for the unplaced files nor for the census, which may have much to
    // ask the catalog.
    repairs.start();
    UnplacedFiles.Sight unplaced =
        failures
            .attempt(Part.UNPLACED_FILES, () -> unplacedFiles.look(survey))
            .orElse(new UnplacedFiles.Sight(Set.of(), Set.of(), List.of()));
    failures.run(
        Part.DELETING, () -> fills.start(new Sweeper(peers, survey, placements, unplaced).jobs()));
    failures.run(
        Part.OPEN_FILES,
        () -> planner.plan(peers.census().take(seenMembers, survey, peers)).forEach(repairs::add));
    failures.run(Part.UNPLACED_FILES, () -> planner.plan(unplaced).forEach(repairs::add));
    repairs.start();
    boolean hasMore = fills.await() || changed;
    calm = !hasMore && steps.isEmpty() && unplaced.shortages().isEmpty() && survey.isComplete();
    return hasMore;
  }

  /**
   * Takes the most urgent steps first, and has the workers copy for one wave while the catalog
   * changes the next. After a while it leaves the rest to a pass with a fresh survey.
   *
   * @param placements gets each one that changes
   * @return whether any changed, or was left
   */
  private boolean carryOut(
      List<Repairs.Step> steps, Repairs repairs, Survey survey, Map<String, Placement> placements) {
    steps.sort(
        Comparator.comparingLong(Repairs.Step::urgency).thenComparingLong(step -> -step.bytes()));
    steps.forEach(step -> repairs.noteIncomplete(step.before(), step.plan(), survey));
    long startNanos = peers.concurrency().nanoTime();
    boolean changed = false;
    int done = 0;
    for (int wave = FIRST_WAVE; done < steps.size(); wave = Math.min(2 * wave, LARGEST_WAVE)) {
      if (done > 0) {
        repairs.start();
        if (peers.concurrency().nanoTime() - startNanos > Fills.PASS_NANOS) {
          return true;
        }
      }
      int end = Math.min(steps.size(), done + wave);
      for (Placement after : repairs.carryOut(steps.subList(done, end), survey, failures)) {
        changed |= !after.equals(placements.put(after.getUploadId(), after));
      }
      done = end;
    }
    return changed;
  }

  private void readAssignments() {
    Map<String, Assignment> latest = new LinkedHashMap<>();
    for (Placement placement : peers.view().placements()) {
      Assignment known = assignments.get(placement.getUploadId());
      latest.put(
          placement.getUploadId(),
          known != null && known.placement().equals(placement) ? known : Assignment.of(placement));
    }
    assignments = latest;
  }
}

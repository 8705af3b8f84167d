package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Decides the next step for each placement group. A copy always moves in the same order, one step
 * in each pass: a disk is assigned; it is filled; a survey sees it complete, and it starts to
 * count; and only with three complete copies in sight does another disk leave.
 */
final class PlacementPlanner {
  /** A worker gives up copies when it has this much more than another, as a share of its own. */
  private static final double IMBALANCE = 0.15;

  /**
   * A group below this share of a worker's load isn't worth moving. A chain has many empty ones.
   */
  private static final double NEGLIGIBLE = 0.005;

  /** A worker is given up to this many moves in a pass, while it has less than this to copy. */
  private static final int MOST_MOVES = 64;

  private static final long MOST_PROMISED_BYTES = 8L << 30;

  private final CatalogView view;
  private final Survey survey;
  private final Setbacks setbacks;
  private final Receivers receivers;
  private final Loads overall;
  private final long racks;

  private final Map<Long, Integer> moves = new HashMap<>();

  /** Those that may be given another move in this pass. */
  private final Set<Member> idle;

  /**
   * The next step for one placement.
   *
   * @param unsettled the groups that may need copying
   * @param replaced the holdings that can't be filled, and for which others have been assigned
   */
  record Plan(List<GroupChange> changes, List<Integer> unsettled, Set<Target> replaced) {}

  PlacementPlanner(
      CatalogView view,
      Collection<Assignment> assignments,
      Survey survey,
      Setbacks setbacks,
      Receivers receivers) {
    this.view = view;
    this.survey = survey;
    this.setbacks = setbacks;
    this.receivers = receivers;
    this.overall = new Loads(assignments);
    this.racks = Spread.labelledRacks(survey.receivers());
    this.idle = new LinkedHashSet<>(receivers.trusted(survey.receivers()));
    idle.removeIf(this::hasEnoughToCopy);
  }

  Plan plan(Assignment assignment) {
    return plan(assignment, _ -> true);
  }

  /** The same for some of its groups. */
  Plan plan(Assignment assignment, Predicate<GroupState> wanted) {
    Placement placement = assignment.placement();
    Plan plan = new Plan(new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    Version version = new Version(assignment, plan.replaced);
    for (int index = 0; index < placement.getGroupsCount(); index++) {
      GroupState state = new GroupState(placement, index, survey);
      Group before = state.group();
      List<Member> atRest = state.holdersAtRest();
      if (!wanted.test(state)
          || (!atRest.isEmpty()
              && !state.awaitsRaise()
              && !version.mayMove(atRest, before.getBytes()))) {
        continue;
      }
      plan.unsettled.add(index);
      Group.Builder after = version.next(state);
      if (!after.build().equals(before)) {
        plan.changes.add(
            GroupChange.newBuilder()
                .setGroup(index)
                .setExpected(before)
                .setReplacement(after.setGeneration(after.getGeneration() + 1))
                .build());
      }
    }
    return plan;
  }

  /**
   * Files that no placement names have no record to change, so they only gain copies. A surplus one
   * goes when its upload ends. Each pass draws other workers, and so goes round one that fails.
   */
  List<Repair> plan(OpenFiles open) {
    var random = new SplittableRandom(survey.startNanos);
    List<Repair> repairs = new ArrayList<>();
    for (OpenFiles.Batch batch : open.batches(this::isDue)) {
      receivers
          .recruit(
              batch.seen().staying(), survey.receivers(), batch.space(), _ -> random.nextDouble())
          .forEach(worker -> repairs.add(batch.repair(worker)));
    }
    for (OpenFiles.Batch batch : open.batches(this::lacksRack)) {
      List<Member> holders = batch.seen().staying();
      List<Member> elsewhere =
          survey.receivers().stream()
              .filter(it -> !it.getRack().isEmpty() && Spread.rackMates(it, holders) == 0)
              .filter(it -> receivers.hasRoom(it, batch.space()))
              .toList();
      Spread.next(holders, receivers.trusted(elsewhere), _ -> random.nextDouble())
          .ifPresent(worker -> {
            receivers.promise(worker.getDiskId(), batch.space());
            repairs.add(batch.repair(worker));
          });
    }
    return repairs;
  }

  /** The same for what a restore has forgotten. */
  List<Repair> plan(UnplacedFiles.Sight unplaced) {
    var random = new SplittableRandom(survey.startNanos);
    List<Repair> repairs = new ArrayList<>();
    long space = unplaced.shortages().stream().mapToLong(UnplacedFiles.Shortage::space).sum();
    Set<List<Source>> planned = new HashSet<>();
    for (UnplacedFiles.Shortage files : unplaced.shortages()) {
      if (files.sources().isEmpty() || !isDue(files, space) || !planned.add(files.sources())) {
        continue;
      }
      receivers
          .recruit(files.staying(), survey.receivers(), files.space(), _ -> random.nextDouble())
          .forEach(worker -> repairs.add(files.repair(worker)));
    }
    return repairs;
  }

  private boolean isDue(UnplacedFiles.Shortage files, long spaceOfAll) {
    long copies = Spread.machines(files.staying());
    return files.isDrained()
        || (copies > 1 && setbacks.isDearToCopy(spaceOfAll)
            ? setbacks.hasAwaitedReboot(files.sinceNanos())
            : setbacks.hasWaited(files.sinceNanos(), copies));
  }

  /** A drain waits for nothing. A missing copy may be on its way, or on a worker that restarts. */
  private boolean isDue(OpenFiles.Sighting file) {
    long copies = Spread.machines(file.holders());
    return file.isShort()
        && copies > 0
        && (copies >= Conventions.COPIES || setbacks.hasWaited(file.sinceNanos(), copies));
  }

  /** Whether a file has its copies, but on fewer racks than it could. */
  private boolean lacksRack(OpenFiles.Sighting file) {
    return racks > 1
        && !file.isShort()
        && Spread.racks(file.staying()) < Math.min(racks, Conventions.COPIES);
  }

  private boolean hasEnoughToCopy(Member worker) {
    return moves.getOrDefault(worker.getDiskId(), 0) >= MOST_MOVES
        || receivers.promised(worker) >= MOST_PROMISED_BYTES;
  }

  /** Each version is balanced on its own, since a query waits for the worker with most of it. */
  private final class Version {
    private final Loads loads;
    private final Set<Target> replaced;

    /** The idle workers that are far below some other. Only they can even a load. */
    private final List<Member> underused;

    private long leastLoad;
    private long leastOverall;

    Version(Assignment assignment, Set<Target> replaced) {
      this.replaced = replaced;
      loads = new Loads(List.of(assignment));
      long most = loads.most();
      long mostOverall = overall.most();
      underused = new ArrayList<>(idle);
      underused.removeIf(
          it -> !isFarAbove(most, loads.of(it), 0) && !isFarAbove(mostOverall, overall.of(it), 0));
      findLeast();
    }

    private void findLeast() {
      underused.retainAll(idle);
      leastLoad = loads.least(underused);
      leastOverall = overall.least(underused);
    }

    /** False if no worker could be worth a move, which saves a search through all of them. */
    boolean mayMove(List<Member> holders, long bytes) {
      for (Member from : holders) {
        if (mayGiveUp(from, holders, bytes)) {
          return true;
        }
      }
      return false;
    }

    private boolean mayGiveUp(Member from, List<Member> holders, long bytes) {
      return isCrowded(from, holders)
          ? !idle.isEmpty()
          : !underused.isEmpty() && evensLoad(from, leastLoad, leastOverall, bytes);
    }

    private boolean isCrowded(Member holder, List<Member> holders) {
      return Spread.rackMates(holder, holders) > 0 && Spread.labelledRacks(holders) < racks;
    }

    Group.Builder next(GroupState state) {
      Group.Builder next = state.group().toBuilder();
      recordFindings(state, next);
      List<Member> settled = choose(state.complete().stream().filter(w -> stays(w, next)).toList());
      if (settled.size() < Conventions.COPIES) {
        if (!adoptForgotten(state, next)) {
          recruit(state, next);
        }
        return next;
      }
      next.setGeneration(Math.max(next.getGeneration(), survey.epoch));
      if (next.getJoinedCount() > Conventions.COPIES) {
        keepOnly(settled, next);
      } else {
        rebalance(settled, next);
      }
      return next;
    }

    /**
     * Counts the copies that moved after a backup where they are, and returns whether it found any.
     */
    private boolean adoptForgotten(GroupState state, Group.Builder next) {
      List<Survey.Seen> found =
          state.forgotten().stream().filter(it -> !MemberStates.isDraining(it.worker())).toList();
      for (Survey.Seen copy : found) {
        long disk = copy.worker().getDiskId();
        long since = copy.holding().getSince();
        List<Long> damaged = next.getDamagedList().stream().filter(it -> it != disk).toList();
        next.putJoined(disk, since).setGeneration(Math.max(next.getGeneration(), since));
        next.clearDamaged().addAllDamaged(damaged);
        if (!next.getDisksList().contains(disk)) {
          next.addDisks(disk);
        }
        // The next pass knows whether any of these is still wanted.
        state.assigned().forEach(it -> replaced.add(state.target(it)));
      }
      return !found.isEmpty();
    }

    private void recordFindings(GroupState state, Group.Builder next) {
      next.clearDamaged();
      for (long disk : state.assigned()) {
        boolean counts = next.getDisksList().contains(disk);
        if (state.isComplete(disk) && !counts) {
          next.addDisks(disk);
        } else if (!state.isComplete(disk) && counts) {
          if (!mayBeWhole(disk) || state.group().getDamagedList().contains(disk)) {
            next.addDamaged(disk);
          }
        }
      }
    }

    /**
     * Whether a disk on which no complete copy was seen is merely away. One whose worker goes on
     * answering pings would otherwise count for ever.
     */
    private boolean mayBeWhole(long disk) {
      return survey.report(disk).isEmpty() && !survey.hasFailed(disk) && !setbacks.staysMute(disk);
    }

    private boolean stays(Member worker, Group.Builder group) {
      return !MemberStates.isDraining(worker) && worker.getDiskId() != group.getLeaving();
    }

    /** The best three, or as many as are on different machines. */
    private List<Member> choose(List<Member> workers) {
      List<Member> chosen = new ArrayList<>();
      for (int copy = 0; copy < Conventions.COPIES; copy++) {
        Spread.next(chosen, workers, this::load).ifPresent(chosen::add);
      }
      return chosen;
    }

    private double load(Member worker) {
      return loads.of(worker) + overall.of(worker) / 1024.0;
    }

    /** Assigns disks until three machines have a copy, will have one, or should soon be back. */
    private void recruit(GroupState state, Group.Builder next) {
      List<Long> hopeless = state.assigned().stream().filter(it -> isHopeless(state, it)).toList();
      hopeless.forEach(setbacks::doubt);
      List<Member> expected = new ArrayList<>();
      for (long disk : state.assigned()) {
        view.holder(disk)
            .filter(it -> stays(it, next) && !hopeless.contains(disk) && willHaveCopy(state, disk))
            .ifPresent(expected::add);
      }
      boolean hasSource = !survey.sources(state.placement().getUploadId(), state.index()).isEmpty();
      if (hasSource && Spread.machines(expected) < Conventions.COPIES) {
        List<Member> candidates = unassigned(survey.receivers(), next);
        for (Member recruit :
            receivers.recruit(expected, candidates, Receivers.space(next), this::load)) {
          assign(recruit, next);
          expected.add(recruit);
        }
        if (Spread.machines(expected) < Conventions.COPIES) {
          next.clearLeaving();
          hopeless.forEach(disk -> startAfresh(state, disk, next));
          return;
        }
      }
      hopeless.forEach(disk -> replaced.add(state.target(disk)));
    }

    private boolean isHopeless(GroupState state, long disk) {
      return !state.isComplete(disk) && setbacks.despairsOf(state.target(disk), state.copies());
    }

    /**
     * For want of another machine, gives a disk a second folder for the group. A damaged file or
     * folder may refuse to be replaced, though the rest of its disk is sound.
     */
    private void startAfresh(GroupState state, long disk, Group.Builder next) {
      long space = Receivers.space(state.group());
      if (state.copies() > 0
          && state.group().getDamagedList().contains(disk)
          && survey.holdings(disk, state.placement().getUploadId(), state.index()) == 1
          && survey.receivers().stream()
              .anyMatch(worker -> worker.getDiskId() == disk && receivers.hasRoom(worker, space))) {
        next.putJoined(disk, next.getGeneration() + 1);
        receivers.promise(disk, space);
      }
    }

    private boolean willHaveCopy(GroupState state, long disk) {
      return survey
          .report(disk)
          .map(report -> state.isComplete(disk) || report.acceptsData())
          .orElseGet(
              () -> setbacks.stillExpects(disk, state.copies()) || isWorthAwaiting(state, disk));
    }

    /**
     * A copy that was whole is awaited for the time of a reboot, if two others are there to stay.
     */
    private boolean isWorthAwaiting(GroupState state, long disk) {
      return setbacks.mayBeRebooting(disk)
          && setbacks.isDearToCopy(overall.of(disk))
          && state.group().getDisksList().contains(disk)
          && !state.group().getDamagedList().contains(disk)
          && state.copies() >= Conventions.COPIES - 1
          && state.complete().stream().noneMatch(MemberStates::isDraining);
    }

    private List<Member> unassigned(Collection<Member> workers, Group.Builder group) {
      return workers.stream().filter(worker -> !group.containsJoined(worker.getDiskId())).toList();
    }

    private void assign(Member worker, Group.Builder group) {
      group.putJoined(worker.getDiskId(), group.getGeneration() + 1);
      account(worker, group.getBytes());
    }

    private void account(Member worker, long bytes) {
      loads.add(worker.getDiskId(), bytes);
      overall.add(worker.getDiskId(), bytes);
    }

    private void keepOnly(List<Member> workers, Group.Builder next) {
      List<Long> kept = workers.stream().map(Member::getDiskId).toList();
      List<Long> disks = next.getDisksList().stream().filter(kept::contains).toList();
      List.copyOf(next.getJoinedMap().keySet()).stream()
          .filter(disk -> !kept.contains(disk))
          .forEach(next::removeJoined);
      next.clearDisks().addAllDisks(disks).clearDamaged().clearLeaving();
    }

    /**
     * Starts a move that gains a rack, or evens the load without losing one. Only one of a group's
     * copies goes to a worker that is warming up: it has a chunk to practise on, and queries still
     * have two warm ones.
     */
    private void rebalance(List<Member> holders, Group.Builder next) {
      List<Member> heaviestFirst =
          holders.stream().sorted(Comparator.comparingDouble(this::load).reversed()).toList();
      for (Member from : heaviestFirst) {
        if (!mayGiveUp(from, holders, next.getBytes())) {
          continue;
        }
        List<Member> others = holders.stream().filter(worker -> !worker.equals(from)).toList();
        boolean hasColdCopy = others.stream().anyMatch(survey::isWarming);
        List<Member> roomy =
            unassigned(isCrowded(from, holders) ? idle : underused, next).stream()
                .filter(worker -> !(hasColdCopy && survey.isWarming(worker)))
                .filter(worker -> receivers.hasRoom(worker, Receivers.space(next)))
                .toList();
        Member to = Spread.next(others, roomy, this::load).orElse(null);
        if (to == null) {
          continue;
        }
        int gain = Spread.rackMates(from, others) - Spread.rackMates(to, others);
        boolean better =
            gain > 0 || gain == 0 && evensLoad(from, loads.of(to), overall.of(to), next.getBytes());
        if (better) {
          assign(to, next);
          receivers.promise(to.getDiskId(), Receivers.space(next));
          moves.merge(to.getDiskId(), 1, Integer::sum);
          if (hasEnoughToCopy(to)) {
            idle.remove(to);
          }
          next.setLeaving(from.getDiskId());
          account(from, -next.getBytes());
          findLeast();
          return;
        }
      }
    }

    /**
     * A move must even this version's load, or else the overall load at no cost to this version's.
     * So each move is a strict gain, and rebalancing ends.
     */
    private boolean evensLoad(Member from, long toLoad, long toOverall, long bytes) {
      if (bytes < NEGLIGIBLE * loads.of(from)) {
        return false;
      }
      return isFarAbove(loads.of(from), toLoad, bytes)
          || loads.of(from) - toLoad >= bytes && isFarAbove(overall.of(from), toOverall, bytes);
    }

    private static boolean isFarAbove(long load, long other, long bytes) {
      return load - other > Math.max(2.0 * bytes, IMBALANCE * load);
    }
  }
}

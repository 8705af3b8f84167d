package io.spinecut.cluster.scheduler;

import io.spinecut.query.model.Superstep;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Gives each task of a superstep to its first worker. This takes time for every chunk, so it runs
 * beside the {@link Scheduler}'s events: it only reads estimates of the workers, and nobody else
 * has the run yet.
 */
final class Assignment {
  private static final double FIRST_SLACK = 0.03;

  /** Moving a task in a later superstep also loses what the worker kept from the earlier ones. */
  private static final double LATER_SLACK = 0.25;

  /** Calling fewer than these would save next to nothing. */
  private static final int MANY_WORKERS = 64;

  private Assignment() {}

  /** The run has all its slots, and each share its first call, unless a chunk has no copy. */
  static SuperstepRun of(
      Job job,
      Superstep superstep,
      Function<String, WorkerState> workers,
      WarmCopies warm,
      long now) {
    SuperstepRun run = new SuperstepRun(job, superstep, warm, now);
    var copiesByHolders = new IdentityHashMap<List<Locations.Holder>, Share[]>();
    Function<List<Locations.Holder>, Share[]> shares = holders -> shares(run, holders, workers);
    for (int index = 0; index < run.slots.length; index++) {
      Share[] copies = copiesByHolders.computeIfAbsent(run.bundles.holders(index), shares);
      Slot slot = new Slot(index, run.bundles, copies);
      if (copies.length == 0) {
        run.fail(slot.outOfReach(Duration.ZERO), now);
        return run;
      }
      slot.findWarm(warm, now);
      slot.prefer(job.lastWorker(slot.chunk));
      run.slots[index] = slot;
    }
    long tolerated = isSmall(run) ? job.locations().costWorthACall() : 0;
    if (tolerated > 0 && !job.hasResults()) {
      Cover.choose(run.slots, tolerated);
    }
    double slack = job.hasResults() ? LATER_SLACK : FIRST_SLACK;
    Balancer.balance(run.slots, run.shares.values(), slack, tolerated);
    for (Slot slot : run.slots) {
      Share share = slot.copies[slot.chosen];
      if (share.firstCall == null) {
        share.firstCall = new Call(run, share, true, now);
        run.firstCalls++;
      }
      share.firstCall.add(slot, slot.chosen);
      share.stats.setTasks(share.firstCall.slots.size());
    }
    return run;
  }

  /** Whether its calls would take longer than its tasks, if every holder had one. */
  private static boolean isSmall(SuperstepRun run) {
    if (run.shares.size() < MANY_WORKERS || run.job.background) {
      return false;
    }
    long cost = Arrays.stream(run.slots).mapToLong(slot -> slot.cost).sum();
    long threads = run.shares.values().stream().mapToLong(share -> share.threads).sum();
    return 2 * cost < threads * run.job.locations().costWorthACall();
  }

  private static Share[] shares(
      SuperstepRun run, List<Locations.Holder> holders, Function<String, WorkerState> workers) {
    Share[] copies = new Share[holders.size()];
    for (int copy = 0; copy < copies.length; copy++) {
      Locations.Holder holder = holders.get(copy);
      copies[copy] =
          run.shares.computeIfAbsent(
              holder.worker(),
              id ->
                  new Share(
                      workers.apply(id),
                      holder.threads(),
                      run.job.locations().avoids(id),
                      run.startNanos));
    }
    return copies;
  }
}

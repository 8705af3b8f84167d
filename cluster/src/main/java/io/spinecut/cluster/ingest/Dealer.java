package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.Spread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Deals workers into an upload's groups of three, which its slices then go to in turn. In each
 * round every worker leads one group. Its partners are the least used workers, with ties broken at
 * random, so that any stretch of turns loads all workers evenly and each shares its chunks with
 * many others: when it fails or stalls, they all take a little of its work.
 *
 * <p>The deal depends only on the upload and the workers, so all coordinators agree on it.
 */
public final class Dealer {
  /** Gives a worker 24 groups, and so up to 48 partners. */
  private static final int ROUNDS = 8;

  private final List<Member> workers;
  private final List<Member> leaders;
  private final SplittableRandom random;
  private final Map<Long, Integer> uses = new HashMap<>();
  private final List<List<Member>> groups = new ArrayList<>();

  public Dealer(String upload, List<Member> workers) {
    Spread.requireMachines(workers);
    this.workers = workers;
    this.leaders = new ArrayList<>(workers);
    this.random = new SplittableRandom(upload.hashCode());
  }

  /** The turn of the slice with this number. */
  public int turn(long slice) {
    return Math.floorMod(slice, ROUNDS * workers.size());
  }

  public List<Member> group(int turn) {
    while (groups.size() <= turn) {
      dealOne();
    }
    return groups.get(turn);
  }

  private void dealOne() {
    int seat = groups.size() % workers.size();
    if (seat == 0) {
      Collections.shuffle(leaders, random);
      // Counting a leader's turn in advance keeps the late leaders of a round from getting more.
      workers.forEach(this::use);
    }
    List<Member> group = new ArrayList<>(List.of(leaders.get(seat)));
    while (group.size() < Conventions.COPIES) {
      Member partner =
          Spread.next(
                  group, workers, w -> uses.getOrDefault(w.getDiskId(), 0) + random.nextDouble())
              .orElseThrow();
      use(partner);
      group.add(partner);
    }
    groups.add(List.copyOf(group));
  }

  private void use(Member worker) {
    uses.merge(worker.getDiskId(), 1, Integer::sum);
  }
}

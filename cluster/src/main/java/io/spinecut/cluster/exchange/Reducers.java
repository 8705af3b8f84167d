package io.spinecut.cluster.exchange;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.scheduler.Locations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Lets the scheduler treat partitions as chunks. A partition can be merged anywhere, so each is
 * given a few workers in turn, on different machines and, as far as there are any, racks.
 */
public final class Reducers implements Locations {
  /** In place of an upload, it marks a task as a partition's. */
  public static final String NO_UPLOAD = "";

  private static final int CHOICES = 3;

  private final List<Member> workers;

  /** The others, which are a partition's last choices if those are too few. */
  private final List<Member> spares;

  /** A task goes to the one at its place in this list, as long as that is among the workers. */
  private final List<String> homes;

  private final IntToDoubleFunction placeOfTask;

  private final Map<String, Integer> indexes = new HashMap<>();
  private final Map<Integer, List<Holder>> choices = new ConcurrentHashMap<>();

  /**
   * A task stays with its home, which may have merged some of its rows, if that is a fit one.
   *
   * @param placeOfTask gives each task's place among the homes, from 0 up to 1
   */
  Reducers(
      List<String> homes, IntToDoubleFunction placeOfTask, List<Member> fit, List<Member> all) {
    this.homes = homes;
    this.placeOfTask = placeOfTask;
    workers = fit;
    spares = new ArrayList<>(all);
    spares.removeAll(Set.copyOf(fit));
    spares.sort(Comparator.comparing(MemberStates::isDead));
    workers.forEach(worker -> indexes.put(worker.getId(), indexes.size()));
  }

  /**
   * The homes of one query's tasks. They stay as they were, unless many more workers are fit now.
   *
   * @param turn where in the order of their names they start. Equal turns use equal connections
   */
  static List<String> homes(List<String> before, List<Member> fit, int turn) {
    if (!before.isEmpty() && 4 * before.size() >= 3 * fit.size()) {
      return before;
    }
    List<String> ids = new ArrayList<>(fit.stream().map(Member::getId).sorted().toList());
    Collections.rotate(ids, turn);
    return ids;
  }

  /**
   * Those of the sound workers that should get a query's partitions. They are the holders of its
   * runs, whose code has just run, and if those are nearly all, any others that can help.
   */
  static List<Member> fit(List<Member> sound, Set<String> holders, Predicate<String> canHelp) {
    List<Member> holding = sound.stream().filter(it -> holders.contains(it.getId())).toList();
    List<Member> able =
        sound.stream()
            .filter(it -> holders.contains(it.getId()) || canHelp.test(it.getId()))
            .toList();
    if (able.isEmpty()) {
      return sound;
    }
    return holding.isEmpty() || 4 * holding.size() >= 3 * able.size() ? able : holding;
  }

  @Override
  public boolean avoids(String worker) {
    return !indexes.containsKey(worker);
  }

  @Override
  public String upload() {
    return NO_UPLOAD;
  }

  @Override
  public int checksum(int partition) {
    return 0;
  }

  @Override
  public long cost(int partition) {
    return 1;
  }

  @Override
  public List<Holder> holders(int partition) {
    String home = homes.get((int) (placeOfTask.applyAsDouble(partition) * homes.size()));
    return choices.computeIfAbsent(
        indexes.getOrDefault(home, partition % workers.size()), this::from);
  }

  /**
   * The choices lie far apart in the list. So the partitions of a lost rack go to as many other
   * workers, and neighbours that fail together without a rack's label don't take all three.
   */
  private List<Holder> from(int start) {
    List<Member> chosen = new ArrayList<>();
    Set<String> machines = new HashSet<>();
    Set<String> racks = new HashSet<>();
    Predicate<Member> onNewMachine = worker -> !machines.contains(worker.getMachine());
    Predicate<Member> inNewRack =
        onNewMachine.and(worker -> worker.getRack().isEmpty() || !racks.contains(worker.getRack()));
    for (int choice = 0; choice < CHOICES; choice++) {
      int at = start + choice * workers.size() / CHOICES;
      // If the fit workers share a rack, the last choice is a spare that would outlive it.
      boolean needsRack = choice == CHOICES - 1 && racks.size() == 1;
      Optional<Member> next =
          firstFrom(at, inNewRack)
              .or(() -> spares.stream().filter(it -> needsRack && inNewRack.test(it)).findFirst())
              .or(() -> firstFrom(at, onNewMachine))
              .or(() -> spares.stream().filter(onNewMachine).findFirst());
      next.ifPresent(worker -> {
        chosen.add(worker);
        machines.add(worker.getMachine());
        racks.add(worker.getRack());
      });
    }
    return chosen.stream().map(worker -> new Holder(worker.getId(), worker.getCores())).toList();
  }

  private Optional<Member> firstFrom(int start, Predicate<Member> test) {
    return IntStream.range(start, start + workers.size())
        .mapToObj(at -> workers.get(at % workers.size()))
        .filter(test)
        .findFirst();
  }
}

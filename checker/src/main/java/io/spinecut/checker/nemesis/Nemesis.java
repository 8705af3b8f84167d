package io.spinecut.checker.nemesis;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Load;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Injects faults in rounds, within the budget of two machines. A round hits two, holds, repairs,
 * and waits until the cluster is whole again. Faults are dealt from a shuffled deck, so every kind
 * comes up before any repeats.
 */
public final class Nemesis {
  private final Rig rig;
  private final Load workload;
  private final History history;
  private final Random random;
  private final Operator operator;
  private final Injector injector;
  private final List<Fault> kinds;
  private final Deque<Fault> deck = new ArrayDeque<>();

  private final List<Event.Injection> injections = new ArrayList<>();
  private final Set<Node> exited = new HashSet<>();

  private record Blow(Fault fault, Machine machine, long start, Injector.Injected injected) {}

  public Nemesis(Rig rig, Load workload, List<Fault> kinds, long seed) {
    this.rig = rig;
    this.workload = workload;
    this.kinds = List.copyOf(kinds);
    history = rig.api().history();
    random = new Random(seed);
    operator = new Operator(rig, workload.shelf(), new Random(seed));
    injector = new Injector(rig, operator, new Random(random.nextLong()));
  }

  /** Returns early, with false, if the cluster doesn't recover from a round. */
  public boolean run(int count, Duration timeLimit, Consumer<String> progress)
      throws IOException, InterruptedException {
    long end = history.now() + timeLimit.toNanos() / 1_000;
    for (int done = 0; done < count && history.now() < end; ) {
      List<Fault> faults = List.of(deal(), deal());
      String conversion = conversion();
      String round = strike(faults) + conversion;
      done += faults.size();
      progress.accept("%4d s  %s".formatted(history.now() / 1_000_000, round));
      if (!awaitWhole("after " + round)) {
        return false;
      }
    }
    return true;
  }

  /** The faults so far. */
  public List<Event.Injection> injections() {
    return List.copyOf(injections);
  }

  /** Says, for the record, what the next round interrupts. */
  private String conversion() throws InterruptedException {
    Shelf shelf = workload.shelf();
    return shelf.versions().stream().noneMatch(shelf::isInherited)
        ? ""
        : rig.api()
            .unconverted(rig.machines().getFirst().url())
            .map(left -> ", converting " + left)
            .orElse("");
  }

  private Fault deal() {
    if (deck.isEmpty()) {
      List<Fault> shuffled = new ArrayList<>(kinds);
      Collections.shuffle(shuffled, random);
      deck.addAll(shuffled);
    }
    return deck.remove();
  }

  private String strike(List<Fault> faults) throws IOException, InterruptedException {
    List<Machine> machines = new ArrayList<>(rig.machines());
    Collections.shuffle(machines, random);
    if (random.nextInt(3) == 0) {
      rig.leader().ifPresent(leader -> Collections.swap(machines, 0, machines.indexOf(leader)));
    }
    for (int i = 0; i < faults.size(); i++) {
      if (faults.get(i) == Fault.ROLL_BACK && !injector.hasSnapshot(machines.get(i))) {
        injector.snapshot(machines.get(i));
        Thread.sleep(4_000);
      }
    }
    if (kinds.contains(Fault.ROLL_BACK)) {
      injector.snapshot(machines.getLast());
    }
    operator.expectIntactCopies(faults.stream().noneMatch(Fault::spoilsCopies));
    List<Blow> blows = new ArrayList<>();
    List<String> titles = new ArrayList<>();
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      if (!blows.isEmpty() && (fault.hitsAll() || blows.getFirst().fault().hitsAll())) {
        // The second blow then lands while the cluster is still recovering from the first.
        holdAndRepair(blows);
        Thread.sleep(random.nextLong(3_000));
        if (!fault.hitsAll() || titles.getFirst().startsWith(Fault.FLIP_VOTER_BITS.title())) {
          Deadline.await(
              history,
              Promise.RECOVERS_UNATTENDED,
              "after " + titles,
              () -> rig.trouble(rig.machines()));
        }
      }
      Thread.sleep(random.nextLong(1_500));
      Machine machine = machines.get(i);
      // Two machines that are both cut off still reach each other: a minority side.
      List<Machine> others = new ArrayList<>(machines);
      others.removeAll(
          i == 1 && faults.getFirst().cutsNetwork() ? machines.subList(0, 2) : List.of(machine));
      if (i == 0 && faults.getLast().cutsNetwork()) {
        others.remove(machines.get(1));
      }
      blows.add(new Blow(fault, machine, history.now(), injector.inject(fault, machine, others)));
      titles.add(fault.title() + (fault.hitsAll() ? "" : " " + machine));
    }
    holdAndRepair(blows);
    return String.join(" and ", titles);
  }

  private void holdAndRepair(List<Blow> blows) throws IOException, InterruptedException {
    boolean isLong = blows.stream().anyMatch(blow -> blow.fault() == Fault.LONG_PAUSE);
    Thread.sleep(random.nextLong(2_000, 10_000) + (isLong ? 63_000 : 0));
    // A change of members goes on while the other fault lasts, but need not end before it does.
    blows.sort(
        Comparator.comparing((Blow blow) -> blow.fault().changesMembers())
            .thenComparing(blow -> blow.fault() == Fault.DEAD_DISK));
    List<Machine> sound = new ArrayList<>(rig.machines());
    blows.stream()
        .filter(it -> it.fault() == Fault.DEAD_DISK)
        .map(Blow::machine)
        .forEach(sound::remove);
    for (Blow blow : blows) {
      if (blow.fault() == Fault.DEAD_DISK) {
        Deadline.await(
            history,
            Promise.BACK_TO_THREE_COPIES,
            "beside the dead disk of " + blow.machine(),
            () -> shortage(sound));
      }
      Injector.Injected injected = blow.injected();
      injected.repair().run();
      String target = blow.fault().hitsAll() ? "all" : blow.machine().toString();
      injections.add(
          new Event.Injection(
              blow.fault().title(),
              target,
              blow.start(),
              history.now(),
              injected.fired(),
              injected.evidence()));
      history.add(injections.getLast());
    }
    blows.clear();
  }

  /**
   * Waits for five voters, five workers, replies to all requests, and three copies on the disks.
   */
  public boolean awaitWhole(String when) throws IOException, InterruptedException {
    long repaired = history.now();
    return Deadline.await(history, Promise.RECOVERS_UNATTENDED, when, () -> trouble(repaired))
        && Deadline.await(history, Promise.BACK_TO_THREE_COPIES, when, this::shortage);
  }

  private Optional<String> shortage() throws IOException, InterruptedException {
    Optional<String> shortage = shortage(rig.machines());
    // The cluster's own word covers the versions that the clients don't track.
    return shortage.isPresent() ? shortage : rig.api().risk(rig.machines().getFirst().url());
  }

  private Optional<String> shortage(List<Machine> machines)
      throws IOException, InterruptedException {
    Shelf shelf = workload.shelf();
    String url = machines.getFirst().url();
    Map<Saved, Saved> stored = new LinkedHashMap<>();
    for (Saved saved : shelf.versions()) {
      stored.put(saved, shelf.isInherited(saved) ? rig.api().described(url, saved) : saved);
    }
    Copies copies = new Copies(machines);
    stored.keySet().retainAll(shelf.versions());
    return copies.shortage(List.copyOf(stored.values()));
  }

  private Optional<String> trouble(long repaired) throws IOException, InterruptedException {
    for (Machine machine : rig.machines()) {
      for (Node node : machine.nodes()) {
        if (node.hasExited()) {
          if (exited.add(node)) {
            history.observe(
                Promise.RECOVERS_UNATTENDED, false, node + " exited by itself; see its log");
          }
          node.start();
          return Optional.of(node + " had exited");
        }
      }
    }
    if (!workload.hasFinishedAllBefore(repaired)) {
      return Optional.of(
          "a request has no final reply; " + rig.trouble(rig.machines()).orElse("status is well"));
    }
    return rig.trouble(rig.machines());
  }
}

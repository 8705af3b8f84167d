package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.SpinecutException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the workers that answered have on their disks. */
final class Survey {
  private static final int WIDTH = 64;

  /** One worker's answer. */
  record Report(Member member, boolean acceptsData, Map<Holding, Inventory.Entry> entries) {}

  private final Map<Long, Report> reports = new LinkedHashMap<>();
  private final Map<Holding, List<Source>> sourcesByGroup = new HashMap<>();
  private final List<Member> receivers = new ArrayList<>();

  static Survey take(
      List<Member> members, StorageService.Network network, Concurrency concurrency) {
    List<Member> workers =
        members.stream()
            .filter(member -> member.getRole() == Member.Role.WORKER)
            .filter(member -> member.getState() != Member.State.DEAD)
            .toList();
    Survey survey = new Survey();
    concurrency.map(workers, WIDTH, worker -> ask(worker, network)).stream()
        .flatMap(Optional::stream)
        .forEach(survey::add);
    return survey;
  }

  private static Optional<Report> ask(Member worker, StorageService.Network network) {
    Inventory inventory;
    try {
      inventory = network.storage(worker.getAddress()).inventory();
    } catch (SpinecutException unreachable) {
      return Optional.empty();
    }
    Map<Holding, Inventory.Entry> entries = new LinkedHashMap<>();
    inventory.getEntriesList().forEach(entry -> entries.put(entry.getHolding(), entry));
    return inventory.getDisk() == worker.getDiskId()
        ? Optional.of(new Report(worker, inventory.getAcceptsData(), entries))
        : Optional.empty();
  }

  private void add(Report report) {
    reports.put(report.member.getDiskId(), report);
    if (report.acceptsData && Spread.takesCopies(report.member)) {
      receivers.add(report.member);
    }
    for (Holding holding : report.entries.keySet()) {
      sourcesByGroup
          .computeIfAbsent(holding.toBuilder().clearSince().build(), _ -> new ArrayList<>())
          .add(Holdings.source(report.member.getAddress(), holding));
    }
  }

  Collection<Report> reports() {
    return reports.values();
  }

  Optional<Report> report(long disk) {
    return Optional.ofNullable(reports.get(disk));
  }

  Optional<Inventory.Entry> entry(long disk, Holding holding) {
    return report(disk).map(report -> report.entries.get(holding));
  }

  /** The workers that can take new copies. */
  List<Member> receivers() {
    return receivers;
  }

  /**
   * Every holding of a group, even those that have left its placement: they may be all there is.
   */
  List<Source> sources(String upload, int group) {
    return sourcesByGroup.getOrDefault(Holdings.of(upload, group, 0), List.of());
  }
}

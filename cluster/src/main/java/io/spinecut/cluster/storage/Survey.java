package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.KeptWorkerList;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the workers that answered have on their disks. */
final class Survey {
  static final int WIDTH = 64;

  /** A survey asks every worker, so a large cluster rests longer between two. */
  static final long REST_NANOS_PER_MEMBER = 3_000_000;

  /**
   * One worker's answer.
   *
   * @param asExpected the uploads of which it has just what their placements give it, all complete
   * @param entries its holdings of any other upload
   */
  record Report(
      Member member,
      long freeBytes,
      boolean warming,
      Set<String> asExpected,
      Map<Holding, Inventory.Entry> entries,
      KeptWorkerList workerList) {
    boolean acceptsData() {
      return freeBytes > 0;
    }
  }

  /** A holding of an upload that was not as expected on its worker. */
  record Seen(Member worker, Holding holding, long digest) {}

  /** The report is absent if the worker gave none. */
  private record Answer(Member member, @Nullable Report report, boolean diskFailed) {}

  private final Map<String, Assignment> assignments;
  private final Map<Long, Report> reports = new LinkedHashMap<>();
  private final Map<Holding, List<Seen>> byGroup = new HashMap<>();
  private final Set<Long> failedDisks = new HashSet<>();
  private final List<Member> receivers = new ArrayList<>();
  private boolean isComplete = true;

  /** No answer is older. */
  final long startNanos;

  /** The uploads that conversions were writing. Their holdings are in every survey. */
  final List<String> conversions;

  /** The catalog's epoch, as the coordinator knew it when it asked. */
  final long epoch;

  private Survey(Map<String, Assignment> assignments, List<String> conversions, Peers peers) {
    this.conversions = conversions;
    this.assignments = assignments;
    this.startNanos = peers.concurrency().nanoTime();
    this.epoch = peers.view().position().epoch();
  }

  static Survey take(List<Member> members, Map<String, Assignment> assignments, Peers peers) {
    return take(members, assignments, InventoryRequest.newBuilder(), peers);
  }

  /** Asks for the holdings of these placements alone. */
  static Survey ofSegments(List<Member> members, Map<String, Assignment> assignments, Peers peers) {
    return take(
        members,
        assignments,
        InventoryRequest.newBuilder().addAllOnlyUploads(assignments.keySet()),
        peers);
  }

  /** Asks for the holdings of drafts, results and conversions alone. */
  static Survey ofDrafts(List<Member> members, Peers peers) {
    return take(members, Map.of(), InventoryRequest.newBuilder().setDraftsOnly(true), peers);
  }

  private static Survey take(
      List<Member> members,
      Map<String, Assignment> assignments,
      InventoryRequest.Builder scope,
      Peers peers) {
    List<Member> workers =
        members.stream()
            .filter(member -> member.getRole() == Member.Role.WORKER)
            .filter(member -> !MemberStates.isDead(member))
            .toList();
    List<String> conversions = Backlog.begun(peers.view());
    Survey survey = new Survey(assignments, conversions, peers);
    Map<Long, InventoryRequest.Builder> requests = new HashMap<>();
    workers.forEach(worker ->
        requests.put(
            worker.getDiskId(),
            DrainFence.requestTo(worker)
                .mergeFrom(scope.build())
                .addAllConversions(conversions)
                .setEpoch(survey.epoch)));
    for (Assignment assignment : assignments.values()) {
      assignment
          .fingerprints()
          .forEach((disk, fingerprint) ->
              requests.computeIfPresent(
                  disk, (_, request) -> request.putExpected(assignment.upload(), fingerprint)));
    }

    peers
        .concurrency()
        .map(
            workers,
            WIDTH,
            worker ->
                ask(
                    worker,
                    Objects.requireNonNull(requests.get(worker.getDiskId())).build(),
                    peers))
        .forEach(survey::add);
    return survey;
  }

  private static Answer ask(Member worker, InventoryRequest request, Peers peers) {
    Inventory inventory;
    try {
      inventory = peers.storage(worker).inventory(request);
    } catch (SpinecutException e) {
      return new Answer(worker, null, e.code().equals("DISK_FAILED"));
    }
    Map<Holding, Inventory.Entry> entries = new LinkedHashMap<>();
    inventory.getEntriesList().forEach(entry -> entries.put(entry.getHolding(), entry));
    Set<String> asExpected = new HashSet<>(inventory.getAsExpectedList());
    // Release 0.1.0 says only whether it has room.
    boolean untold = inventory.getAcceptsData() && inventory.getFreeBytes() == 0;
    long free = untold ? Long.MAX_VALUE : inventory.getFreeBytes();
    var report =
        new Report(
            worker, free, inventory.getWarming(), asExpected, entries, inventory.getWorkerList());
    return new Answer(worker, inventory.getDisk() == worker.getDiskId() ? report : null, false);
  }

  private void add(Answer answer) {
    if (answer.diskFailed) {
      failedDisks.add(answer.member.getDiskId());
    }
    Report report = answer.report;
    if (report == null) {
      isComplete = false;
      return;
    }
    reports.put(report.member.getDiskId(), report);
    if (report.acceptsData() && Spread.takesCopies(report.member)) {
      receivers.add(report.member);
    }
    report.entries.forEach((holding, entry) -> {
      Holding group = holding.toBuilder().clearSince().build();
      byGroup
          .computeIfAbsent(group, _ -> new ArrayList<>())
          .add(new Seen(report.member, holding, entry.getDigest()));
    });
  }

  /** The uploads that have holdings, and no placement among those that were asked about. */
  List<String> unplaced() {
    return reports().stream()
        .flatMap(report -> report.entries.keySet().stream())
        .map(Holding::getUpload)
        .filter(upload -> !assignments.containsKey(upload))
        .distinct()
        .toList();
  }

  /** Whether every worker that was asked has answered. */
  boolean isComplete() {
    return isComplete;
  }

  Collection<Report> reports() {
    return reports.values();
  }

  Optional<Report> report(long disk) {
    return Optional.ofNullable(reports.get(disk));
  }

  /** Whether queries avoid the worker's copies for now. */
  boolean isWarming(Member worker) {
    return report(worker.getDiskId()).filter(Report::warming).isPresent();
  }

  /** Whether the disk's worker answered that it can't read it. */
  boolean hasFailed(long disk) {
    return failedDisks.contains(disk);
  }

  /** The worker with this disk, if it has just what the upload's placement gave it. */
  @Nullable Member asExpected(long disk, String upload) {
    Report report = reports.get(disk);
    return report != null && report.asExpected.contains(upload) ? report.member : null;
  }

  Optional<Inventory.Entry> entry(long disk, Holding holding) {
    if (asExpected(disk, holding.getUpload()) == null) {
      return report(disk).map(report -> report.entries.get(holding));
    }
    Group expected = expected(holding.getUpload(), holding.getGroup());
    return expected.getJoinedOrDefault(disk, -1) == holding.getSince()
        ? Optional.of(
            Inventory.Entry.newBuilder()
                .setHolding(holding)
                .setDigest(expected.getDigest())
                .build())
        : Optional.empty();
  }

  /** The group as it was when the workers were asked. It may have changed since. */
  private Group expected(String upload, int group) {
    return Objects.requireNonNull(assignments.get(upload)).placement().getGroups(group);
  }

  /** The workers that can take new copies. */
  List<Member> receivers() {
    return receivers;
  }

  /** These include each of a group's holdings that its placement lacks. */
  List<Seen> unexpected(String upload, int group) {
    return byGroup.getOrDefault(Holdings.of(upload, group, 0), List.of());
  }

  /** How many folders of a group a disk has. */
  long holdings(long disk, String upload, int group) {
    return report(disk).stream()
        .flatMap(report -> report.entries.keySet().stream())
        .filter(holding -> holding.getUpload().equals(upload) && holding.getGroup() == group)
        .count();
  }

  /**
   * Every holding of a group, even those that have left its placement: they may be all there is.
   */
  List<Source> sources(String upload, int group) {
    List<Source> sources = new ArrayList<>();
    new TreeMap<>(expected(upload, group).getJoinedMap())
        .forEach((disk, since) -> {
          Member worker = asExpected(disk, upload);
          if (worker != null) {
            sources.add(Holdings.source(worker.getAddress(), Holdings.of(upload, group, since)));
          }
        });
    unexpected(upload, group)
        .forEach(it -> sources.add(Holdings.source(it.worker.getAddress(), it.holding)));
    return sources;
  }
}

package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Restores;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the workers that answered have of some versions' conversions. The catalog knows nothing of
 * these files until the switch, and a restored one may have forgotten it.
 */
final class ConvertedFiles {
  private static final int WIDTH = 64;

  /** A holding that was seen on a worker. */
  record Held(Member worker, Holding holding, long bytes, long digest) {
    Source source() {
      return Holdings.source(worker.getAddress(), holding);
    }
  }

  private final Peers peers;
  private final Map<Member, Long> freeBytes = new LinkedHashMap<>();
  private final Map<Holding, List<Held>> byGroup = new HashMap<>();
  private final Set<String> begun = new HashSet<>();

  private ConvertedFiles(Peers peers) {
    this.peers = peers;
  }

  static ConvertedFiles survey(Peers peers, List<Placement> placements) {
    Set<String> uploads =
        placements.stream().flatMap(ConvertedFiles::ids).collect(Collectors.toSet());
    List<Member> workers =
        peers.view().members().stream()
            .filter(member -> member.getRole() == Member.Role.WORKER)
            .filter(member -> !MemberStates.isDead(member))
            .toList();
    ConvertedFiles found = new ConvertedFiles(peers);
    List<Optional<Inventory>> replies =
        peers.concurrency().map(workers, WIDTH, worker -> found.ask(worker, uploads));
    for (int i = 0; i < workers.size(); i++) {
      Member worker = workers.get(i);
      replies.get(i).ifPresent(inventory -> found.add(worker, inventory));
    }
    return found;
  }

  private Optional<Inventory> ask(Member worker, Set<String> uploads) {
    try {
      Inventory whole = peers.storage(worker).inventory(InventoryRequest.getDefaultInstance());
      Inventory.Builder wanted = whole.toBuilder().clearEntries();
      whole.getEntriesList().stream()
          .filter(entry -> uploads.contains(entry.getHolding().getUpload()))
          .forEach(wanted::addEntries);
      return Optional.of(wanted.build()).filter(reply -> reply.getDisk() == worker.getDiskId());
    } catch (SpinecutException unreachable) {
      return Optional.empty();
    }
  }

  private void add(Member worker, Inventory inventory) {
    freeBytes.put(worker, inventory.getFreeBytes());
    for (Inventory.Entry entry : inventory.getEntriesList()) {
      begun.add(entry.getHolding().getUpload());
      byGroup
          .computeIfAbsent(
              entry.getHolding().toBuilder().clearSince().build(), _ -> new ArrayList<>())
          .add(new Held(worker, entry.getHolding(), entry.getBytes(), entry.getDigest()));
    }
  }

  /**
   * A restored catalog may have forgotten a switch, after which some of the version's files were
   * deleted. A new manifest that named those could never be read.
   */
  void requireNoForgottenSwitch(Placement placement) {
    requireNoForgottenSwitch(placement, () -> false);
  }

  /** The same for an append, which a switch harms only if it has cost the version some files. */
  void requireNoForgottenSwitch(Placement placement, BooleanSupplier isWhole) {
    if (unheard() >= Conventions.COPIES) {
      throw SpinecutException.unavailable(
          "NOT_CONVERTED",
          "the catalog was restored, and "
              + unheard()
              + " machines that may have newer files of this version don't answer; start or forget their workers");
    }
    if (ids(placement)
            .anyMatch(it -> !list(Holdings.of(it, 0, 0), FileName.Kind.MANIFEST).isEmpty())
        && !isWhole.getAsBoolean()) {
      throw SpinecutException.unavailable(
          "NOT_CONVERTED",
          "the catalog was restored, and has yet to switch this version to its newer files");
    }
  }

  /** How many machines didn't say all that they have. */
  long unheard() {
    return Restores.unheardMachines(
        peers.view(), workers().stream().map(Member::getDiskId).collect(Collectors.toSet()));
  }

  /** Whether anything has been written towards a placement's conversion. */
  boolean isBegun(Placement placement) {
    return ids(placement).anyMatch(begun::contains);
  }

  private static Stream<String> ids(Placement placement) {
    return Backlog.laterUploads(placement).stream();
  }

  Set<Member> workers() {
    return freeBytes.keySet();
  }

  long freeBytes(Member worker) {
    return freeBytes.getOrDefault(worker, 0L);
  }

  /** Every holding of the same upload and group as one that has never moved. */
  List<Held> like(Holding holding) {
    return byGroup.getOrDefault(holding, List.of());
  }

  /**
   * A group of just the copies that were seen complete, however few, if there is any. It counts two
   * at most, by which the catalog tells that they were found. The healer adds the rest.
   */
  Optional<Group> asSeen(Holding holding, List<FileName> files) {
    Group.Builder group = Groups.of(List.of(), files, 0).toBuilder();
    for (Held held : like(holding)) {
      long disk = held.worker.getDiskId();
      group.setGeneration(Math.max(group.getGeneration(), held.holding.getSince()));
      if (held.digest == group.getDigest() && !group.containsJoined(disk)) {
        group.putJoined(disk, held.holding.getSince());
      }
    }
    group.getJoinedMap().keySet().stream().limit(Conventions.COPIES - 1).forEach(group::addDisks);
    return Optional.of(group.build()).filter(it -> it.getDisksCount() > 0);
  }

  /** Lists those holdings' files of one kind, each with where it is. */
  Map<FileName, List<Source>> list(Holding holding, FileName.Kind kind) {
    List<Held> holdings = like(holding);
    List<List<FileName>> listed = peers.concurrency().map(holdings, WIDTH, this::list);
    Map<FileName, List<Source>> files = new LinkedHashMap<>();
    for (int i = 0; i < holdings.size(); i++) {
      for (FileName file : listed.get(i)) {
        if (file.kind() == kind) {
          files.computeIfAbsent(file, _ -> new ArrayList<>()).add(holdings.get(i).source());
        }
      }
    }
    return files;
  }

  private List<FileName> list(Held held) {
    try {
      return peers.storage(held.worker).list(held.holding);
    } catch (SpinecutException unreachable) {
      return List.of();
    }
  }
}

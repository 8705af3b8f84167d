package io.spinecut.cluster.purge;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.ProjectionName;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.DrainFence;
import io.spinecut.cluster.storage.RemoteStorage;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks every voter and worker whether its files still have what a purge has ended. */
public final class Leftovers {
  private static final int WIDTH = 64;

  /** The nodes that have some, and those that don't answer. */
  record Sight(List<String> busy, List<String> silent) {}

  private final Catalog catalog;
  private final CatalogAdmin voters;
  private final StorageService.Network network;

  public Leftovers(Catalog catalog, CatalogAdmin voters, Function<String, Channel> channels) {
    this.catalog = catalog;
    this.voters = voters;
    Duration timeout = StorageSettings.fromSystemProperties().callTimeout();
    this.network = address -> new RemoteStorage(channels.apply(address), timeout);
  }

  Sight look(Purge purge) {
    var sight = new Sight(new ArrayList<>(), new ArrayList<>());
    for (VoterStatus voter : voters.status()) {
      if (voter.getState() == VoterStatus.State.UNREACHABLE) {
        sight.silent.add(voter.getName());
      } else if (voter.getErasedRevision() < purge.getEndRevision()) {
        sight.busy.add(voter.getName());
      }
    }
    List<Member> workers =
        catalog.members().stream().filter(it -> it.getRole() == Member.Role.WORKER).toList();
    List<Optional<Set<String>>> held = Concurrency.system().map(workers, WIDTH, this::uploadsOn);
    Set<String> doomed =
        doomed(
            held.stream().flatMap(Optional::stream).flatMap(Set::stream).distinct().toList(),
            purge);
    for (int at = 0; at < workers.size(); at++) {
      if (held.get(at).isEmpty()) {
        sight.silent.add(workers.get(at).getId());
      } else if (!Collections.disjoint(held.get(at).orElseThrow(), doomed)) {
        sight.busy.add(workers.get(at).getId());
      }
    }
    return sight;
  }

  private Optional<Set<String>> uploadsOn(Member worker) {
    try {
      Inventory found =
          network.storage(worker.getAddress()).inventory(DrainFence.requestTo(worker).build());
      return Optional.of(found)
          .filter(it -> it.getDisk() == worker.getDiskId())
          .map(it ->
              it.getEntriesList().stream()
                  .map(entry -> entry.getHolding().getUpload())
                  .collect(Collectors.toSet()));
    } catch (SpinecutException unreachable) {
      return Optional.empty();
    }
  }

  /**
   * Those that have ended, and belong to the document or to a result from before the purge's end.
   */
  private Set<String> doomed(List<String> uploads, Purge purge) {
    List<Upload.State> states = uploads.isEmpty() ? List.of() : catalog.uploadStates(uploads);
    Set<String> doomed = new HashSet<>();
    for (int at = 0; at < uploads.size(); at++) {
      boolean hasEnded =
          states.get(at) == Upload.State.ABORTED || states.get(at) == Upload.State.DELETED;
      // A conversion that never ended has no record.
      if (hasEnded && catalog.upload(uploads.get(at)).map(it -> concerns(it, purge)).orElse(true)) {
        doomed.add(uploads.get(at));
      }
    }
    return doomed;
  }

  private static boolean concerns(Upload upload, Purge purge) {
    boolean isOwn = ProjectionName.ownerOf(upload.getDocument()).equals(purge.getDocument());
    return purge.getStage() == Purge.Stage.ENDED
        ? upload.getUsedRevision() < purge.getEndRevision()
            && (isOwn || upload.getDocument().equals(Conventions.RESULTS))
        : isOwn
            && (!upload.hasVersion()
                || upload.getVersion().getCommittedRevision() < purge.getCutRevision());
  }
}

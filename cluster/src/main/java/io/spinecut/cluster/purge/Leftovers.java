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
import io.spinecut.cluster.storage.ForgottenVersions;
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

  /** The nodes that have yet to delete some, those that don't answer, and what none will delete. */
  record Sight(
      List<String> busy, List<String> silent, ForgottenVersions.Kept kept, List<String> held) {}

  private final Catalog catalog;
  private final CatalogAdmin voters;
  private final StorageService.Network network;
  private final ForgottenVersions forgotten;

  public Leftovers(
      Catalog catalog,
      CatalogAdmin voters,
      Function<String, Channel> channels,
      ForgottenVersions forgotten) {
    this.forgotten = forgotten;
    this.catalog = catalog;
    this.voters = voters;
    Duration timeout = StorageSettings.fromSystemProperties().callTimeout();
    this.network = address -> new RemoteStorage(channels.apply(address), timeout);
  }

  Sight look(Purge purge) {
    List<String> busy = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    for (VoterStatus voter : voters.status()) {
      if (voter.getState() == VoterStatus.State.UNREACHABLE) {
        silent.add(voter.getName());
      } else if (voter.getErasedRevision() < purge.getEndRevision()) {
        busy.add(voter.getName());
      }
    }
    List<Member> workers =
        catalog.members().stream().filter(it -> it.getRole() == Member.Role.WORKER).toList();
    List<Optional<Set<String>>> held = Concurrency.system().map(workers, WIDTH, this::uploadsOn);
    List<String> uploads =
        held.stream().flatMap(Optional::stream).flatMap(Set::stream).distinct().toList();
    Set<String> doomed = doomed(uploads, purge);
    ForgottenVersions.Kept kept = forgotten.among(doomed);
    doomed.removeAll(kept.uploads());
    for (int at = 0; at < workers.size(); at++) {
      if (held.get(at).isEmpty()) {
        silent.add(workers.get(at).getId());
      } else if (!Collections.disjoint(held.get(at).orElseThrow(), doomed)) {
        busy.add(workers.get(at).getId());
      }
    }
    return new Sight(busy, silent, kept, uploads);
  }

  ForgottenUploads forgotten(String document, Sight sight) {
    return ForgottenUploads.of(document, sight.held(), catalog, forgotten);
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
      if (hasEnded
          && ForgottenUploads.origin(uploads.get(at), catalog)
              .map(it -> concerns(it, purge))
              .orElse(true)) {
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

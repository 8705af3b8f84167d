package io.spinecut.cluster.purge;

import com.google.common.collect.Iterables;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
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
  private static final int GIVEN_UP_AT_ONCE = 1_000;

  /** A voter that answers, but has not got the purge's end by then, is cut off from its leader. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(30);

  /** The nodes that have yet to delete some, those that don't answer, and what none will delete. */
  record Sight(
      List<String> busy, List<String> silent, ForgottenVersions.Kept kept, List<String> held) {}

  private final Catalog catalog;
  private final CatalogView view;
  private final CatalogAdmin voters;
  private final StorageService.Network network;
  private final ForgottenVersions forgotten;
  private final Duration timeout;

  public Leftovers(
      Catalog catalog,
      CatalogView view,
      CatalogAdmin voters,
      Function<String, Channel> channels,
      ForgottenVersions forgotten) {
    this.forgotten = forgotten;
    this.catalog = catalog;
    this.view = view;
    this.voters = voters;
    this.timeout = StorageSettings.fromSystemProperties().callTimeout();
    this.network = address -> new RemoteStorage(channels.apply(address), timeout);
  }

  Sight look(Purge purge, Duration waited) {
    List<String> busy = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    for (VoterStatus voter : voters.statusOfSeats()) {
      boolean lags =
          voter.getErasedRevision() < purge.getEndRevision()
              && (!CatalogAdmin.counts(voter)
                  || voter.getAppliedIndex() < purge.getEnd().getIndex());
      if (voter.getState() == VoterStatus.State.UNREACHABLE
          || (lags && waited.compareTo(CATCHING_UP) > 0)) {
        silent.add(voter.getName());
      } else if (voter.getErasedRevision() < purge.getEndRevision()) {
        busy.add(voter.getName());
      }
    }
    List<Member> workers = workers();
    List<Optional<Set<String>>> held = unplacedOn(workers);
    List<String> uploads = union(held);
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

  /** Has the document's forgotten uploads deleted. They are versions, or come from versions. */
  void giveUpForgotten(Purge purge) {
    if (!forgotten.mayExist()) {
      return;
    }
    String document = purge.getDocument();
    var found = ForgottenUploads.of(document, union(unplacedOn(workers())), catalog, forgotten);
    for (List<String> some : Iterables.partition(found.own(), GIVEN_UP_AT_ONCE)) {
      Command.OnPurge.Builder step = PurgeJob.on(document);
      step.getGiveUpBuilder().setRevision(purge.getRevision()).addAllUploadIds(some);
      var _ = catalog.purge(step.build());
    }
  }

  private List<Member> workers() {
    return catalog.members().stream().filter(it -> it.getRole() == Member.Role.WORKER).toList();
  }

  /**
   * Each worker's uploads, if it answers, without those that have a placement and so are in use.
   */
  private List<Optional<Set<String>>> unplacedOn(List<Member> workers) {
    if (!view.catchUp(timeout)) {
      throw SpinecutException.unavailable("CATALOG_UNAVAILABLE", "the catalog doesn't answer");
    }
    Set<String> placed =
        view.placements().stream().map(Placement::getUploadId).collect(Collectors.toSet());
    return Concurrency.system().map(workers, WIDTH, worker -> uploadsOn(worker, placed));
  }

  private static List<String> union(List<Optional<Set<String>>> held) {
    return held.stream().flatMap(Optional::stream).flatMap(Set::stream).distinct().toList();
  }

  private Optional<Set<String>> uploadsOn(Member worker, Set<String> placed) {
    try {
      Inventory found =
          network.storage(worker.getAddress()).inventory(DrainFence.requestTo(worker).build());
      return Optional.of(found)
          .filter(it -> it.getDisk() == worker.getDiskId())
          // A failing disk may not get to delete those, so it counts as down.
          .filter(it -> placed.containsAll(it.getUnsyncedList()))
          .map(it ->
              it.getEntriesList().stream()
                  .map(entry -> entry.getHolding().getUpload())
                  .filter(upload -> !placed.contains(upload))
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
            && (upload.hasVersion()
                    ? upload.getVersion().getCommittedRevision()
                    : upload.getBegunRevision())
                < purge.getCutRevision();
  }
}

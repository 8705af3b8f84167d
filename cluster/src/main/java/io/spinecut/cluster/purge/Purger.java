package io.spinecut.cluster.purge;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Updating;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.ForgottenVersions;
import io.spinecut.cluster.storage.proto.VersionSummary;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * A coordinator's part in purges. The catalog knows how far each has come, so any coordinator can
 * go on with one. It has the latest version written anew if need be, lets the catalog clear its
 * records, and then looks at every node's files.
 */
public final class Purger {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** How long a node that answers may take to delete. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final Purge.Blanks BLANKS =
      Purge.Blanks.newBuilder()
          .setSource(
              ByteString.copyFrom(
                  Envelope.wrap(SourceDescription.newBuilder().setFormat("xml").build())))
          .setInfo(
              ByteString.copyFrom(
                  Envelope.wrap(
                      VersionSummary.newBuilder()
                          .setFormat("xml")
                          .setManifestFile(
                              FileName.of(FileName.Kind.MANIFEST, 0, new byte[1]).toString())
                          .build())))
          .build();

  /** What a caller is told, unless the work has failed. */
  public sealed interface State {}

  public record Running(String stage) implements State {}

  /** {@code pending} has the nodes that are down, and so have yet to follow. */
  public record Done(List<String> pending) implements State {}

  private record Name(String document, long revision) {}

  private static final class Job {
    final CompletableFuture<Done> done = new CompletableFuture<>();
    volatile String stage = "rewriting";
  }

  private final Catalog catalog;
  private final Derivations derivations;
  private final Leftovers leftovers;
  private final Map<Name, Job> jobs = new ConcurrentHashMap<>();

  public Purger(Catalog catalog, Derivations derivations, Leftovers leftovers) {
    this.catalog = catalog;
    this.derivations = derivations;
    this.leftovers = leftovers;
  }

  /** Removes the earlier versions, under a user's precondition. */
  public static Purge begin(Catalog conditional, String document) {
    return conditional.purge(on(document).setBegin(BLANKS).build());
  }

  /** Goes on with the document's last purge, or joins that work, and waits up to {@code wait}. */
  public State await(String user, String document, Duration wait) {
    var name = new Name(document, catalog.purge(on(document).build()).getRevision());
    Job job = jobs.computeIfAbsent(name, _ -> start(user, document));
    var _ = job.done.thenRun(() -> forgetLater(name, job));
    try {
      Done done = job.done.get(wait.toNanos(), TimeUnit.NANOSECONDS);
      jobs.remove(name, job);
      return done;
    } catch (TimeoutException e) {
      return new Running(job.stage);
    } catch (ExecutionException e) {
      jobs.remove(name, job);
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  /** Which nodes are down is soon out of date. */
  private void forgetLater(Name name, Job job) {
    CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS).execute(() -> jobs.remove(name, job));
  }

  private Job start(String user, String document) {
    var job = new Job();
    Thread.ofVirtual()
        .name("purge")
        .start(() -> {
          try {
            job.done.complete(run(user, document, job));
          } catch (RuntimeException | Error e) {
            job.done.completeExceptionally(e);
          }
        });
    return job;
  }

  private Done run(String user, String document, Job job) {
    Purge purge = catalog.purge(on(document).build());
    while (purge.getStage() != Purge.Stage.ENDED) {
      Command.OnPurge.Builder step = on(document);
      switch (purge.getStage()) {
        case REWRITING -> {
          job.stage = "rewriting";
          rewrite(user, purge);
        }
        case FILES -> {
          var _ = awaitNodes(purge, job);
          step.setFilesGone(purge.getRevision());
        }
        default -> job.stage = "forgetting";
      }
      purge = catalog.purge(step.build());
    }
    Leftovers.Sight last = awaitNodes(purge, job);
    checkNothingForgotten(last.kept(), leftovers.forgotten(document, last));
    return new Done(last.silent());
  }

  /** A forgotten version may have been acknowledged, so only an operator gives it up. */
  private static void checkNothingForgotten(
      ForgottenVersions.Kept kept, ForgottenUploads forgotten) {
    Set<String> own = new TreeSet<>(forgotten.own());
    own.addAll(kept.sharers());
    List<String> unknown = forgotten.unknown().stream().filter(it -> !own.contains(it)).toList();
    if (kept.uploads().isEmpty() && own.isEmpty() && unknown.isEmpty()) {
      return;
    }
    var message =
        new StringBuilder(
            "All else is purged, but workers keep files that a restore of the catalog has forgotten.");
    if (!kept.uploads().isEmpty() && kept.sharers().isEmpty()) {
      message.append(" Start or forget the workers that are down, and purge again.");
    }
    if (!own.isEmpty()) {
      message.append(" These folders are of this document ").append(folders(own));
    }
    if (!unknown.isEmpty()) {
      message
          .append(" These may be of any document, as versions, projections, results or drafts ")
          .append(folders(unknown));
    }
    if (!own.isEmpty() || !unknown.isEmpty()) {
      message.append(
          " They may be the only copy of what was stored after the catalog's backup. If you can"
              + " give that up, delete them on every worker while it runs, and purge again.");
    }
    throw Refusals.conflict("PURGE_INCOMPLETE", message.toString());
  }

  private static String folders(Collection<String> uploads) {
    return uploads.stream()
        .map(it -> "holdings/" + it + "-*")
        .collect(Collectors.joining(" ", "(", ")."));
  }

  /** Returns once the nodes that answer have nothing more to delete. */
  private Leftovers.Sight awaitNodes(Purge purge, Job job) {
    job.stage = "deleting";
    long start = System.nanoTime();
    // A copy that was on its way may arrive after its folder has been deleted.
    for (int clean = 0; ; Concurrency.system().sleep(PAUSE)) {
      Leftovers.Sight sight = leftovers.look(purge);
      clean = sight.busy().isEmpty() ? clean + 1 : 0;
      if (clean == 2) {
        return sight;
      }
      if (clean == 0 && System.nanoTime() - start > PATIENCE.toNanos()) {
        throw Refusals.conflict(
            "PURGE_INCOMPLETE",
            "The files of %s still have what is to be purged. See 'spinecut status' and their logs, and purge again."
                .formatted(String.join(", ", sight.busy())));
      }
    }
  }

  private void rewrite(String user, Purge purge) {
    String document = purge.getDocument();
    var request =
        new Derivations.Request(
            user,
            document,
            "",
            OptionalLong.empty(),
            "",
            document,
            Conventions.LATEST,
            OptionalLong.empty(),
            Updating.rewritingAll(),
            Delivery.direct(),
            () -> {});
    try {
      var _ = derivations.submit(request, Duration.ZERO);
    } catch (SpinecutException e) {
      // Another coordinator may have been quicker, another purge begun, or the document removed.
      Purge now = catalog.purge(on(document).build());
      if (now.getStage() == Purge.Stage.REWRITING && now.getRevision() == purge.getRevision()) {
        throw e;
      }
    }
  }

  private static Command.OnPurge.Builder on(String document) {
    return Command.OnPurge.newBuilder().setDocument(document);
  }
}

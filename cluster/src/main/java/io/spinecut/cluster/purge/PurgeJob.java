package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's work on one purge. It has the versions that stay written anew if need be, lets
 * the catalog clear its records, and then looks at every node's files. After a failure it rests and
 * goes on, until the purge has ended or another has taken its place.
 */
final class PurgeJob {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeJob.class);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration RENEWAL = PurgeLease.LENGTH.dividedBy(4);

  /** How long a node that answers may take to delete, before a waiting client is told. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** A client is told of the failures after so many in a row. */
  private static final int SILENT_FAILURES = 2;

  private static final Duration LONGEST_REST = Duration.ofSeconds(20);
  private static final Duration LONGEST_REST_IF_FINAL = Duration.ofMinutes(30);

  /** Only a user can help these. */
  private static final Set<String> DEAD_ENDS = Set.of("NO_SUCH_PURGE", "PURGE_OVERTAKEN");

  private final Catalog catalog;
  private final Leftovers leftovers;
  private final PurgeLease lease;
  private final String document;
  private final long revision;
  private final Rewrites rewrites;
  private final Thread thread;

  private Runnable onEnd = () -> {};
  private int failures;
  private boolean isPastCatalog;
  private volatile boolean hasLease;
  private volatile boolean stopped;
  private volatile boolean hasEnded;
  private volatile String stage = "rewriting";
  private volatile CompletableFuture<Optional<Purger.Done>> outcome = new CompletableFuture<>();

  PurgeJob(
      Catalog catalog,
      Derivations derivations,
      Leftovers leftovers,
      PurgeLease lease,
      String document,
      long revision) {
    this.catalog = catalog;
    this.leftovers = leftovers;
    this.lease = lease;
    this.document = document;
    this.revision = revision;
    rewrites = new Rewrites(catalog, derivations);
    thread = Thread.ofVirtual().name("purge").unstarted(this::run);
  }

  static Command.OnPurge.Builder on(String document) {
    return Command.OnPurge.newBuilder().setDocument(document);
  }

  void start(Runnable whenEnded) {
    onEnd = whenEnded;
    thread.start();
  }

  void stop() {
    stopped = true;
    thread.interrupt();
  }

  String stage() {
    return stage;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Its end, or else its next failure. It is empty if a later purge has taken over. */
  CompletableFuture<Optional<Purger.Done>> outcome() {
    return outcome;
  }

  private void run() {
    try {
      Optional<Purger.Done> done;
      try (var _ = new Chore("purge-lease", RENEWAL, RENEWAL, this::renew)) {
        done = persist();
      }
      hasEnded = true;
      outcome.complete(done);
    } catch (RuntimeException | Error e) {
      hasEnded = true;
      outcome.completeExceptionally(
          stopped
              ? SpinecutException.unavailable("SHUTTING_DOWN", "this coordinator is stopping")
              : e);
    } finally {
      rewrites.forget();
      onEnd.run();
    }
  }

  private void renew() {
    if (hasLease) {
      hasLease = lease.acquire();
    }
    rewrites.holdChunks();
  }

  private Optional<Purger.Done> persist() {
    while (true) {
      try {
        return work();
      } catch (RuntimeException e) {
        SpinecutException refusal = e instanceof SpinecutException it ? it : null;
        if (stopped || isPastCatalog || (refusal != null && DEAD_ENDS.contains(refusal.code()))) {
          throw e;
        }
        LOG.warn("The purge of '{}' will be tried again: {}", document, e.toString());
        if (++failures > SILENT_FAILURES) {
          var told = outcome;
          outcome = new CompletableFuture<>();
          told.completeExceptionally(e);
        }
        // Another coordinator may do better.
        releaseLease();
        rest(refusal != null && refusal.retryable() ? LONGEST_REST : LONGEST_REST_IF_FINAL);
      }
    }
  }

  private void rest(Duration longest) {
    long millis = PAUSE.toMillis() << Math.min(failures, Integer.SIZE);
    Concurrency.system().sleep(Duration.ofMillis(Math.min(millis, longest.toMillis())));
  }

  private void releaseLease() {
    try {
      if (hasLease) {
        hasLease = false;
        lease.release();
      }
    } catch (SpinecutException unreachable) {
      LOG.debug("The lease of a purge is left to run out", unreachable);
    }
  }

  private Optional<Purger.Done> work() {
    Purge purge = catalog.purge(on(document).build());
    while (purge.getRevision() == revision && purge.getStage() != Purge.Stage.ENDED) {
      stage = Purger.stageOf(purge);
      hasLease = hasLease || lease.acquire();
      Command.OnPurge.Builder step = on(document);
      switch (purge.getStage()) {
        case REWRITING -> rewrite(purge);
        case FILES -> {
          rewrites.forget();
          leftovers.giveUpForgotten(purge);
          var _ = awaitNodes(purge);
          step.setFilesGone(revision);
        }
        default -> {}
      }
      purge = catalog.purge(step.build());
    }
    releaseLease();
    if (purge.getRevision() != revision) {
      return Optional.empty();
    }
    // The nodes do the rest by themselves, so the remaining work only informs a client.
    isPastCatalog = true;
    stage = Purger.stageOf(purge);
    leftovers.giveUpForgotten(purge);
    Leftovers.Sight last = awaitNodes(purge);
    leftovers.forgotten(document, last).requireNone(last.kept());
    return Optional.of(new Purger.Done(last.silent()));
  }

  private void rewrite(Purge purge) {
    if (!hasLease) {
      Concurrency.system().sleep(PAUSE);
    } else if (purge.hasNext()) {
      rewrites.rewriteNext(purge);
      failures = 0;
    }
  }

  /** Returns once the nodes that answer have nothing more to delete. */
  private Leftovers.Sight awaitNodes(Purge purge) {
    long start = System.nanoTime();
    // A copy that was on its way may arrive after its folder has been deleted.
    for (int clean = 0; ; Concurrency.system().sleep(PAUSE)) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      Leftovers.Sight sight = leftovers.look(purge, waited);
      clean = sight.busy().isEmpty() ? clean + 1 : 0;
      if (clean == 2) {
        return sight;
      }
      if (clean == 0 && waited.compareTo(PATIENCE) > 0) {
        failures = SILENT_FAILURES;
        throw Refusals.conflict(
            "PURGE_INCOMPLETE",
            "The files of %s still have what is to be purged. The cluster keeps trying: see 'spinecut status' and their logs."
                .formatted(String.join(", ", sight.busy())));
      }
    }
  }
}

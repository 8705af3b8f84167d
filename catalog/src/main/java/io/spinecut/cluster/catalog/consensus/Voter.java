package io.spinecut.cluster.catalog.consensus;

import com.google.common.base.Throwables;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the catalog's voters, running. */
public final class Voter implements AutoCloseable {
  private enum Reopening {
    /**
     * Only Ratis's memory was at fault. Nobody can have changed the disk, so the voter counts on.
     */
    INTACT,
    /** The disk has failed it. */
    DOUBTFUL,
    /** With an empty log and a new ID. */
    AFRESH
  }

  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);

  /** Leases end only when an entry moves the clock, so a leader appends one this often. */
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long SEAT_MILLIS = 1_000;
  private static final long RETRY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A fault that recurs must leave the voter time to catch up. */
  private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long SCRUB_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final VoterConfig config;
  private final Function<String, Channel> channels;
  private final Consumer<String> onStop;
  private final VoterFolder folder;
  private final SpareMetadata spare;
  private final Seating seating;
  private final VoterService service;
  private final Thread watcher =
      Thread.ofPlatform().daemon().name("voter-watcher").unstarted(this::watch);

  /** Apart from the watcher, because its calls may wait for a paused peer. */
  private final Thread seatKeeper = Thread.ofVirtual().name("voter-seat").unstarted(this::keepSeat);

  /** The same, for the calls of one that doesn't lead, which must not hold it up once it does. */
  private final Thread canvasser =
      Thread.ofVirtual().name("voter-canvass").unstarted(() -> repeat(Voter::canvass));

  /** The same, for a leader's. */
  private final Thread clerk =
      Thread.ofVirtual().name("voter-clerk").unstarted(() -> repeat(Voter::clerk));

  private final Thread scrubber =
      Thread.ofPlatform().daemon().name("voter-scrub").unstarted(this::keepScrubbing);

  private final Thread eraser =
      Thread.ofPlatform().daemon().name("voter-erasure").unstarted(() -> repeat(this::erase));

  private long tickedNanos = System.nanoTime();
  private long complainedNanos = tickedNanos;

  /** Null until the disk has had room for a first one, and while it is {@link #unsound}. */
  private @Nullable Replica replica;

  private long retriedNanos = System.nanoTime() - RETRY_NANOS;
  private long rereadNanos = System.nanoTime() - REREAD_NANOS;
  private boolean outOfRoom;

  /** What is wrong with its snapshot, while it waits to be given the others'. */
  private @Nullable String unsound;

  private boolean closed;

  private Voter(
      VoterConfig config,
      VoterFolder folder,
      Function<String, Channel> channels,
      Consumer<String> onStop)
      throws IOException {
    this.config = config;
    this.channels = channels;
    this.onStop = onStop;
    this.folder = folder;
    spare = folder.spareMetadata();
    seating = new Seating(config, channels);
    open(false);
    spare.refresh();

    service = new VoterService(this::replica, seating, folder.scratch());
  }

  /**
   * Prepares the folder of one of a new cluster's first voters. It does nothing to a folder that
   * holds a voter. It is not for a voter that has lost its disk, which just starts.
   */
  public static void bootstrap(VoterConfig config) {
    try {
      new VoterFolder(config).bootstrap();
    } catch (IOException e) {
      throw unusable(config, e);
    }
  }

  /** Prepares an empty folder from a backup. Every voter must be restored from the same file. */
  public static void restore(VoterConfig config, Path backup) {
    try {
      new VoterFolder(config).restore(backup);
    } catch (IOException e) {
      throw SpinecutException.invalid("RESTORE_FAILED", "Cannot restore " + backup + ": " + e);
    }
  }

  /**
   * Starts a voter, and returns without waiting for its peers. On an empty folder it takes a new ID
   * and asks the leader for the seat that has its name and address. So does a voter whose folder
   * turns out to have lost its seat.
   *
   * @param onStop told why, if the voter can no longer work. The process should then exit.
   */
  public static Voter start(VoterConfig config, Channels channels, Consumer<String> onStop) {
    return start(config, new VoterFolder(config), channels::get, onStop);
  }

  static Voter start(
      VoterConfig config,
      VoterFolder folder,
      Function<String, Channel> channels,
      Consumer<String> onStop) {
    try {
      Voter voter = new Voter(config, folder, channels, onStop);
      voter.watcher.start();
      voter.seatKeeper.start();
      voter.canvasser.start();
      voter.clerk.start();
      voter.scrubber.start();
      voter.eraser.start();
      return voter;
    } catch (IOException | IllegalStateException | CompletionException e) {
      throw unusable(config, e);
    }
  }

  /** To be served at this voter's address. */
  public CatalogVoterGrpc.CatalogVoterImplBase service() {
    return service;
  }

  /** The same. */
  public BindableService relay() {
    return new RelayService(this::replica, channels);
  }

  public synchronized VoterStatus status() {
    return replica().status();
  }

  synchronized Replica replica() {
    HeapFence.check();
    if (unsound != null) {
      throw SpinecutException.unavailable(
          "VOTER_NOT_READY", "Voter " + config.name() + " waits for the others, as " + unsound);
    }
    if (outOfRoom || replica == null) {
      throw SpinecutException.unavailable(
          "VOTER_NOT_READY", "The disk of voter " + config.name() + " is full.");
    }
    return replica;
  }

  @Override
  public synchronized void close() {
    endThreads();
    service.close();
    try {
      if (replica != null) {
        replica.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void watch() {
    try {
      while (true) {
        long start = System.nanoTime();
        Thread.sleep(Replica.CHECK_MILLIS);
        long lateNanos =
            System.nanoTime() - start - TimeUnit.MILLISECONDS.toNanos(Replica.CHECK_MILLIS);
        try {
          working().ifPresent(current -> current.timeouts().observe(lateNanos));
          spare.refresh();
          mend().ifPresent(this::tend);
        } catch (RuntimeException e) {
          LOG.warn("Cannot check on voter {}", config.name(), e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void tend(Replica current) {
    long now = System.nanoTime();
    current.keepTime();
    if (current.leads() && (current.takeTickWish() || now - tickedNanos > TICK_NANOS)) {
      tickedNanos = now;
      var _ = current.submit(Replica.TICK);
    }
    if (current.leads()) {
      current.noteProgress();
    }
    current.admitIfAlone();
    current.forgetMendedDamage();
    current.resignIfStalled();
    // This keeps the connections open, so that an election waits for no handshake.
    for (Peer peer : current.voters()) {
      var _ = channels.apply(peer.getAddress());
    }
    if (now - complainedNanos > COMPLAINT_NANOS) {
      complainedNanos = now;
      explainWait(current);
    }
  }

  /** Starts the replica again if that could help, and returns it if it works. */
  private synchronized Optional<Replica> mend() {
    if (closed || unsound != null || HeapFence.isClosed()) {
      return Optional.empty();
    }
    if (outOfRoom) {
      reopen(Reopening.DOUBTFUL);
      return working();
    }
    Replica current = replica();
    Optional<String> failure = current.failure();
    if (failure.isPresent() && !folder.hasRoom()) {
      reopen(Reopening.DOUBTFUL);
    } else if (current.needsRestart()) {
      LOG.info("Voter {} starts again, as Ratis has given up on elections", config.name());
      // One that is alive has failed to store its term.
      reopen(current.division().getInfo().isAlive() ? Reopening.DOUBTFUL : Reopening.INTACT);
    } else if (failure.isPresent()) {
      // The store may report a full disk only after room has been made, so it gets a second try.
      if (System.nanoTime() - retriedNanos > RETRY_NANOS) {
        LOG.warn("Voter {} starts again, as {}", config.name(), failure.get());
        retriedNanos = System.nanoTime();
        reopen(Reopening.DOUBTFUL);
      } else {
        stop(failure.get());
      }
    } else if (System.nanoTime() - rereadNanos > REREAD_NANOS) {
      current
          .lostVoterList()
          .ifPresent(why -> {
            LOG.warn("Voter {} starts again, as {}", config.name(), why);
            reopen(Reopening.INTACT);
            rereadNanos = System.nanoTime();
          });
    }
    return working();
  }

  private synchronized Optional<Replica> working() {
    return closed || outOfRoom || unsound != null || HeapFence.isClosed()
        ? Optional.empty()
        : Optional.of(replica());
  }

  private void keepSeat() {
    try {
      while (true) {
        Thread.sleep(SEAT_MILLIS);
        working().ifPresent(this::checkSeat);
        if (isUnsound() && seating.othersGoOn()) {
          retireUnsound();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepScrubbing() {
    try {
      while (true) {
        Thread.sleep(SCRUB_MILLIS);
        scrub();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The watcher acts on any damage that this finds. */
  void scrub() {
    working()
        .ifPresent(current -> {
          try {
            current.applier().getStateMachineStorage().scrub();
          } catch (IOException | RuntimeException e) {
            LOG.warn("The check of voter {}'s snapshot failed", config.name(), e);
          }
        });
  }

  private static void canvass(Replica current) {
    if (current.isSeated() && current.division().getInfo().getLeaderId() == null) {
      current.witnesses().canvass();
    } else if (current.division().getInfo().isFollower()) {
      current.probe().tend(current.division());
    }
  }

  private static void clerk(Replica current) {
    if (current.leads()) {
      current.raiseFormat();
      current.witnesses().tend();
    }
  }

  private void erase(Replica current) {
    try {
      if (current.gate().isAdmitted() && current.division().getInfo().getLeaderId() != null) {
        current.erasure().tend(seating::submit);
      }
    } catch (IOException e) {
      LOG.warn("Voter {} cannot yet erase what was purged", config.name(), e);
      LockSupport.parkNanos(COMPLAINT_NANOS);
    }
  }

  private void repeat(Consumer<Replica> consultation) {
    try {
      while (true) {
        Thread.sleep(Replica.CHECK_MILLIS);
        try {
          working().ifPresent(consultation);
        } catch (RuntimeException e) {
          LOG.warn("Voter {} cannot consult the witnesses", config.name(), e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void checkSeat(Replica current) {
    if (current.gate().isDismissed()) {
      retire(current, "has a log that an operator has given up");
    } else if (current.isNewcomer()) {
      seating.askForOwnSeat();
    } else if (current.doubtsSeat() && seating.isLost(current.self())) {
      retire(current, "has lost its seat to another disk");
    }
  }

  private synchronized void retire(Replica unseated, String why) {
    if (working().equals(Optional.of(unseated))) {
      LOG.warn(
          "Voter {} {}. It sets its log aside in {}, and starts afresh",
          unseated.self().getId(),
          why,
          folder.retired());
      reopen(Reopening.AFRESH);
    }
  }

  private synchronized boolean isUnsound() {
    return unsound != null;
  }

  private synchronized void retireUnsound() {
    if (!closed && folder.hasRoom()) {
      LOG.warn(
          "Voter {} sets its log aside in {}, and starts afresh", config.name(), folder.retired());
      reopen(Reopening.AFRESH);
    }
  }

  private void reopen(Reopening how) {
    boolean trusted = how == Reopening.INTACT && replica().gate().isAdmitted();
    try {
      if (!outOfRoom && unsound == null) {
        replica().close();
      }
      unsound = null;
      if (Files.notExists(config.dir())) {
        stop("its folder " + config.dir() + " is gone");
        return;
      }
      if (!folder.hasRoom()) {
        awaitRoom();
        return;
      }
      if (how == Reopening.AFRESH) {
        folder.retire();
      }
      open(trusted);
      service.logReopened();
    } catch (IOException | RuntimeException e) {
      stop("it cannot start again: " + e);
    }
  }

  /** Starting takes room too, most of it for RocksDB's library. */
  private void open(boolean trusted) throws IOException {
    Optional<String> gap = Optional.empty();
    try {
      folder.loadLibrary();
      spare.repair();
      folder.undoBrokenInstall();
      boolean blank = folder.undoFailedFormat();
      gap = new Snapshots(folder.snapshots()).gapBefore(folder.log());
      if (gap.isPresent()) {
        throw new IOException(gap.get());
      }
      replica = new Replica(config, folder, channels, trusted && !blank);
      outOfRoom = false;
    } catch (IOException | RuntimeException e) {
      Optional<String> flaw = gap.or(() -> damageIn(e));
      if (folder.isFull()) {
        awaitRoom();
      } else if (flaw.isPresent() && seating.canReplace()) {
        awaitOthers(flaw.get());
      } else {
        throw e;
      }
    }
  }

  private static Optional<String> damageIn(Exception failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(RocksStore.DamageException.class::isInstance)
        .map(it -> String.valueOf(it.getMessage()))
        .findFirst();
  }

  /** Its folder stays as it is until a majority works, since theirs may be no better. */
  private void awaitOthers(String flaw) {
    LOG.error(
        "Voter {} cannot start, as {}. It rejoins with an empty log once the others have a leader. If they never do, restore a backup",
        config.name(),
        flaw);
    unsound = flaw;
    replica = null;
    outOfRoom = false;
  }

  private void awaitRoom() {
    if (!outOfRoom) {
      LOG.warn("The disk of voter {} is full. It goes on when there is room", config.name());
    }
    outOfRoom = true;
  }

  private void endThreads() {
    closed = true;
    List.of(watcher, seatKeeper, canvasser, clerk, scrubber, eraser).forEach(Thread::interrupt);
  }

  private void stop(String why) {
    endThreads();
    onStop.accept("Voter " + config.name() + " has stopped: " + why + ".");
  }

  private void explainWait(Replica current) {
    if (!current.isSeated()) {
      LOG.warn(
          "Voter {} waits for a seat. A new cluster must be bootstrapped; a voter at a new"
              + " address needs 'catalog replace'; one that was replaced can be stopped.",
          config.name());
    } else if (!current.gate().isAdmitted()) {
      LOG.warn(
          "Voter {} cannot tell whether its disk is up to date, and waits for more voters. Start"
              + " them, or see 'catalog override' if they are lost.",
          config.name());
    }
  }

  private static SpinecutException unusable(VoterConfig config, Exception cause) {
    Throwable root = cause;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return new SpinecutException(
        SpinecutException.Kind.INVALID,
        "VOTER_FOLDER_UNUSABLE",
        "Cannot use %s: %s. If it is damaged and the other voters work, move it aside and start again."
            .formatted(config.dir(), root),
        cause);
  }
}

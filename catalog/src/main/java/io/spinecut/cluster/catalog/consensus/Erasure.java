package io.spinecut.cluster.catalog.consensus;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.state.CatalogState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Takes what the last purge has deleted out of one voter's files: the store's older tables, the
 * snapshots that share them, and the log. Ratis drops only whole segments, some way behind a
 * snapshot, so the voter asks for empty entries until the last of those has gone.
 */
final class Erasure {
  private static final int ENTRIES_AT_ONCE = 64;

  /** A batch of these fills a segment. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[72 << 10]);

  /** If so many snapshots' worth of entries haven't helped, only the ordinary ones go on. */
  private static final int MOST_SNAPSHOTS = 8;

  private final VoterFolder folder;
  private final LogApplier applier;
  private final long mostEntries;

  /** A loading of the working store, and a purge. */
  private record Progress(long load, long purge) {}

  private Progress compacted = new Progress(0, 0);
  private Progress saved = compacted;
  private volatile Progress erased = compacted;
  private long askedEntries;

  Erasure(VoterFolder folder, LogApplier applier, int snapshotEntries) {
    this.folder = folder;
    this.applier = applier;
    this.mostEntries = (long) MOST_SNAPSHOTS * snapshotEntries + 4 * ENTRIES_AT_ONCE;
  }

  /** The revision at which the last purge ended that has left nothing in its files, or 0. */
  long erasedRevision() {
    Progress now = erased;
    return now.load == applier.loads() ? now.purge : 0;
  }

  /** Does the next step, if there is one. Call it often, from one thread. */
  void tend(Consumer<Command> leader) throws IOException {
    long load = applier.loads();
    Purge purge = applier.ask(CatalogState::lastPurge).flatMap(it -> it).orElse(null);
    if (purge == null || erased.equals(new Progress(load, purge.getEndRevision()))) {
      return;
    }
    // A snapshot from another voter may have what that one has yet to erase.
    var wanted = new Progress(load, purge.getEndRevision());
    if (!compacted.equals(wanted)) {
      applier.compactStore();
      compacted = wanted;
    }
    if (!saved.equals(wanted)) {
      // A snapshot is named by its entry, so there must be one without a snapshot yet.
      leader.accept(Replica.TICK);
      if (!applier.replaceSnapshots()) {
        return;
      }
      saved = wanted;
      askedEntries = 0;
    }
    List<Long> starts = Snapshots.segmentStarts(folder.log());
    // A restored catalog has a new log. An accepted loss begins an epoch too, but keeps the old
    // one.
    long end =
        purge.getEnd().getIndex() <= applier.lastMark().getIndex() ? purge.getEnd().getIndex() : -1;
    if (starts.isEmpty() || starts.getFirst() > end) {
      folder.deleteRetiredOnce(purge.getEndRevision());
      erased = wanted;
    } else if (askedEntries < mostEntries) {
      ByteString padding = starts.getLast() <= end ? PADDING : ByteString.EMPTY;
      askedEntries += ENTRIES_AT_ONCE;
      append(Replica.TICK.toBuilder().setPadding(padding).build(), leader);
    }
  }

  private static void append(Command entry, Consumer<Command> leader) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int sent = 0; sent < ENTRIES_AT_ONCE; sent++) {
        threads.execute(() -> leader.accept(entry));
      }
    }
  }
}

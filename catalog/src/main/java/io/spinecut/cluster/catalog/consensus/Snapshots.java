package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots of the store: RocksDB checkpoints, each in a folder named {@code TERM_INDEX}. Each
 * shares its older tables with the next, so damage lasts, and is looked for before every use.
 */
final class Snapshots implements StateMachineStorage {
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  private final Path dir;
  private volatile @Nullable SnapshotInfo latest;
  private volatile @Nullable String damage;

  /** Snapshots up to this index may vanish under a check, whose failure then means nothing. */
  private final AtomicLong abandoned = new AtomicLong(RaftLog.INVALID_LOG_INDEX);

  /** The snapshots that are being sent, once for each transfer. */
  private final List<TermIndex> lent = new CopyOnWriteArrayList<>();

  /** Keeps a snapshot's files until it is closed. */
  interface Loan extends AutoCloseable {
    @Override
    void close();
  }

  Snapshots(Path dir) {
    this.dir = dir;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  void save(RocksStore store, TermIndex last) throws IOException {
    if (HeapFence.isClosed()) {
      throw new IOException(HeapFence.refusal());
    }
    Files.createDirectories(dir);
    Path target = folderOf(last);
    if (!Files.exists(target)) {
      store.checkpoint(target);
      DurableFiles.sync(dir);
    }
    rescan();
  }

  /** Opens a working copy of the latest snapshot, or an empty store if there is none. */
  RocksStore openLatest(Path copy) throws IOException {
    rescan();
    FileUtils.deleteFully(copy);
    Files.createDirectories(copy);
    SnapshotInfo snapshot = latest;
    if (snapshot != null) {
      verify(snapshot);
      for (FileInfo file : snapshot.getFiles()) {
        Path target = copy.resolve(file.getPath().getFileName());
        if (!target.toString().endsWith(".sst") || !DurableFiles.link(file.getPath(), target)) {
          Files.copy(file.getPath(), target);
        }
      }
    }
    return RocksStore.open(copy);
  }

  void verify(SnapshotInfo snapshot) throws IOException {
    verify(folderOf(snapshot.getTermIndex()), () -> snapshot.getIndex() > abandoned.get());
  }

  /** Checks a checkpoint of this voter's store, and remembers any {@link #damage}. */
  void verifyOwn(Path checkpoint) throws IOException {
    verify(checkpoint, () -> true);
  }

  private void verify(Path checkpoint, BooleanSupplier kept) throws IOException {
    try {
      RocksStore.verify(checkpoint);
    } catch (RocksStore.DamageException e) {
      if (!kept.getAsBoolean()) {
        throw new IOException(checkpoint + " was replaced during its check");
      }
      damage = e.getMessage();
      throw e;
    }
  }

  /** Checks the latest snapshot, so that damage is found while other voters are sound. */
  void scrub() throws IOException {
    SnapshotInfo snapshot = latest;
    if (snapshot != null) {
      try (var _ = lend(snapshot)) {
        verify(snapshot);
      }
    }
  }

  /**
   * Says which entries neither the latest snapshot nor the log has, if any. Ratis would wait for
   * them for ever.
   */
  Optional<String> gapBefore(Path log) throws IOException {
    long covered =
        Files.exists(dir)
            ? newestFirst().stream().mapToLong(it -> position(it).getIndex()).max().orElse(-1)
            : -1;
    long first = segmentStarts(log).stream().findFirst().orElse(0L);
    return first > covered + 1
        ? Optional.of(dir + " has no snapshot of the entries before " + first)
        : Optional.empty();
  }

  /** The first entry of each of a log's files, in order. */
  static List<Long> segmentStarts(Path log) throws IOException {
    return (Files.exists(log) ? list(log) : List.<Path>of())
        .stream()
            .map(it -> SEGMENT.matcher(it.getFileName().toString()))
            .filter(Matcher::matches)
            .map(it -> Long.parseLong(it.group(1)))
            .sorted()
            .toList();
  }

  /** Checks what Ratis has received: a folder for the transfer, with the snapshot's in it. */
  static void verifyReceived(Path incoming) throws IOException {
    for (Path transfer : list(incoming)) {
      for (Path snapshot : list(transfer)) {
        RocksStore.verify(snapshot);
      }
    }
  }

  /** Ratis is about to replace the whole folder, whatever is lent, with one of a later snapshot. */
  void abandonAll() {
    SnapshotInfo snapshot = latest;
    if (snapshot != null) {
      abandoned.accumulateAndGet(snapshot.getIndex(), Math::max);
    }
  }

  Optional<String> damage() {
    return Optional.ofNullable(damage);
  }

  /** Ratis opens each file only when its turn comes, and newer snapshots may be taken by then. */
  Loan lend(SnapshotInfo snapshot) {
    lent.add(snapshot.getTermIndex());
    return () -> lent.remove(snapshot.getTermIndex());
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    var _ = keepNewest(policy.getNumSnapshotsRetained());
  }

  /** Returns false if an older one is lent, and so stays. */
  synchronized boolean keepNewest(int count) throws IOException {
    boolean areGone = true;
    for (Path old : newestFirst().stream().skip(count).toList()) {
      if (lent.contains(position(old))) {
        areGone = false;
      } else {
        abandoned.accumulateAndGet(position(old).getIndex(), Math::max);
        FileUtils.deleteFully(old);
      }
    }
    return areGone;
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  private void rescan() throws IOException {
    List<Path> folders = newestFirst();
    if (!folders.isEmpty()) {
      TermIndex last = position(folders.getFirst());
      // Ratis leaves a digest beside each file that it receives.
      List<FileInfo> files =
          list(folders.getFirst()).stream()
              .filter(file -> !file.toString().endsWith(".md5"))
              .map(file -> new FileInfo(file, null))
              .toList();
      latest = new FileListSnapshotInfo(files, last.getTerm(), last.getIndex());
    }
  }

  private List<Path> newestFirst() throws IOException {
    return list(Files.createDirectories(dir)).stream()
        .filter(path -> path.getFileName().toString().matches("\\d+_\\d+"))
        .sorted(Comparator.comparing(Snapshots::position).reversed())
        .toList();
  }

  private Path folderOf(TermIndex last) {
    return dir.resolve(last.getTerm() + "_" + last.getIndex());
  }

  private static TermIndex position(Path folder) {
    String[] parts = folder.getFileName().toString().split("_");
    return TermIndex.valueOf(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}

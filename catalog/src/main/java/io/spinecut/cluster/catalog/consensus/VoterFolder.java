package io.spinecut.cluster.catalog.consensus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spinecut.cluster.catalog.PeerIds;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.Seat;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/**
 * A voter's folder. {@code seat} says who it is, and is written last: a folder without one holds no
 * voter. {@code raft} has the log and snapshots. {@code scratch} is rebuilt at each start. {@code
 * retired} has the seat and log of the last voter here that lost its seat.
 *
 * <p>The seat file is the line {@code spinecut voter 1}, a {@link Seat}, and the seat's CRC-32C.
 */
final class VoterFolder {
  private static final byte[] HEADER = "spinecut voter 1\n".getBytes(US_ASCII);
  private static final long ROOM_BYTES = 16 << 20;

  private final VoterConfig config;
  private final Path dir;
  private final LongSupplier freeBytes;
  private boolean idIsNew;

  VoterFolder(VoterConfig config) {
    this(config, config.dir().toFile()::getUsableSpace);
  }

  VoterFolder(VoterConfig config, LongSupplier freeBytes) {
    this.config = config;
    this.freeBytes = freeBytes;
    dir = config.dir().toAbsolutePath();
  }

  Path raft() {
    return dir.resolve("raft");
  }

  Path snapshots() {
    return raft().resolve(Replica.GROUP.getUuid().toString()).resolve("sm");
  }

  Path log() {
    return snapshots().resolveSibling("current");
  }

  Path appliedIndex() {
    return log().resolveSibling("applied");
  }

  SpareMetadata spareMetadata() {
    return new SpareMetadata(log(), dir);
  }

  /**
   * Ratis renames its term and vote into place but syncs no folder, so a power cut could undo it.
   */
  static void syncVote(RaftServer.Division division) throws IOException {
    DurableFiles.sync(division.getRaftStorage().getStorageDir().getCurrentDir().toPath());
  }

  /** Whether a server that is closing has finished with its files. */
  static boolean isReleasedBy(RaftServer.Division division) throws IOException {
    Path lock = division.getRaftStorage().getStorageDir().getRoot().toPath().resolve("in_use.lock");
    try (FileChannel file = FileChannel.open(lock, StandardOpenOption.WRITE)) {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException held) {
      return false;
    }
  }

  Path objection() {
    return dir.resolve("objection");
  }

  /** Reads the log, which Ratis must not have opened. */
  LogDamage findDamage() throws IOException {
    return new LogDamage(log(), dir.resolve("damage"));
  }

  Path scratch() {
    return dir.resolve("scratch");
  }

  void loadLibrary() throws IOException {
    RocksStore.loadLibrary(dir.resolve("lib"));
  }

  /** Makes this a founder of a new cluster, unless it holds a voter already. */
  void bootstrap() throws IOException {
    if (!Files.exists(seatFile())) {
      checkBlank();
      save(founder(name -> name));
    }
  }

  /** Makes this a founder of a cluster that starts from a backup. */
  void restore(Path backup) throws IOException {
    if (Files.exists(seatFile()) || Files.exists(raft())) {
      throw SpinecutException.invalid(
          "FOLDER_IN_USE", dir + " holds a voter. Move it aside before restoring a backup.");
    }
    loadLibrary();
    FileUtils.deleteFully(scratch());
    long checksum;
    try (RocksStore store = RocksStore.open(scratch())) {
      checksum = BackupFile.read(backup, store);
      CatalogState.markRestored(store);
      // As a snapshot at the start of the log, it reaches any voter that joins later.
      FileUtils.deleteFully(restored());
      new Snapshots(restored()).save(store, TermIndex.valueOf(1, 1));
    }
    // New IDs, so that no voter from before the restore can take part.
    save(
        founder(name -> PeerIds.of(name, checksum)).toBuilder()
            .setRestoredAt(System.currentTimeMillis())
            .build());
  }

  /**
   * Deletes an empty term's file if Ratis has written nothing else, and returns whether it did. A
   * full disk leaves that as Ratis formats the folder, and Ratis formats only an empty one.
   *
   * <p>The seat stays. So should the file have held a vote, this is an old disk under the ID that
   * voted, and {@link VoteGate} keeps it from counting.
   */
  boolean undoFailedFormat() throws IOException {
    Path term = log().resolve(SpareMetadata.TERM);
    if (!Files.exists(term)
        || Files.size(term) > 0
        || list(log()).size() + list(snapshots()).size() > 1) {
      return false;
    }
    Files.delete(term);
    return true;
  }

  /**
   * Clears up after a crash in an install. Ratis sets the snapshots aside, under a name that ends
   * in the time, before it puts the new one in their place and deletes them.
   */
  void undoBrokenInstall() throws IOException {
    String prefix = snapshots().getFileName() + ".tmp";
    List<Path> aside =
        list(snapshots().resolveSibling("")).stream()
            .filter(path -> path.getFileName().toString().startsWith(prefix))
            .sorted()
            .toList();
    if (!aside.isEmpty() && list(snapshots()).isEmpty()) {
      Files.move(aside.getLast(), snapshots(), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(snapshots().resolveSibling(""));
    }
    for (Path old : aside) {
      FileUtils.deleteFully(old);
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
      return files.toList();
    }
  }

  /** Puts a restored snapshot in place. This waits until Ratis has formatted its folder. */
  void adoptRestored() throws IOException {
    if (Files.exists(restored())) {
      DurableFiles.syncTree(raft());
      Files.move(restored(), snapshots(), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncTree(raft());
      DurableFiles.sync(dir);
    }
  }

  /** This voter's seat. An empty folder never founds a cluster: it gets an ID to join one with. */
  Seat seat() throws IOException {
    if (!Files.exists(seatFile())) {
      checkBlank();
      drawId();
    }
    byte[] bytes = Files.readAllBytes(seatFile());
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER.length
        || !Arrays.equals(bytes, encode(Arrays.copyOfRange(bytes, HEADER.length, end)))) {
      throw new IOException(seatFile() + " is damaged, or from a later release");
    }
    Seat seat = Seat.parseFrom(Arrays.copyOfRange(bytes, HEADER.length, end));
    if (!PeerIds.name(seat.getId()).equals(config.name())) {
      throw SpinecutException.invalid(
          "FOLDER_IN_USE", dir + " belongs to voter '" + PeerIds.name(seat.getId()) + "'.");
    }
    return seat;
  }

  /** Whether an ID has been drawn since this was last asked. Such an ID has never had a seat. */
  boolean takeNewId() {
    boolean drawn = idIsNew;
    idIsNew = false;
    return drawn;
  }

  /** Whether the disk could take a few more segments of the log. */
  boolean hasRoom() {
    return freeBytes.getAsLong() > ROOM_BYTES;
  }

  /** A folder that is missing has no room either, and waiting would not help it. */
  boolean isFull() {
    return !hasRoom() && Files.isDirectory(dir);
  }

  Path retired() {
    return dir.resolve("retired");
  }

  /** What is set aside after a purge has been carried out here has nothing of it, and stays. */
  void deleteRetiredOnce(long purge) throws IOException {
    Path note = dir.resolve("purged");
    byte[] content = Long.toString(purge).getBytes(US_ASCII);
    if (!Files.exists(note) || !Arrays.equals(Files.readAllBytes(note), content)) {
      FileUtils.deleteFully(retired());
      DurableFiles.replace(note, out -> out.write(content));
    }
  }

  /**
   * Sets the log aside and draws a new ID. The ID changes first: after a crash part of the way, the
   * folder again holds a voter without a seat, and is retired again.
   */
  void retire() throws IOException {
    FileUtils.deleteFully(retired());
    Files.copy(seatFile(), Files.createDirectory(retired()).resolve("seat"));
    drawId();
    spareMetadata().discard();
    FileUtils.deleteFully(restored());
    Files.move(raft(), retired().resolve("raft"), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(retired());
    DurableFiles.sync(dir);
  }

  private void drawId() throws IOException {
    save(Seat.newBuilder().setId(PeerIds.of(config.name(), new SecureRandom().nextLong())).build());
    idIsNew = true;
  }

  private void checkBlank() throws IOException {
    FileUtils.deleteFully(restored());
    if (Files.exists(raft())) {
      throw new IOException(seatFile() + " is missing, though the folder has a log");
    }
  }

  private Seat founder(UnaryOperator<String> ids) {
    Seat.Builder seat =
        Seat.newBuilder().setId(ids.apply(config.name())).setFormat(CatalogState.FORMAT);
    new TreeMap<>(config.addresses())
        .forEach((name, address) ->
            seat.addFounders(Peer.newBuilder().setId(ids.apply(name)).setAddress(address)));
    return seat.build();
  }

  private void save(Seat seat) throws IOException {
    Files.createDirectories(dir);
    DurableFiles.replace(seatFile(), out -> out.write(encode(seat.toByteArray())));
    DurableFiles.sync(dir.resolveSibling(""));
  }

  private static byte[] encode(byte[] seat) {
    return ByteBuffer.allocate(HEADER.length + seat.length + Integer.BYTES)
        .put(HEADER)
        .put(seat)
        .putInt(Bytes.checksum(seat, 0, seat.length))
        .array();
  }

  private Path restored() {
    return dir.resolve("restored");
  }

  private Path seatFile() {
    return dir.resolve("seat");
  }
}

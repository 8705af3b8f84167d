package io.spinecut.cluster.storage;

import static io.spinecut.tree.error.SpinecutException.Kind.CORRUPT;
import static io.spinecut.tree.error.SpinecutException.Kind.UNAVAILABLE;

import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.IdentityCheck;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.write.Draft;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files on one worker's disk. It keeps no index: what the disk lists is what the worker has, so
 * a wiped or rolled-back disk can't be mistaken for a whole one. From that it leaves out the {@link
 * BadCopies} that any reader has met.
 *
 * <pre>
 * disk-id
 * workers                                    on some workers, the list of all
 * holdings/UPLOAD-GROUP-SINCE/FILE           whole, and synced before it got this name
 *                             FILE.corrupt   failed its checksum; kept until a good copy arrives
 *                             partial-N      being written
 * holdings/UPLOAD-drafts/FILE                what an open upload has saved.
 * </pre>
 */
public final class WorkerStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerStore.class);
  public static final String HOLDINGS = "holdings";
  private static final String PARTIAL = "partial-";
  private static final String CORRUPT_SUFFIX = ".corrupt";
  private static final int CHECK_BYTES = 256 << 10;
  private static final long MOST_PROBE_BYTES = 64 << 20;

  /** The code when this worker's own disk refuses a file, though it seemed to have room. */
  static final String WRITE_FAILED = "WRITE_FAILED";

  /** The code when a draft or a result's file comes to a worker that is being emptied. */
  public static final String DRAINING = "WORKER_DRAINING";

  private final Disk disk;
  private final DiskLabelFile label;
  private final WorkerListFile workerList;
  private final long reserveBytes;
  private final MappedChunks chunks;
  private final BadCopies bad = new BadCopies();
  private final AtomicLong faults = new AtomicLong();
  private final AtomicLong partials = new AtomicLong();
  private final AtomicLong corruptCopies = new AtomicLong();
  private final Set<Holding> syncedFolders = ConcurrentHashMap.newKeySet();
  private final Set<String> beingWritten = ConcurrentHashMap.newKeySet();

  /** Counts the renames in each holding that no sync is known to have covered. */
  private final Map<Holding, Integer> unsyncedRenames = new ConcurrentHashMap<>();

  private volatile ObjLongConsumer<String> rowsWritten = (_, _) -> {};
  private volatile boolean failing;
  private volatile boolean draining;
  private final AtomicBoolean probing = new AtomicBoolean();

  /** The size of the last file whose writing failed. The test write is as large. */
  private volatile long failedBytes;

  /**
   * The size of the largest file that didn't fit. Until one like it would, the disk counts as full.
   */
  private volatile long refusedBytes;

  /** Writes a file's content. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private WorkerStore(Disk disk, DiskLabelFile label, long reserveBytes) {
    this.disk = disk;
    this.label = label;
    this.workerList = new WorkerListFile(disk);
    this.reserveBytes = reserveBytes;
    this.chunks = new MappedChunks(this);
  }

  /**
   * Opens a worker's disk.
   *
   * @param reserveBytes the free space below which the store takes no new files
   */
  public static WorkerStore open(Disk disk, RandomGenerator random, long reserveBytes) {
    try {
      disk.createFolder(HOLDINGS);
      DiskLabelFile label = DiskLabelFile.open(disk, random);
      return new WorkerStore(disk, label, reserveBytes);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the worker's disk", e);
    }
  }

  WorkerListFile workerList() {
    return workerList;
  }

  void mendLabel() {
    try {
      label.mend();
    } catch (IOException e) {
      LOG.warn("cannot mend the disk's label", failure(e));
    }
  }

  /**
   * Makes a test write, which a cache can't answer for a disk that has died. If one is under way,
   * that decides.
   */
  void probe() {
    if (probing.getAndSet(true)) {
      return;
    }
    try {
      boolean failed = !label.probe(failedBytes);
      if (failed) {
        var _ = startsFailing();
      } else {
        failedBytes = 0;
        failing = false;
      }
    } finally {
      probing.set(false);
    }
  }

  /** Returns whether that is news. A disk that goes on failing gives no new reason to scrub. */
  private boolean startsFailing() {
    boolean news = !failing;
    failing = true;
    if (news) {
      faults.incrementAndGet();
    }
    return news;
  }

  void setDraining(boolean draining) {
    this.draining = draining;
  }

  /** Rises with each new sign that the disk is in trouble. */
  long faults() {
    return faults.get();
  }

  public long diskId() {
    return label.id();
  }

  /** The space left for new files: 0 if the disk is full or failing. It does not block for long. */
  public long freeBytes() {
    try {
      long free = disk.freeBytes() - reserveBytes;
      return failing || free <= refusedBytes ? 0 : free;
    } catch (IOException e) {
      return 0;
    }
  }

  public boolean acceptsData() {
    return freeBytes() > 0;
  }

  /** How many copies have failed their checksum since the store was opened. */
  public long corruptCopies() {
    return corruptCopies.get();
  }

  /**
   * Opens a chunk of a committed upload. It stays readable until it is closed, even if its file is
   * deleted meanwhile.
   *
   * @param checksum from the manifest: a failed attempt may have left another file for this index
   * @throws SpinecutException retryable, if this worker has no good copy
   */
  public OpenChunk open(String upload, int chunk, int checksum) {
    return chunks.open(upload, chunk, checksum);
  }

  /** Says that reading a chunk failed a checksum. A bad copy is set aside, and later repaired. */
  public void reportCorrupt(String upload, int chunk, int checksum) {
    chunks.recheck(upload, chunk, checksum);
  }

  /** Stores a new file durably, and names it after its content. */
  public FileName write(Target target, FileName.Kind kind, long number, Content content) {
    return write(target, kind, number, null, true, content);
  }

  /** Stores a copy of a file durably, unless the content doesn't match the name. */
  public void write(Target target, FileName name, Content content) {
    write(target, name.kind(), name.number(), name, true, content);
  }

  /** The same for a file that can be made again, and that a crash may therefore lose or damage. */
  public void writeUnsynced(Target target, FileName name, Content content) {
    write(target, name.kind(), name.number(), name, false, content);
  }

  private FileName write(
      Target target,
      FileName.Kind kind,
      long number,
      @Nullable FileName expected,
      boolean syncs,
      Content content) {
    requireDisk(target);
    Holding holding = target.getHolding();
    requireStaying(holding);
    String partial = folder(holding) + "/" + PARTIAL + partials.incrementAndGet();
    beingWritten.add(partial);
    long length = expected == null ? 0 : expected.length();
    try {
      if (disk.freeBytes() - reserveBytes <= length) {
        refusedBytes = Math.max(refusedBytes, length);
        throw SpinecutException.unavailable("DISK_FULL", "the worker's disk is full");
      }
      if (disk.length(folder(holding)) < 0) {
        // It may have been deleted under this worker.
        syncedFolders.remove(holding);
      }
      disk.createFolder(folder(holding));
      FileName name;
      try (FileWriter file = new FileWriter(disk.create(partial))) {
        try {
          content.writeTo(file);
        } finally {
          length = Math.max(length, file.length());
        }
        name = new FileName(kind, number, file.length(), file.checksum());
        if (expected != null && !name.equals(expected)) {
          throw corrupt(expected);
        }
        if (syncs) {
          file.sync();
        } else {
          file.drain();
        }
      }
      if (expected != null && hasForeignParts(partial, name)) {
        throw corrupt(expected);
      }
      unsyncedRenames.merge(holding, 1, Integer::sum);
      disk.move(partial, path(holding, name));
      if (bad.contains(path(holding, name))) {
        bad.remove(path(holding, name));
        chunks.forget(holding, name);
      }
      deleteQuietly(path(holding, name) + CORRUPT_SUFFIX);
      if (syncs) {
        sync(holding);
      }
      unsyncedRenames.computeIfPresent(holding, (_, count) -> count == 1 ? null : count - 1);
      if (kind == FileName.Kind.ROWS) {
        rowsWritten.accept(holding.getUpload(), name.length());
      }
      // An inventory that began meanwhile may have missed the file.
      requireStaying(holding);
      return name;
    } catch (IOException | RuntimeException e) {
      deleteQuietly(partial);
      throw switch (e) {
        case UncheckedIOException unchecked -> writeFailure(unchecked.getCause(), length);
        case RuntimeException other -> other;
        default -> writeFailure(e, length);
      };
    } finally {
      beingWritten.remove(partial);
    }
  }

  /**
   * Returns which of the files the target lacks. The others are durable by then: a process that
   * crashed may have left a name that its folder's sync never covered.
   */
  public List<FileName> missing(Target target, List<FileName> files) {
    requireDisk(target);
    try {
      List<FileName> missing = new ArrayList<>();
      for (FileName file : files) {
        if (!has(target.getHolding(), file)) {
          missing.add(file);
        }
      }
      if (missing.size() < files.size()) {
        sync(target.getHolding());
      }
      return missing;
    } catch (IOException e) {
      throw writeFailure(e, 0);
    }
  }

  private boolean has(Holding holding, FileName file) {
    String path = path(holding, file);
    try {
      return !bad.contains(path) && file.fits(disk.length(path));
    } catch (IOException e) {
      var _ = unopened(path, e);
      return false;
    }
  }

  private void sync(Holding holding) throws IOException {
    disk.syncFolder(folder(holding));
    if (!syncedFolders.contains(holding)) {
      disk.syncFolder(HOLDINGS);
      syncedFolders.add(holding);
    }
  }

  /** Chunks need no such check: the catalog commits none on a draining worker. */
  private void requireStaying(Holding holding) {
    if (draining && Holdings.isDrafts(holding)) {
      throw SpinecutException.unavailable(DRAINING, "the worker is draining");
    }
  }

  /** Refuses a request meant for another disk, or for this one before it was emptied. */
  private void requireDisk(Target target) {
    if (target.getDisk() != diskId() || !label.exists()) {
      throw SpinecutException.unavailable("WRONG_DISK", "the worker no longer has that disk");
    }
  }

  /** Reads part of a file, unchecked: the reader checks the whole against the name. */
  public byte[] read(Holding holding, FileName file, long offset, int length) {
    byte[] block = Buffers.SHARED.takeExactly(Math.clamp(file.length() - offset, 0, length));
    try (InputStream in = openOnce(path(holding, file), offset, block.length)) {
      if (in.readNBytes(block, 0, block.length) == block.length) {
        return block;
      }
    } catch (IOException e) {
      setAside(holding, file, e);
      throw corrupt(file);
    }
    setAside(holding, file, null);
    throw corrupt(file);
  }

  private InputStream openOnce(String path, long offset, long length) {
    try {
      return disk.readOnce(path, offset, length);
    } catch (IOException e) {
      throw unopened(path, e);
    }
  }

  private InputStream openAt(String path, long offset) {
    try {
      return disk.read(path, offset);
    } catch (IOException e) {
      throw unopened(path, e);
    }
  }

  /**
   * Maps a chunk or a draft for a reader that checks what it reads against the file's index. If
   * that fails, the file is set aside.
   */
  public <T> T withMapped(Holding holding, FileName file, Function<MemorySegment, T> reader) {
    try (Disk.Mapping mapping = map(holding, file)) {
      return readMapping(() -> reader.apply(mapping.bytes()));
    } catch (SpinecutException e) {
      if (e.kind() == CORRUPT) {
        check(holding, file, _ -> {});
      }
      throw e;
    }
  }

  /**
   * The same on a copy outside the heap, whose reading pushes nothing out of the kernel's cache.
   */
  public <T> T withCopy(Holding holding, FileName file, Function<MemorySegment, T> reader) {
    return withMapped(
        holding,
        file,
        _ -> {
          try (Arena arena = Arena.ofShared()) {
            MemorySegment copy = arena.allocate(file.length());
            for (long offset = 0; offset < file.length(); offset += CHECK_BYTES) {
              byte[] block = read(holding, file, offset, CHECK_BYTES);
              copy.asSlice(offset).copyFrom(MemorySegment.ofArray(block));
              Buffers.SHARED.give(block);
            }
            return reader.apply(copy);
          }
        });
  }

  /**
   * Runs code that reads a mapped file. If the file has shrunk or its disk has failed, compiled
   * code raises the error only some time after the read, so it is caught here, around the whole
   * reader.
   */
  public static <T> T readMapping(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (InternalError e) {
      throw new SpinecutException(CORRUPT, "CORRUPT_COPY", "a mapped file can't be read: " + e, e);
    }
  }

  /** Maps a chunk or a draft, if its index is that of the file with this name. */
  Disk.Mapping map(Holding holding, FileName file) {
    String path = path(holding, file);
    if (bad.isCorrupt(path)) {
      throw corrupt(file);
    }
    Disk.Mapping whole;
    try {
      whole = disk.map(path);
    } catch (IOException e) {
      throw unopened(path, e);
    }
    try {
      if (!file.fits(whole.bytes().byteSize())
          || readMapping(() -> blobs(whole, file).claimedChecksum()) != file.checksum()) {
        throw corrupt(file);
      }
      return new Disk.Mapping(blobs(whole, file).bytes(), whole.pages(), whole.unmap());
    } catch (RuntimeException e) {
      whole.close();
      throw e;
    }
  }

  private static BlobFile blobs(Disk.Mapping mapping, FileName file) {
    return new BlobFile(
        mapping.bytes().asSlice(0, Math.min(file.length(), mapping.bytes().byteSize())),
        file.kind() == FileName.Kind.DRAFT ? StoredFormat.DRAFT : StoredFormat.CHUNK,
        mapping.pages());
  }

  /** Damage that the CRC-32C in a name is blind to. */
  private boolean hasForeignParts(String path, FileName file) {
    if (file.kind() != FileName.Kind.CHUNK && file.kind() != FileName.Kind.DRAFT) {
      return false;
    }
    Disk.Mapping mapping;
    try {
      mapping = disk.map(path);
    } catch (IOException e) {
      throw unopened(path, e);
    }
    try (mapping) {
      BlobFile blobs = blobs(mapping, file);
      return readMapping(() ->
          blobs.contradictsIdentity()
              && (file.kind() == FileName.Kind.DRAFT
                  ? Draft.of(blobs.bytes()).hasIdentity()
                  : ChunkFile.open(blobs.bytes()).hasIdentity()));
    } catch (SpinecutException e) {
      return e.kind() == CORRUPT;
    }
  }

  /**
   * Reads a whole file, and sets it aside if it doesn't match its name or can't be read. It sees
   * what a task sees, through the kernel's cache.
   *
   * @param progress told the size of each block read
   */
  public boolean check(Holding holding, FileName file, LongConsumer progress) {
    return check(holding, file, offset -> openAt(path(holding, file), offset), progress);
  }

  /** The same for a file that is under no suspicion. It pushes nothing out of memory. */
  boolean scrub(Holding holding, FileName file, LongConsumer progress) {
    return check(
        holding,
        file,
        offset -> openOnce(path(holding, file), offset, file.length() - offset),
        progress);
  }

  private boolean check(
      Holding holding, FileName file, LongFunction<InputStream> opener, LongConsumer progress) {
    String path = path(holding, file);
    CRC32C checksum = new CRC32C();
    long length = 0;
    IdentityCheck identity;
    try (InputStream in = opener.apply(0);
        InputStream tail = opener.apply(Math.max(0, file.length() - IdentityCheck.TAIL_BYTES))) {
      identity = new IdentityCheck(file.length(), tail.readNBytes(IdentityCheck.TAIL_BYTES));
      byte[] block = new byte[Math.clamp(file.length(), 1, CHECK_BYTES)];
      for (int count = in.read(block); count > 0; count = in.read(block)) {
        checksum.update(block, 0, Math.clamp(file.length() - length, 0, count));
        identity.update(block, count);
        length += count;
        progress.accept(count);
      }
    } catch (IOException e) {
      setAside(holding, file, e);
      return false;
    }
    if (!file.fits(length)
        || (int) checksum.getValue() != file.checksum()
        || (!identity.matches() && hasForeignParts(path, file))) {
      setAside(holding, file, null);
      return false;
    }
    bad.remove(path);
    return true;
  }

  private void setAside(Holding holding, FileName file, @Nullable IOException cause) {
    if (Thread.currentThread().isInterrupted()) {
      throw Concurrency.interrupted();
    }
    String path = path(holding, file);
    if (bad.add(path, BadCopies.Fault.CORRUPT)) {
      LOG.warn("{} is corrupt, and is set aside until it is repaired", path, cause);
      corruptCopies.incrementAndGet();
      faults.incrementAndGet();
    }
    try {
      disk.move(path, path + CORRUPT_SUFFIX);
      bad.remove(path);
    } catch (NoSuchFileException gone) {
      bad.remove(path);
    } catch (IOException e) {
      LOG.debug("cannot rename {}", path, e);
    } finally {
      chunks.forget(holding, file);
    }
  }

  /** Records that a file can't be opened, and returns what to throw. */
  private SpinecutException unopened(String path, IOException cause) {
    if (cause instanceof NoSuchFileException || Thread.currentThread().isInterrupted()) {
      bad.opened(path);
      return failure(cause);
    }
    if (bad.add(path, BadCopies.Fault.UNOPENED)) {
      LOG.warn("{} doesn't count as a copy until it can be opened: {}", path, cause.toString());
      faults.incrementAndGet();
    }
    return diskFailed(cause);
  }

  private void retryUnopened() {
    for (String path : bad.unopened()) {
      try (InputStream _ = disk.read(path, 0)) {
        bad.opened(path);
      } catch (IOException e) {
        var _ = unopened(path, e);
      }
    }
  }

  List<Holding> holdings() {
    return list(HOLDINGS).stream().flatMap(name -> Holdings.parse(name).stream()).toList();
  }

  /** The open uploads that have a folder here, results included. */
  public Set<String> uploadsWithDrafts() {
    return holdings().stream()
        .filter(Holdings::isDrafts)
        .map(Holding::getUpload)
        .collect(Collectors.toSet());
  }

  /** What the files of results take, by the upload that owns them. It lists every one. */
  public Map<String, Long> rowBytesByUpload() {
    Map<String, Long> bytes = new HashMap<>();
    for (String upload : uploadsWithDrafts()) {
      files(Holdings.drafts(upload)).stream()
          .filter(file -> file.kind() == FileName.Kind.ROWS)
          .forEach(file -> bytes.merge(upload, file.length(), Long::sum));
    }
    return bytes;
  }

  /** Has the listener told the upload and the length of each new file of a result. */
  public void afterWritingRows(ObjLongConsumer<String> listener) {
    rowsWritten = listener;
  }

  /** The files of a holding that count as copies. */
  List<FileName> files(Holding holding) {
    return intact(holding, namesIn(holding));
  }

  /** The same with the {@link BadCopies}, for a reader that would give them another try. */
  List<FileName> filesByName(Holding holding) {
    return parse(namesIn(holding));
  }

  private List<FileName> intact(Holding holding, List<String> names) {
    String folder = folder(holding) + "/";
    return parse(names.stream().filter(name -> !bad.contains(folder + name)).toList());
  }

  private static List<FileName> parse(List<String> names) {
    return names.stream().flatMap(name -> FileName.tryParse(name).stream()).toList();
  }

  /** A folder that can't be listed holds no copies, and hides none of the other folders. */
  private List<String> namesIn(Holding holding) {
    try {
      return disk.list(folder(holding));
    } catch (IOException e) {
      var _ = unopened(folder(holding), e);
      return List.of();
    }
  }

  /**
   * Lists what is durable and readable on the disk: on the strength of this, other copies are given
   * up. What has failed is tried again first.
   *
   * @throws SpinecutException if the disk as a whole can't be read
   */
  Inventory inventory() {
    return inventory(all -> new InventoryPages.Page(all, ""));
  }

  Inventory inventory(Function<List<Holding>, InventoryPages.Page> choice) {
    try {
      label.requireReadable();
    } catch (IOException e) {
      throw failure(e);
    }
    if (failing || !label.exists()) {
      probe();
    }
    retryUnopened();
    long free = freeBytes();
    Inventory.Builder inventory =
        Inventory.newBuilder().setDisk(diskId()).setAcceptsData(free > 0).setFreeBytes(free);
    InventoryPages.Page page = choice.apply(holdings());
    inventory.setMoreAfter(page.moreAfter());
    for (Holding holding : page.holdings()) {
      List<String> names = namesIn(holding);
      if (!names.isEmpty() && !isDurable(holding)) {
        inventory.addUnsynced(holding.getUpload());
        continue;
      }
      List<FileName> intact = intact(holding, names);
      List<FileName> permanent = intact.stream().filter(file -> file.kind().isPermanent()).toList();
      inventory
          .addEntriesBuilder()
          .setHolding(holding)
          .setDigest(FileName.digest(permanent))
          .setOpenDigest(FileName.openDigest(intact))
          .setOtherFiles(names.size() - permanent.size())
          .setBytes(permanent.stream().mapToLong(FileName::length).sum());
    }
    return inventory.build();
  }

  /** Makes sure that what has just been listed in a holding would survive a power loss. */
  private boolean isDurable(Holding holding) {
    try {
      if (unsyncedRenames.containsKey(holding) || !syncedFolders.contains(holding)) {
        sync(holding);
      }
      return true;
    } catch (IOException e) {
      LOG.debug("cannot sync {}", folder(holding), failure(e));
      return false;
    }
  }

  /**
   * Deletes every file of the target but these, and those being written. One that can't be deleted
   * is tried again next time, and says nothing about the rest of the disk.
   */
  void retain(Target target, Set<FileName> keep) {
    requireDisk(target);
    Holding holding = target.getHolding();
    @Nullable IOException failure = null;
    for (String name : namesIn(holding)) {
      String path = folder(holding) + "/" + name;
      Optional<FileName> file = FileName.tryParse(name);
      if (!beingWritten.contains(path) && file.filter(keep::contains).isEmpty()) {
        try {
          disk.delete(path);
          bad.remove(path);
        } catch (IOException e) {
          failure = e;
        }
        file.ifPresent(deleted -> chunks.forget(holding, deleted));
      }
    }
    if (failure != null) {
      throw diskFailed(failure);
    }
  }

  /** Deletes a holding. One that is still being written to stays, nearly empty, for next time. */
  void drop(Target target) {
    retain(target, Set.of());
    syncedFolders.remove(target.getHolding());
    deleteQuietly(folder(target.getHolding()));
  }

  private void deleteQuietly(String path) {
    try {
      disk.delete(path);
    } catch (IOException e) {
      LOG.debug("cannot delete {}", path, e);
    }
  }

  private List<String> list(String folder) {
    try {
      return disk.list(folder);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private SpinecutException failure(@Nullable Exception cause) {
    if (cause instanceof NoSuchFileException) {
      return new SpinecutException(UNAVAILABLE, "NO_COPY", "the worker has no such file", cause);
    }
    if (Thread.currentThread().isInterrupted()) {
      return Concurrency.interrupted();
    }
    if (startsFailing()) {
      LOG.warn("the disk failed, and takes no new data until it passes a test write", cause);
    }
    return diskFailed(cause);
  }

  /** It has a code of its own, so that a copy's source isn't blamed for it. */
  private SpinecutException writeFailure(@Nullable Exception cause, long bytes) {
    SpinecutException failure = failure(cause);
    if (!failure.code().equals("DISK_FAILED")) {
      return failure;
    }
    failedBytes = Math.min(bytes, MOST_PROBE_BYTES);
    return new SpinecutException(
        UNAVAILABLE, WRITE_FAILED, String.valueOf(failure.getMessage()), cause);
  }

  private static SpinecutException diskFailed(@Nullable Exception cause) {
    return new SpinecutException(
        UNAVAILABLE, "DISK_FAILED", "the worker's disk failed: " + cause, cause);
  }

  static SpinecutException corrupt(FileName file) {
    return new SpinecutException(CORRUPT, "CORRUPT_COPY", "a copy of " + file + " is corrupt");
  }

  private static String folder(Holding holding) {
    return HOLDINGS + "/" + Holdings.folderName(holding);
  }

  private static String path(Holding holding, FileName file) {
    return folder(holding) + "/" + file;
  }

  /** Unmaps each chunk as soon as no task is reading it. */
  @Override
  public void close() {
    chunks.forgetAll();
  }
}

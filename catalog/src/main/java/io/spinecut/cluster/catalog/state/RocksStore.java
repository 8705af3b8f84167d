package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A store in RocksDB, whose memory is bounded however much it holds. It keeps no log of its own:
 * only a {@link #checkpoint} is durable. It must not be closed during another call.
 */
public final class RocksStore implements Store, AutoCloseable {
  /** A checkpoint has wrong bytes, lacks a file, or is on a disk that can't read it. */
  public static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    private DamageException(String message) {
      super(message);
    }
  }

  /** EMFILE or ENFILE, and ENOMEM. Neither Java nor RocksDB passes on more than the words. */
  private static final List<String> SHORTAGES =
      List.of("Too many open files", "Cannot allocate memory");

  private static final long CACHE_BYTES = 32 << 20;
  private static final long WRITE_BUFFER_BYTES = 8 << 20;

  private final Cache cache = new LRUCache(CACHE_BYTES, 2);
  private final Filter filter = new BloomFilter(10);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Options options = new Options();
  private final RocksDB database;

  private RocksStore(Path dir, boolean readOnly) throws RocksDBException {
    options
        .setCreateIfMissing(!readOnly)
        .setWriteBufferSize(WRITE_BUFFER_BYTES)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringShutdown(true)
        .setMaxOpenFiles(256)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true));
    try {
      database =
          readOnly
              ? RocksDB.openReadOnly(options, dir.toString())
              : RocksDB.open(options, dir.toString());
    } catch (RocksDBException e) {
      closeSettings();
      throw e;
    }
  }

  /**
   * Unpacks RocksDB's native library into a folder of the node's, once in a process. Left to itself
   * it would use the temporary folder, and leave a copy there at each crash.
   */
  public static void loadLibrary(Path dir) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(Files.createDirectories(dir).toString());
    RocksDB.loadLibrary();
  }

  /** Opens the store in a folder, or makes an empty one. {@link #loadLibrary} comes first. */
  public static RocksStore open(Path dir) throws IOException {
    try {
      return new RocksStore(Files.createDirectories(dir), false);
    } catch (RocksDBException e) {
      throw new IOException("Cannot open the catalog's store in " + dir + ": " + e.getMessage(), e);
    }
  }

  /** Writes every table again, without the values that have been deleted or replaced. */
  public void compact() throws IOException {
    try (CompactRangeOptions all = new CompactRangeOptions()) {
      all.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
      database.compactRange(database.getDefaultColumnFamily(), null, null, all);
    } catch (RocksDBException e) {
      throw new IOException("Cannot compact the catalog's store: " + e.getMessage(), e);
    }
  }

  /** Makes a synced copy in a new folder. It links the large files, so its cost does not grow. */
  public void checkpoint(Path dir) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(dir.toString());
    } catch (RocksDBException e) {
      throw new IOException("Cannot save the catalog's store in " + dir + ": " + e.getMessage(), e);
    }
  }

  /**
   * Reads all of a {@link #checkpoint}, and throws unless it is whole. It changes no file.
   *
   * <p>RocksDB takes some damage to its manifest for a write that a crash cut short, and opens what
   * comes before it. But a checkpoint has only the tables that it needs, so one is then left over.
   *
   * @throws DamageException if the fault is the checkpoint's, and not the process's
   */
  public static void verify(Path checkpoint) throws IOException {
    try {
      readThrough(checkpoint);
    } catch (RocksDBException | IOException e) {
      String why = e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage());
      if (SHORTAGES.stream().anyMatch(why::contains)) {
        throw new IOException(checkpoint + " cannot be checked now: " + why, e);
      }
      throw new DamageException(checkpoint + " is damaged: " + why);
    }
  }

  private static void readThrough(Path checkpoint) throws RocksDBException, IOException {
    RocksManifest.checkRecordTypes(checkpoint);
    try (RocksStore store = new RocksStore(checkpoint, true);
        Stream<Path> files = Files.list(checkpoint)) {
      store.database.verifyChecksum();
      long tables = files.filter(file -> file.toString().endsWith(".sst")).count();
      if (tables != store.database.getLiveFilesMetaData().size()) {
        throw new IOException("its manifest does not list its tables");
      }
    }
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    try {
      byte[] value = database.get(key.toByteArray());
      return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void put(ByteString key, ByteString value) {
    try {
      database.put(unlogged, key.toByteArray(), value.toByteArray());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void delete(ByteString key) {
    try {
      database.delete(unlogged, key.toByteArray());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Puts the values that are present, and deletes the other keys. */
  void write(Map<ByteString, Optional<ByteString>> changes) {
    try (WriteBatch batch = new WriteBatch()) {
      for (var change : changes.entrySet()) {
        if (change.getValue().isPresent()) {
          batch.put(change.getKey().toByteArray(), change.getValue().get().toByteArray());
        } else {
          batch.delete(change.getKey().toByteArray());
        }
      }
      database.write(unlogged, batch);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void scan(
      ByteString prefix, ByteString from, BiPredicate<ByteString, ByteString> visitor) {
    // The bound stops a walk over the next table's deletions.
    try (Slice end = new Slice(Store.endOf(prefix).toByteArray());
        ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
        RocksIterator entries = database.newIterator(bounded)) {
      entries.seek(from.toByteArray());
      while (entries.isValid()
          && visitor.test(
              UnsafeByteOperations.unsafeWrap(entries.key()),
              UnsafeByteOperations.unsafeWrap(entries.value()))) {
        entries.next();
      }
      entries.status();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public @Nullable ByteString last(ByteString prefix) {
    try (Slice start = new Slice(prefix.toByteArray());
        ReadOptions bounded = new ReadOptions().setIterateLowerBound(start);
        RocksIterator entries = database.newIterator(bounded)) {
      entries.seekForPrev(Store.endOf(prefix).toByteArray());
      entries.status();
      return entries.isValid() ? UnsafeByteOperations.unsafeWrap(entries.value()) : null;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    database.close();
    closeSettings();
  }

  private void closeSettings() {
    options.close();
    unlogged.close();
    filter.close();
    cache.close();
  }

  private static UncheckedIOException failure(RocksDBException cause) {
    return new UncheckedIOException(new IOException("The catalog's store failed", cause));
  }
}

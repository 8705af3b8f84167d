package io.spinecut.query.exchange;

import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The runs that one worker holds, for all exchanges: in memory up to a budget, and then on disk.
 * They are only a cache, since any that is missing is computed again.
 */
public final class RunStore implements AutoCloseable {
  /** What it holds now, and how much it has ever written to disk. */
  public record Usage(int exchanges, long heapBytes, long diskBytes, long spilledBytes) {}

  private record Lot(@Nullable TableKind kind, List<Supplier<MemorySegment>> runs) {}

  private record Spare(TableKind kind, GroupTable table, long bytes) {}

  /** An exchange's first runs stay in the heap, so that a small one takes no slab. */
  private static final int FIRST_BYTES = Slabs.BYTES / 2;

  private final class Held {
    final Slabs.Share share = slabs.new Share();
    final Map<Long, Lot> lots = new ConcurrentHashMap<>();
    final Map<Buckets, List<Merge>> merges = new HashMap<>();
    final List<Spare> spares = new ArrayList<>();
    volatile long usedNanos;
    long runBytes;
    long heapBytes;
    long mergedBytes;
    @Nullable SpillFile file;

    /** The store until it drops them, and each thread that reads or writes the runs. */
    int users = 1;

    boolean isDropped;

    long diskBytes() {
      return file == null ? 0 : file.size();
    }
  }

  private final Path folder;
  private final Slabs slabs;
  private long droppedNanos;
  private final long memoryBytes;

  private final LongSupplier freeDiskBytes;
  private final Map<Long, Held> exchanges = new ConcurrentHashMap<>();

  /** A restarted worker must not reuse the numbers of lots that a driver still counts on. */
  private final AtomicLong lots = new AtomicLong(new SecureRandom().nextLong() >>> 2);

  private final LongAdder spilledBytes = new LongAdder();

  // What the runs in memory take, and those of them that are in the heap.
  private long runBytes;
  private final Room.Share runsInHeap;

  /**
   * What the merges and spare tables take. They have a budget of their own, since runs are likely
   * to fill theirs.
   */
  private final Room merging;

  private final Room.Share merged;

  public RunStore(Path folder, long memoryBytes, LongSupplier freeDiskBytes) {
    this.folder = folder;
    this.memoryBytes = memoryBytes;
    this.runsInHeap = room(MemoryUse.EXCHANGE_RUNS, memoryBytes).share();
    this.merging = room(MemoryUse.EXCHANGE_MERGES, memoryBytes);
    this.merged = merging.share();
    this.freeDiskBytes = freeDiskBytes;
    this.slabs = new Slabs(memoryBytes);
  }

  private static Room room(MemoryUse use, long most) {
    return use.room(Math.min(most, use.limit()));
  }

  long newLot() {
    return lots.incrementAndGet();
  }

  /**
   * Adds a copy of a run to a lot, which only one thread fills. Throws a retryable error if it
   * can't.
   */
  void put(long exchange, long lot, @Nullable TableKind kind, byte[] run, int length) {
    Held held;
    synchronized (this) {
      held = exchanges.computeIfAbsent(exchange, _ -> new Held());
      enter(held);
    }
    try {
      Supplier<MemorySegment> kept = copy(run, length, held);
      held.lots
          .computeIfAbsent(lot, _ -> new Lot(kind, new CopyOnWriteArrayList<>()))
          .runs
          .add(kept);
    } catch (IOException e) {
      throw noSpace(e.toString());
    } finally {
      leave(held);
    }
  }

  private synchronized void enter(Held held) {
    held.usedNanos = System.nanoTime();
    held.users++;
  }

  private synchronized void leave(Held held) {
    if (--held.users == 0) {
      held.share.release();
      droppedNanos = System.nanoTime();
    }
  }

  private Supplier<MemorySegment> copy(byte[] run, int length, Held held) throws IOException {
    SpillFile file = null;
    MemorySegment room = null;
    synchronized (this) {
      if (held.isDropped) {
        return () -> MemorySegment.NULL;
      }
      boolean inSlab = held.runBytes + length > FIRST_BYTES && length <= Slabs.BYTES;
      if (runBytes + length > memoryBytes || (!inSlab && !runsInHeap.tryAdd(length))) {
        held.file = file = held.file != null ? held.file : new SpillFile(folder);
      } else {
        runBytes += length;
        held.runBytes += length;
        held.heapBytes += inSlab ? 0 : length;
        room = inSlab ? held.share.take(length) : null;
      }
    }
    if (file != null) {
      return spill(file, run, length);
    }
    MemorySegment kept = room != null ? room : MemorySegment.ofArray(Heap.bytes(length));
    MemorySegment.copy(run, 0, kept, ValueLayout.JAVA_BYTE, 0, length);
    return () -> kept;
  }

  private Supplier<MemorySegment> spill(SpillFile file, byte[] run, int length) throws IOException {
    if (freeDiskBytes.getAsLong() - length < usage().diskBytes() + length) {
      throw noSpace("running queries have filled their half of its free space");
    }
    spilledBytes.add(length);
    return file.add(run, length);
  }

  private static SpinecutException noSpace(String cause) {
    return SpinecutException.unavailable(
        "DISK_FULL", "the query's groups can't be written to disk: " + cause);
  }

  /**
   * The {@link SentRows} that a request names. Throws {@link LostInput#error} unless it has every
   * run.
   */
  public byte[] serve(byte[] request) {
    Fetch fetch = Wire.decode(request, Fetch::read);
    return Heap.within(() ->
        SentRows.of(
            fetch.compresses(),
            receiver -> {
              if (fetch.mergedGroups() > 0
                  && reading(fetch, List::getFirst).kind instanceof TableKind kind) {
                merge(fetch, kind, receiver);
              } else {
                read(fetch, receiver);
              }
            }));
  }

  private void merge(Fetch fetch, TableKind kind, RowBlock.Receiver receiver) {
    GroupTable table = startMerging(fetch.exchange(), kind, fetch.mergedGroups());
    var combiner = new GroupRows.Combiner(table, fetch.withBuckets());
    read(fetch, combiner);
    receiver.add(combiner.finish());
    putSpare(fetch.exchange(), kind, table);
  }

  /**
   * An empty table for about so many groups. A spare one's arrays are likely to be in the cache.
   */
  GroupTable startMerging(long exchange, TableKind kind, int groups) {
    GroupTable table = takeSpare(exchange, kind) instanceof GroupTable spare ? spare : kind.start();
    table.findRepeats();
    table.expect(groups);
    return table;
  }

  /** Hands over the same rows, as they are. */
  void read(Fetch fetch, RowBlock.Receiver receiver) {
    var _ =
        reading(
            fetch,
            lots -> {
              BucketRun.read(runs(lots), fetch.buckets(), fetch.withBuckets(), receiver);
              return receiver;
            });
  }

  private static List<Lot> lots(Fetch fetch, @Nullable Held held) {
    List<Lot> wanted = new ArrayList<>();
    for (Fetch.Lot each : fetch.lots()) {
      Lot lot = held == null ? null : held.lots.get(each.number());
      if (lot == null || lot.runs.size() != each.runs()) {
        throw LostInput.error("this worker no longer has the groups");
      }
      wanted.add(lot);
    }
    return wanted;
  }

  private static List<MemorySegment> runs(List<Lot> lots) {
    List<MemorySegment> runs = new ArrayList<>();
    for (Lot lot : lots) {
      lot.runs.forEach(run -> runs.add(run.get()));
    }
    return runs;
  }

  /** Their slabs go to no other exchange until the work is done, even if this one is dropped. */
  private <T> T reading(Fetch fetch, Function<List<Lot>, T> work) {
    Held held;
    synchronized (this) {
      held = exchanges.get(fetch.exchange());
      if (held != null) {
        enter(held);
      }
    }
    try {
      return work.apply(lots(fetch, held));
    } catch (IllegalStateException | InternalError e) {
      throw LostInput.error("runs on disk were dropped or can't be read: " + e);
    } finally {
      if (held != null) {
        leave(held);
      }
    }
  }

  /** Keeps it if there is room in the heap's budget. */
  synchronized void putMerge(long exchange, Merge merge) {
    long bytes = merge.table().footprint();
    if (merged.tryAdd(bytes)) {
      Held held = exchanges.computeIfAbsent(exchange, _ -> new Held());
      held.usedNanos = System.nanoTime();
      held.merges.computeIfAbsent(merge.buckets, _ -> new ArrayList<>()).add(merge);
      held.mergedBytes += bytes;
    }
  }

  /** Each is given out once. */
  synchronized @Nullable Merge takeMerge(long exchange, Buckets buckets, Predicate<Merge> fits) {
    if (exchanges.get(exchange) instanceof Held held
        && held.merges.get(buckets) instanceof List<Merge> merges) {
      for (Merge merge : merges) {
        if (fits.test(merge)) {
          long bytes = merge.table().footprint();
          merges.remove(merge);
          held.mergedBytes -= bytes;
          merged.giveBack(bytes);
          return merge;
        }
      }
    }
    return null;
  }

  /** Empties a table that a task has filled, for the next, if the merges' budget has much room. */
  void putSpare(long exchange, TableKind kind, GroupTable table) {
    long bytes = table.room();
    GroupTable empty = table.successor();
    synchronized (this) {
      if (merged.held() + bytes <= merging.size() / 2
          && exchanges.get(exchange) instanceof Held held
          && merged.tryAdd(bytes)) {
        held.spares.add(new Spare(kind, empty, bytes));
        held.mergedBytes += bytes;
      }
    }
  }

  synchronized @Nullable GroupTable takeSpare(long exchange, TableKind kind) {
    if (exchanges.get(exchange) instanceof Held held) {
      for (int at = held.spares.size() - 1; at >= 0; at--) {
        if (held.spares.get(at).kind.equals(kind)) {
          Spare spare = held.spares.remove(at);
          held.mergedBytes -= spare.bytes;
          merged.giveBack(spare.bytes);
          return spare.table;
        }
      }
    }
    return null;
  }

  /** Shows that an exchange's driver is still there. */
  public void keep(long exchange) {
    if (exchanges.get(exchange) instanceof Held held) {
      held.usedNanos = System.nanoTime();
    }
  }

  public void drop(long exchange) {
    Held held;
    synchronized (this) {
      held = exchanges.remove(exchange);
      if (held == null) {
        return;
      }
      runBytes -= held.runBytes;
      runsInHeap.giveBack(held.heapBytes);
      merged.giveBack(held.mergedBytes);
      held.isDropped = true;
      leave(held);
    }
    if (held.file != null) {
      held.file.close();
    }
  }

  /** Drops the exchanges that nobody has used or kept for so long. */
  public void dropIdle(Duration idle) {
    synchronized (this) {
      if (System.nanoTime() - droppedNanos >= idle.toNanos()) {
        slabs.shrink();
      }
    }
    exchanges.forEach((exchange, held) -> {
      if (System.nanoTime() - held.usedNanos >= idle.toNanos()) {
        drop(exchange);
      }
    });
  }

  /** What all other exchanges hold. Runs on disk count, since they pass through the heap. */
  public synchronized long bytesBesides(long exchange) {
    return exchanges.entrySet().stream()
        .filter(it -> it.getKey() != exchange)
        .map(Map.Entry::getValue)
        .mapToLong(it -> it.runBytes + it.mergedBytes + it.diskBytes())
        .sum();
  }

  public synchronized Usage usage() {
    long diskBytes = exchanges.values().stream().mapToLong(Held::diskBytes).sum();
    return new Usage(exchanges.size(), runBytes + merged.held(), diskBytes, spilledBytes.sum());
  }

  @Override
  public void close() {
    exchanges.keySet().forEach(this::drop);
  }
}

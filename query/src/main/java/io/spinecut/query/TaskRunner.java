package io.spinecut.query;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.query.engine.Plan;
import io.spinecut.query.engine.Reduction;
import io.spinecut.query.engine.Sweep;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.NoShelf;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.disk.Pages;
import io.spinecut.tree.disk.ReadPlan;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.HeapShare;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks on a worker. One instance serves every thread; all that it keeps is a cache. */
public final class TaskRunner {
  private static final long MAX_KEPT_SCRATCH_BYTES =
      Math.clamp(
          HeapShare.SCRATCH.bytes() / 4 / Runtime.getRuntime().availableProcessors(),
          16 << 20,
          48 << 20);

  /** With less, a query that can never fit would stay retryable on any busy worker. */
  private static final long CROWDING_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** The threads that plan reads end when they are idle. */
  private static final ThreadLocal<Scratch> PLANNING = ThreadLocal.withInitial(Scratch::new);

  /** A plan, and the tile summaries that its passes have left on this worker. */
  private record Planned(byte[] recipe, Plan plan, Map<Chunk, Sweep.TileSummaries> summaries) {
    Planned(byte[] recipe, KeptPlans<ByteBuffer, Plan> forms, Shelf.Opener shelves) {
      this(
          recipe,
          Wire.decode(recipe, in -> Recipe.follow(in, forms, shelves)),
          Collections.synchronizedMap(new WeakHashMap<>()));
    }
  }

  private record Prepared(Planned planned, Sweep sweep) {}

  private final KeptPlans<ByteBuffer, Plan> forms = new KeptPlans<>(Plan::size);
  private final RecentlyUsed<Planned> plans = new RecentlyUsed<>();
  private final RecentlyUsed<Prepared> sweeps = new RecentlyUsed<>();
  private final RecentlyUsed<Reduction> reductions = new RecentlyUsed<>();
  private final @Nullable Site site;
  private final Supplier<Scratch> newScratch;
  private final Deque<Scratch> idleScratch = new ConcurrentLinkedDeque<>();

  /** Tasks share the heap, until one finds it full and asks to have it alone. */
  private final ReadWriteLock heap = new ReentrantReadWriteLock();

  /** The shared bytes, by identity, of calls whose other tasks need not fill the heap again. */
  private final Cache<byte[], SpinecutException> refused =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final Shelf.Opener shelves;

  /** A runner whose outputs carry all the rows and groups that it would otherwise keep. */
  public TaskRunner() {
    this(NoShelf.OPENER, null);
  }

  /** Without a site it holds no groups. */
  public TaskRunner(Shelf.Opener shelves, @Nullable Site site) {
    this(shelves, site, Scratch::new);
  }

  TaskRunner(Shelf.Opener shelves, @Nullable Site site, Supplier<Scratch> newScratch) {
    this.shelves = shelves;
    this.site = site;
    this.newScratch = newScratch;
  }

  /** As {@link #run(byte[], int, Chunk, byte[], BooleanSupplier)}, where no groups are held. */
  public byte[] run(byte[] shared, Chunk chunk, byte[] input, BooleanSupplier cancelled) {
    return run(shared, -1, chunk, input, cancelled);
  }

  /**
   * Runs one task of a {@link Superstep}. Bar its count of what was read, the result depends on
   * nothing but the bytes and the chunk's content. Passing the same {@code Chunk} object in later
   * supersteps saves work. A task that finds the heap full runs once more, alone, before it is
   * refused.
   *
   * @param number the chunk's, which a receipt for the groups that stay here names
   * @param cancelled polled between tiles; if it says so, this throws
   */
  public byte[] run(
      byte[] shared, int number, Chunk chunk, byte[] input, BooleanSupplier cancelled) {
    return guarded(shared, true, () -> attempt(shared, number, chunk, input, cancelled));
  }

  /**
   * Adds to a plan what a task is likely to read, and leaves no trace in any task's result. It
   * reads synopses and filters itself. The rest it knows only once tasks of this superstep have
   * visited a few tiles.
   */
  public void planReads(byte[] shared, Chunk chunk, byte[] input, ReadPlan reads) {
    if (chunk.pages() == Pages.UNMANAGED) {
      return;
    }
    var _ =
        Heap.within(() ->
            Wire.decode(
                input,
                in -> {
                  Prepared prepared = prepared(shared);
                  Sweep.TileSummaries kept =
                      prepared.sweep.keep(prepared.planned.summaries.get(chunk));
                  prepared.sweep.planReads(chunk, kept, PLANNING.get(), in, reads);
                  return reads;
                }));
  }

  /** Runs the task of one partition of an exchange. */
  public byte[] reduce(byte[] shared, int partition, byte[] input, BooleanSupplier cancelled) {
    return guarded(
        shared,
        false,
        () ->
            reductions
                .get(
                    shared,
                    () -> Wire.decode(shared, this::prepareReduction),
                    Reduction::tableBytes)
                .run(partition, input, cancelled));
  }

  private byte[] guarded(byte[] shared, boolean isSweep, Supplier<byte[]> work) {
    Supplier<byte[]> task =
        () -> {
          SpinecutException refusal = refused.getIfPresent(shared);
          if (refusal != null) {
            throw new SpinecutException(
                refusal.kind(), refusal.code(), String.valueOf(refusal.getMessage()));
          }
          return Heap.within(work);
        };
    heap.readLock().lock();
    try {
      return task.get();
    } catch (SpinecutException e) {
      if (!Heap.isFull(e)) {
        throw e;
      }
    } finally {
      heap.readLock().unlock();
    }
    return runAlone(shared, isSweep, task);
  }

  private byte[] runAlone(byte[] shared, boolean isSweep, Supplier<byte[]> task) {
    long allocated = Heap.allocatedByThisThread();
    boolean wasCrowded = false;
    heap.writeLock().lock();
    try {
      wasCrowded = isCrowded(shared, isSweep);
      forget();
      return task.get();
    } catch (SpinecutException e) {
      if (!Heap.isFull(e)) {
        throw e;
      }
      forget();
      SpinecutException refusal = Heap.blame(allocated);
      if (wasCrowded || isCrowded(shared, isSweep)) {
        refusal = Heap.full();
      }
      refused.put(shared, refusal);
      throw refusal;
    } finally {
      heap.writeLock().unlock();
    }
  }

  /** Whether other queries hold so much here that a task which doesn't fit might fit alone. */
  private boolean isCrowded(byte[] shared, boolean isSweep) {
    return site != null
        && site.runs().bytesBesides(Wire.decode(shared, in -> exchangeOf(in, isSweep)))
            > CROWDING_BYTES;
  }

  private static long exchangeOf(DataInput shared, boolean isSweep) throws IOException {
    var _ = Wire.readBytes(shared);
    if (isSweep) {
      var _ = Wire.readInt(shared);
    }
    Ticket ticket = isSweep ? Sweep.readTicket(shared) : Ticket.read(shared);
    return ticket == null ? 0 : ticket.exchange();
  }

  /**
   * One output that stands for these, of a {@linkplain Superstep#mergeable mergeable} superstep.
   */
  public byte[] merge(byte[] shared, List<byte[]> outputs) {
    return Heap.within(() -> Wire.encode(out -> prepared(shared).sweep.merge(outputs, out)));
  }

  /** Drops all that it keeps. */
  public void forget() {
    sweeps.clear();
    reductions.clear();
    plans.clear();
    forms.clear();
    idleScratch.clear();
  }

  private byte[] attempt(
      byte[] shared, int number, Chunk chunk, byte[] input, BooleanSupplier cancelled) {
    Prepared prepared = prepared(shared);

    Map<Chunk, Sweep.TileSummaries> summaries = prepared.planned.summaries;
    Sweep.TileSummaries kept;
    if (prepared.sweep.isOnly()) {
      kept = prepared.sweep.keep(null);
    } else {
      // However long this pass takes, the next must find its summaries.
      var _ = plans.get(prepared.planned.recipe, prepared::planned);
      kept = summaries.compute(chunk, (_, left) -> prepared.sweep.keep(left));
    }
    Scratch idle = idleScratch.pollFirst();
    Scratch scratch = idle == null ? newScratch.get() : idle;
    try {
      return Wire.encode(out ->
          prepared.sweep.run(number, chunk, kept, scratch, cancelled, Wire.reader(input), out));
    } finally {
      if (prepared.sweep.isLast() && !prepared.sweep.isOnly()) {
        summaries.remove(chunk);
      }
      if (scratch.footprint() <= MAX_KEPT_SCRATCH_BYTES) {
        idleScratch.addFirst(scratch);
      }
    }
  }

  private Prepared prepared(byte[] shared) {
    return sweeps.get(
        shared, () -> Wire.decode(shared, this::prepare), it -> it.sweep.tableBytes());
  }

  private Prepared prepare(DataInput shared) throws IOException {
    Planned planned = planned(shared);
    return new Prepared(planned, new Sweep(planned.plan, Wire.readInt(shared), site, shared));
  }

  private Reduction prepareReduction(DataInput shared) throws IOException {
    return new Reduction(planned(shared).plan, requireNonNull(site), shared);
  }

  private Planned planned(DataInput shared) throws IOException {
    byte[] recipe = Wire.readBytes(shared);
    return plans.get(recipe, () -> new Planned(recipe, forms, shelves));
  }
}

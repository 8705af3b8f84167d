package io.spinecut.tree.memory;

import java.lang.ref.WeakReference;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The memory that a process sets aside ahead of use. Each {@link MemoryUse} reserves in a {@link
 * Room}, and all rooms together keep to three fifths of the heap. Caches shrink as those fill. The
 * rest is for what queries announce to {@link Heap} as they grow.
 */
public final class MemoryPool {
  public static final MemoryPool PROCESS = new MemoryPool(Runtime.getRuntime().maxMemory());

  /** A cache has from one of these parts of its limit to all of them. */
  private static final int CACHE_STEPS = 4;

  /** How the pool sizes a cache. It must not refer to the cache, which it is given. */
  public interface Sizer<C> {
    /** Sets what the cache may hold, evicts down to that, and returns the bytes freed. */
    long resize(C cache, long bytes);
  }

  private record Kept<C>(WeakReference<C> cache, Sizer<C> sizer, long limit) {
    long resize(int steps) {
      C alive = cache.get();
      return alive == null
          ? 0
          : sizer.resize(alive, limit - limit / CACHE_STEPS * (CACHE_STEPS - steps));
    }
  }

  final long heapBytes;

  /** Guards the pool and all of its rooms. */
  final ReentrantLock lock = new ReentrantLock();

  /** The rooms that somebody is waiting for. */
  final Set<Room> wanted = new LinkedHashSet<>();

  private final long size;
  private final Map<MemoryUse, Long> reservedByUse = new EnumMap<>(MemoryUse.class);
  private final List<Kept<?>> caches = new CopyOnWriteArrayList<>();
  private final ReentrantLock resizing = new ReentrantLock();
  private volatile long reserved;
  private volatile int cacheSteps = CACHE_STEPS;

  public MemoryPool(long heapBytes) {
    this.heapBytes = heapBytes;
    size = Math.max(1, heapBytes / 5 * 3);
  }

  /** A new room, as large as the use's limit. */
  public Room room(MemoryUse use) {
    return new Room(this, use, use.limit(heapBytes));
  }

  public long reserved(MemoryUse use) {
    lock.lock();
    try {
      return reservedByUse.getOrDefault(use, 0L);
    } finally {
      lock.unlock();
    }
  }

  /** Sizes a cache for as long as anything else refers to it. */
  public <C> C manage(C cache, long limit, Sizer<C> sizer) {
    caches.removeIf(kept -> kept.cache.refersTo(null));
    var _ = sizer.resize(cache, limit);
    caches.add(new Kept<>(new WeakReference<>(cache), sizer, limit));
    return cache;
  }

  /** Returns the bytes freed. If another thread is sizing them, it does nothing. */
  long emptyCaches() {
    if (!resizing.tryLock()) {
      return 0;
    }
    try {
      long freed = resizeCaches(0);
      var _ = resizeCaches(cacheSteps);
      return freed;
    } finally {
      resizing.unlock();
    }
  }

  /** Call it without the lock, after a change. */
  void fitCaches() {
    while (dueSteps() != cacheSteps && resizing.tryLock()) {
      try {
        cacheSteps = dueSteps();
        var _ = resizeCaches(cacheSteps);
      } finally {
        resizing.unlock();
      }
    }
  }

  private int dueSteps() {
    return Math.clamp(CACHE_STEPS - CACHE_STEPS * reserved / size, 1, CACHE_STEPS);
  }

  private long resizeCaches(int steps) {
    return caches.stream().mapToLong(kept -> kept.resize(steps)).sum();
  }

  /** What the pool can add to a room that has taken so much. */
  long spare(MemoryUse use, long taken) {
    return use.isOnHeap()
        ? Math.max(size - reserved, use.assured(heapBytes) - taken)
        : Long.MAX_VALUE;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The caller has the lock.
  void add(MemoryUse use, long bytes) {
    reservedByUse.merge(use, bytes, Long::sum);
    reserved += use.isOnHeap() ? bytes : 0;
  }
}

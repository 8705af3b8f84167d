package io.spinecut.cluster.storage;

import com.github.benmanes.caffeine.cache.Cache;
import io.spinecut.tree.memory.MemoryPool;

/** Has the process's {@link MemoryPool} size a cache whose weights are bytes. */
public final class PooledCaches {
  private PooledCaches() {}

  /** Its present maximum becomes its limit. */
  public static <K, V> Cache<K, V> of(Cache<K, V> cache) {
    return MemoryPool.PROCESS.manage(
        cache, cache.policy().eviction().orElseThrow().getMaximum(), PooledCaches::resize);
  }

  private static long resize(Cache<?, ?> cache, long bytes) {
    var eviction = cache.policy().eviction().orElseThrow();
    long before = eviction.weightedSize().orElseThrow();
    eviction.setMaximum(bytes);
    return before - eviction.weightedSize().orElseThrow();
  }
}

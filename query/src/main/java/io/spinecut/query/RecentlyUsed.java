package io.spinecut.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * What a worker has made of the messages that it used last. Caffeine's own bound goes by frequency:
 * it would keep finished queries, each used once a task, and drop the one that has just begun.
 */
final class RecentlyUsed<V> {
  static final int MAX_ENTRIES = 128;
  static final int MAX_KEY_BYTES = 4 << 20;
  private static final Duration LIFETIME = Duration.ofSeconds(30);

  private final Cache<ByteBuffer, V> cache =
      Caffeine.newBuilder().expireAfterAccess(LIFETIME).executor(Runnable::run).build();

  /** The caller must not change the message afterwards. */
  V get(byte[] message, Supplier<V> make) {
    ByteBuffer key = ByteBuffer.wrap(message);
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = cache.get(key, _ -> make.get());
      dropOldest();
    }
    return value;
  }

  private void dropOldest() {
    long bytes = 0;
    var byAge = cache.policy().expireAfterAccess().orElseThrow();
    for (ByteBuffer key : byAge.youngest(Integer.MAX_VALUE).keySet()) {
      bytes += Math.clamp(key.capacity(), MAX_KEY_BYTES / MAX_ENTRIES, MAX_KEY_BYTES / 2);
      if (bytes > MAX_KEY_BYTES) {
        cache.invalidate(key);
      }
    }
  }

  void clear() {
    cache.invalidateAll();
  }
}

package io.spinecut.cluster.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.splice.Probe;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * What probes have just found in stored chunks, which never change. In a stream of appends each
 * looks for the same root.
 */
final class KnownSites {
  private static final int MOST_BYTES = 1 << 20;
  private static final int BYTES_BESIDE_A_SITE = 512;

  private static final Duration KEPT = Duration.ofSeconds(10);

  private record Key(String segment, String file, Probe probe) {}

  private final Cache<Key, ByteString> sites;

  KnownSites(Concurrency clock) {
    sites =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock::nanoTime)
            .expireAfterAccess(KEPT)
            .maximumWeight(MOST_BYTES)
            .weigher((Key _, ByteString site) -> site.size() + BYTES_BESIDE_A_SITE)
            .build();
  }

  ByteString get(String segment, String file, Probe probe, Supplier<ByteString> ask) {
    var key = new Key(segment, file, probe);
    ByteString site = sites.getIfPresent(key);
    if (site == null) {
      site = ask.get();
      sites.put(key, site);
    }
    return site;
  }
}

package io.spinecut.cluster.storage;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;

/** A coordinator's cache of manifests, which it reads from workers. */
public final class Manifests {
  private static final Duration PATIENCE = Duration.ofMillis(100);

  private record Key(String upload, ByteString info) {}

  private final CatalogView view;
  private final Copies copies;
  private final Concurrency concurrency;
  private final Cache<Key, Manifest> cache =
      PooledCaches.of(
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(MemoryUse.MANIFESTS.limit())
              .weigher((Key _, Manifest manifest) ->
                  Math.clamp(manifest.heapBytes(), 0, Integer.MAX_VALUE))
              .build());

  public Manifests(CatalogView view, StorageService.Network network, Concurrency concurrency) {
    this.view = view;
    this.copies = new Copies(network);
    this.concurrency = concurrency;
  }

  /** Throws a retryable error if no copy can be read. A slow copy costs about 100 ms. */
  public Manifest load(Version version) {
    Manifest known = cache.getIfPresent(key(version));
    if (known != null) {
      return known;
    }
    Placement placement = view.placement(version);
    return load(version, Groups.sources(view, placement, 0));
  }

  Manifest load(Version version, List<Source> sources) {
    Manifest manifest = cache.getIfPresent(key(version));
    if (manifest == null) {
      manifest = Manifest.fromBytes(read(VersionInfo.of(version).manifestFile(), sources));
      cache.put(key(version), manifest);
    }
    return manifest;
  }

  /** Saves the first query of a new version a read, unless a rival committed another manifest. */
  public void remember(Version version, FileName file, Manifest manifest) {
    if (VersionInfo.of(version).manifestFile().equals(file)) {
      cache.put(key(version), manifest);
    }
  }

  /** A restored catalog may compact a version again, by another plan and under the same ID. */
  private static Key key(Version version) {
    return new Key(version.getUploadId(), version.getInfo());
  }

  private byte[] read(FileName file, List<Source> sources) {
    Queue<Source> untried = new ArrayDeque<>(sources);
    Race<Source, byte[]> race =
        new Race<>(concurrency, _ -> {}, source -> copies.read(file, List.of(source)));
    race.run(1, PATIENCE, () -> Optional.ofNullable(untried.poll()));
    if (!race.successes().isEmpty()) {
      return requireNonNull(race.successes().getFirst().value());
    }
    String causes =
        race.failures().stream()
            .map(it -> "; " + requireNonNull(it.failure()).getMessage())
            .collect(Collectors.joining());
    throw SpinecutException.unavailable(
        "MANIFEST_UNAVAILABLE", "every copy of the version's manifest is out of reach" + causes);
  }

  /** The name of a chunk's file. */
  public static FileName chunkFile(Manifest manifest, int chunk) {
    return new FileName(
        FileName.Kind.CHUNK,
        manifest.numberOf(chunk),
        manifest.chunkBytes(chunk),
        manifest.chunkChecksum(chunk));
  }
}

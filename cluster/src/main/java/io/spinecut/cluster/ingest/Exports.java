package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.Chunks;
import io.spinecut.tree.format.v3.DocumentWalk;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Ingest in reverse: streams a version back as text, reading its chunks from the workers. */
public final class Exports {
  /** Short, because a removed version's space isn't freed until its last hold has ended. */
  private static final Duration HOLD = Duration.ofMinutes(1);

  private static final Duration RENEWAL = Duration.ofSeconds(10);

  /** The walk goes back to a chunk for the closes of its pieces, as a rule to a recent one. */
  private static final int KEPT_CHUNKS = 4;

  /** About what the open tile takes once it is unpacked, however small its chunk is. */
  private static final long TILE_BYTES = 4 << 20;

  private final Services services;
  private final Peers peers;
  private final Manifests manifests;

  Exports(Services services, Manifests manifests) {
    this.services = services;
    this.peers = services.peers();
    this.manifests = manifests;
  }

  /** Finds a version, or the latest, and keeps its files for a while even if it is removed. */
  public Version resolve(String document, long version) {
    return peers.catalog().resolve(document, version, HOLD);
  }

  /** The same for a removed version with this upload ID, if it passes the test. */
  public Optional<Version> resolveRemoved(String files, Predicate<Version> test) {
    Optional<Version> removed =
        peers
            .catalog()
            .upload(files)
            .filter(Upload::hasVersion)
            .map(Upload::getVersion)
            .filter(test);
    removed.ifPresent(version -> peers.catalog().hold(version, HOLD));
    return removed;
  }

  /**
   * If this throws, what it has written is a prefix, and the caller must not pass it off as whole.
   */
  public void export(Version version, Format format, OutputStream out) throws IOException {
    Manifest manifest = manifests.load(version);
    try (var _ = services.memory().admit(readerBytes(manifest));
        var _ = hold(version)) {
      Exporter.export(
          manifest, reader(version, manifest)::chunk, format, whileStored(version, out));
    }
  }

  /** The same for the subtrees at some positions. */
  public void export(Version version, PrimitiveIterator.OfLong roots, OutputStream out)
      throws IOException {
    Manifest manifest = manifests.load(version);
    try (var _ = services.memory().admit(readerBytes(manifest));
        var _ = hold(version)) {
      Exporter.exportSubtrees(
          manifest, reader(version, manifest)::chunk, roots, whileStored(version, out));
    }
  }

  /** A slow client would otherwise get, long after a purge, what has been read ahead for it. */
  private OutputStream whileStored(Version version, OutputStream out) {
    return new FilterOutputStream(out) {
      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        var _ = peers.view().placement(version);
        out.write(bytes, from, length);
      }
    };
  }

  /** The root element of an XML version, without its children. The caller has just held it. */
  public String emptyRoot(Version version) {
    Manifest manifest = manifests.load(version);
    var text = new ByteArrayOutputStream();
    try (var _ = services.memory().admit(readerBytes(manifest))) {
      Exporter.exportEmptyRoot(manifest, reader(version, manifest)::chunk, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(UTF_8);
  }

  /** Shows a version's nodes to a visitor, until it is done. */
  public void walk(Version version, DocumentVisitor visitor) {
    Manifest manifest = manifests.load(version);
    try (var _ = services.memory().admit(readerBytes(manifest));
        var _ = hold(version)) {
      DocumentWalk.walk(manifest, reader(version, manifest)::chunk, visitor);
    }
  }

  /** Whether a version has the same nodes as the chunks that an open upload has sealed. */
  boolean hasSameNodes(Version version, Manifest sealed, Placement placement, OpenUpload upload)
      throws IOException {
    Version held = resolve(version.getDocument(), version.getNumber());
    try (var _ = hold(held);
        var _ = renewing(upload::renew)) {
      return checksumOfExport(reader(held, manifests.load(held)))
          == checksumOfExport(new Reader(sealed, _ -> placement));
    }
  }

  /** Keeps versions held that the caller has just held, until it runs the result. */
  public Runnable keepHeld(List<Version> versions) {
    return renewing(() -> peers.catalog().holdAll(versions, HOLD))::close;
  }

  private SliceMemory.Held hold(Version version) {
    return renewing(() -> peers.catalog().hold(version, HOLD));
  }

  /** It renews on a thread of its own, since a client may take minutes over one chunk's text. */
  private SliceMemory.Held renewing(Runnable renewal) {
    AtomicBoolean closed = new AtomicBoolean();
    Concurrency concurrency = peers.concurrency();
    var _ =
        concurrency.fork(() -> {
          for (concurrency.sleep(RENEWAL); !closed.get(); concurrency.sleep(RENEWAL)) {
            try {
              renewal.run();
            } catch (SpinecutException removedOrUnreachable) {
              // The last hold lasts a while yet. If the files go first, reading them fails.
            }
          }
          return true;
        });
    return () -> closed.set(true);
  }

  private long checksumOfExport(Reader reader) throws IOException {
    var text = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
    try (var _ = services.memory().admit(readerBytes(reader.manifest))) {
      Exporter.export(reader.manifest, reader::chunk, text);
    }
    return text.getChecksum().getValue();
  }

  private Reader reader(Version version, Manifest manifest) {
    return new Reader(manifest, segment -> peers.view().placement(version, segment));
  }

  private static long readerBytes(Manifest manifest) {
    return TILE_BYTES
        + (KEPT_CHUNKS + 1)
            * IntStream.range(0, manifest.chunkCount())
                .mapToLong(manifest::chunkBytes)
                .max()
                .orElse(0);
  }

  private final class Reader {
    private final Manifest manifest;
    private final Function<String, Placement> placements;
    private final LinkedHashMap<Integer, Pending<Chunk>> recent = new LinkedHashMap<>();
    private int last = -1;

    Reader(Manifest manifest, Function<String, Placement> placements) {
      this.manifest = manifest;
      this.placements = placements;
    }

    /** Reads one ahead, in the direction that the walk is going: down a chain, then back up it. */
    Chunk chunk(int chunk) {
      // After appends, a walk may jump to a chunk for one small piece.
      int next = Math.abs(chunk - last) > 2 ? chunk : chunk + Integer.signum(chunk - last);
      last = chunk;
      Pending<Chunk> wanted = request(chunk);
      if (next >= 0 && next < manifest.chunkCount()) {
        request(next);
      }
      try {
        return wanted.join();
      } catch (SpinecutException e) {
        // It may have been asked for long ago, before its copies moved.
        recent.remove(chunk);
        peers.view().refresh();
        return request(chunk).join();
      }
    }

    private Pending<Chunk> request(int chunk) {
      Pending<Chunk> known = recent.get(chunk);
      Pending<Chunk> pending = known != null ? known : peers.concurrency().fork(() -> read(chunk));
      recent.putLast(chunk, pending);
      if (recent.size() > KEPT_CHUNKS) {
        recent.pollFirstEntry();
      }
      return pending;
    }

    private Chunk read(int chunk) {
      FileName file = Manifests.chunkFile(manifest, chunk);
      var sources = Groups.sources(peers.view(), placements, manifest, chunk);
      return Chunks.open(MemorySegment.ofArray(new Copies(peers.network()).read(file, sources)));
    }
  }
}

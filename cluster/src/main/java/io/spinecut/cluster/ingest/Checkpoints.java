package io.spinecut.cluster.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.ingest.proto.Checkpoint;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.ingest.proto.Segment;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.PooledCaches;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.SliceReport;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads back what the {@link Checkpointer}s of an upload have recorded. */
final class Checkpoints {
  private static final int WIDTH = 16;

  /**
   * The catalog keeps 3 MiB for an upload, and a request's record takes about 125 bytes. The last
   * sixth is for ranges that are long enough to finish any source.
   */
  private static final int CROWDED_BYTES = 5 << 19;

  private static final long LONG_RANGE_BYTES = 1L << 30;

  /** A first checkpoint has a prolog, whose bytes are left out of the content if it is large. */
  private record Loaded(Checkpoint content, @Nullable SavedProlog prolog) {}

  private final Services services;
  private final Semaphore largeReads = new Semaphore(1);
  private final Copies copies;
  private final Cache<String, Loaded> cache =
      PooledCaches.of(
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterAccess(Duration.ofMinutes(10))
              .maximumWeight(MemoryUse.CHECKPOINTS.limit())
              .weigher((String _, Loaded loaded) -> loaded.content.getSerializedSize())
              .build());

  Checkpoints(Services services) {
    this.services = services;
    this.copies = new Copies(services.peers().network());
  }

  /** The newest series, which is the one that ranges add to. */
  SavedWork load(OpenUpload upload) {
    return load(upload, progress(upload), _ -> true);
  }

  /** The same for an upload that has just been made, without asking the catalog. */
  SavedWork ofNew(OpenUpload upload) {
    return load(upload, Map.of(), _ -> true);
  }

  /** The same for a range of this length, which is refused if it would be one too many. */
  SavedWork loadForRange(OpenUpload upload, long length) {
    Map<String, ByteString> parts = progress(upload);
    long bytes =
        parts.entrySet().stream()
            .mapToLong(it -> it.getKey().length() + it.getValue().size())
            .sum();
    if (bytes > CROWDED_BYTES && length < LONG_RANGE_BYTES) {
      throw new SpinecutException(
          SpinecutException.Kind.CONFLICT,
          "TOO_MANY_RANGES",
          "this upload has about 20,000 ranges; send the rest in ranges of 1 GiB or more, or without 'stop'");
    }
    return load(upload, parts, _ -> true);
  }

  /** The fetched runs that are saved, and whose drafts are all in reach. */
  List<Checkpoint> loadRuns(OpenUpload upload) {
    List<SavedFile> files =
        progress(upload).entrySet().stream()
            .filter(part -> part.getKey().startsWith(Conventions.SEGMENT_PREFIX))
            .map(part ->
                Envelope.unwrap(part.getValue().toByteArray(), Segment.parser()).getCheckpoint())
            .filter(file -> survives(upload, file))
            .toList();
    return services.peers().concurrency().map(files, WIDTH, file -> fetch(upload, file)).stream()
        .filter(run ->
            run.hasRun()
                && run.getSlicesList().stream()
                    .allMatch(it -> survives(upload, it.getDraft()) && isCurrent(it)))
        .toList();
  }

  private Map<String, ByteString> progress(OpenUpload upload) {
    return new TreeMap<>(services.peers().catalog().progress(upload.id()));
  }

  /**
   * The series to commit. A whole body that arrives late starts a series, and may break off, after
   * a client has been told that the one before is complete. So this passes over series that never
   * were complete. It gives the newest if there is no other.
   */
  SavedWork loadComplete(OpenUpload upload) {
    return load(
        upload, progress(upload), work -> work.chain().isComplete() || work.isPartlyOutOfReach());
  }

  private SavedWork load(
      OpenUpload upload, Map<String, ByteString> parts, Predicate<SavedWork> wanted) {
    Map<Integer, List<Segment>> newestFirst = new TreeMap<>(Comparator.reverseOrder());
    parts.forEach((name, record) -> {
      if (name.startsWith(Conventions.SEGMENT_PREFIX)) {
        Segment segment = Envelope.unwrap(record.toByteArray(), Segment.parser());
        newestFirst.computeIfAbsent(segment.getSeries(), _ -> new ArrayList<>()).add(segment);
      }
    });
    if (newestFirst.isEmpty()) {
      return SavedWork.of(upload, 0, parts.hashCode(), List.of(), false);
    }
    services.peers().view().refresh();
    List<SavedWork> passedOver = new ArrayList<>();
    for (List<Segment> series : newestFirst.values()) {
      SavedWork work = read(upload, series, parts.hashCode());
      if (wanted.test(work)) {
        return work;
      }
      passedOver.add(work);
    }
    return passedOver.getFirst();
  }

  private SavedWork read(OpenUpload upload, List<Segment> series, int activity) {
    AtomicBoolean outOfReach = new AtomicBoolean();
    Predicate<SavedFile> inReach =
        file -> {
          boolean survives = survives(upload, file);
          outOfReach.compareAndSet(false, !survives);
          return survives;
        };
    List<SavedWork.Request> requests =
        services
            .peers()
            .concurrency()
            .map(series, WIDTH, segment -> read(upload, segment, inReach))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    return SavedWork.of(
        upload, series.getFirst().getSeries(), activity, requests, outOfReach.get());
  }

  /** What has lost all three of its workers, or has an older format, counts as never sent. */
  private Optional<SavedWork.Request> read(
      OpenUpload upload, Segment segment, Predicate<SavedFile> inReach) {
    List<SavedSlice> slices = new ArrayList<>();
    for (SavedFile file = segment.getCheckpoint(); inReach.test(file); ) {
      Loaded loaded = load(upload, file);
      Checkpoint checkpoint = loaded.content;
      checkpoint.getSlicesList().stream()
          .filter(s -> inReach.test(s.getDraft()) && isCurrent(s))
          .forEach(slices::add);
      if (loaded.prolog != null) {
        var check =
            new UploadStatus.Check(segment.getStart(), segment.getEnd(), segment.getChecksum());
        return Optional.of(new SavedWork.Request(check, loaded.prolog, slices));
      }
      file = checkpoint.getPrevious();
    }
    return Optional.empty();
  }

  private static boolean isCurrent(SavedSlice slice) {
    try {
      var _ = SliceReport.fromBytes(slice.getReport().toByteArray());
      return true;
    } catch (SpinecutException e) {
      if (!e.code().equals("UNSUPPORTED_FORMAT_VERSION")) {
        throw e;
      }
      return false;
    }
  }

  private boolean survives(OpenUpload upload, SavedFile file) {
    return services.roster().holders(file, upload.drafts()).stream()
        .flatMap(disk -> services.peers().view().holder(disk).stream())
        .anyMatch(worker -> !MemberStates.isDead(worker));
  }

  /** Reads a prolog back, once {@code heap} has heard how much that takes. */
  Prolog prolog(OpenUpload upload, SavedProlog saved, LongConsumer heap) {
    ByteString bytes = load(upload, saved.checkpoint()).content.getProlog();
    heap.accept(Prolog.heapBytes(bytes.isEmpty() ? length(saved.checkpoint()) : bytes.size()));
    return Prolog.fromBytes(
        (bytes.isEmpty() ? fetch(upload, saved.checkpoint()).getProlog() : bytes).toByteArray());
  }

  private Loaded load(OpenUpload upload, SavedFile file) {
    String key = upload.id() + "/" + file.getFile() + file.getDisksList();
    Loaded loaded = cache.getIfPresent(key);
    if (loaded == null) {
      loaded =
          length(file) > SavedProlog.LARGE_BYTES ? loadLarge(upload, file) : parse(upload, file);
      cache.put(key, loaded);
    }
    return loaded;
  }

  /** Anybody may ask for a status, and nothing admits that, so these take turns. */
  private Loaded loadLarge(OpenUpload upload, SavedFile file) {
    services.peers().concurrency().pollUntil(largeReads::tryAcquire);
    try {
      return parse(upload, file);
    } finally {
      largeReads.release();
    }
  }

  private Loaded parse(OpenUpload upload, SavedFile file) {
    Checkpoint checkpoint = fetch(upload, file);
    ByteString prolog = checkpoint.getProlog();
    boolean large = prolog.size() > SavedProlog.LARGE_BYTES;
    return new Loaded(
        large ? checkpoint.toBuilder().clearProlog().build() : checkpoint,
        checkpoint.hasPrevious() ? null : SavedProlog.of(prolog, file));
  }

  private Checkpoint fetch(OpenUpload upload, SavedFile file) {
    Roster roster = services.roster();
    var sources = roster.sources(roster.holders(file, upload.drafts()), upload.drafts());
    return Envelope.unwrap(
        copies.read(FileName.parse(file.getFile()), sources), Checkpoint.parser());
  }

  private static long length(SavedFile file) {
    return FileName.parse(file.getFile()).length();
  }
}

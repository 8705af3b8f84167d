package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.FetchProgress;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.ListTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.Spread;
import io.spinecut.formats.input.Origins;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.tree.error.SpinecutException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's entry point for sources that workers fetch. It sees their list and the drafts'
 * reports, but none of their bytes. An upload's key is tied to the listed files and their tags.
 */
public final class Fetches {
  /** The part of an upload's progress that holds a {@link FetchProgress}. */
  private static final String PROGRESS_PART = "fetching";

  /** About how much text a byte of a compressed file or of Parquet makes. */
  private static final int PACKING = 6;

  private static final int LIST_TRIES = 4;

  /**
   * What some sources stood for at one time.
   *
   * @param hasRanges whether it is one uncompressed file that can be read from any byte
   */
  public record Listing(List<RemoteFile> files, boolean hasRanges) {
    public List<String> names() {
      return files.stream().map(file -> RemoteFiles.name(file.getUrl())).toList();
    }

    /** An estimate, or 0. */
    public long textBytes() {
      return files.stream().mapToLong(Fetches::textBytes).sum();
    }

    long bytes() {
      return files.stream().mapToLong(file -> Math.max(0, file.getBytes())).sum();
    }

    String digest(Reading reading) {
      MessageDigest digest = SourceDigest.sha256();
      digest.update((reading.format() + " " + reading.skipBadLines()).getBytes(UTF_8));
      for (RemoteFile file : files) {
        String line =
            "\n" + RemoteFiles.name(file.getUrl()) + "\n" + file.getBytes() + " " + file.getTag();
        digest.update(line.getBytes(UTF_8));
      }
      return HexFormat.of().formatHex(digest.digest());
    }
  }

  /** A version to make. */
  public record Order(
      Uploads.Request request, Listing listing, Reading reading, byte @Nullable [] dtd) {}

  private final Uploads uploads;
  private final Services services;
  private final Checkpoints checkpoints;
  private final FetchService network;
  private final AtomicInteger listings = new AtomicInteger();

  Fetches(Uploads uploads, Services services, Checkpoints checkpoints, FetchService network) {
    this.uploads = uploads;
    this.services = services;
    this.checkpoints = checkpoints;
    this.network = network;
  }

  private static long textBytes(RemoteFile file) {
    String name = RemoteFiles.name(file.getUrl()).toLowerCase(Locale.ROOT);
    boolean packed =
        name.endsWith(".parquet") || Compression.SUFFIXES.stream().anyMatch(name::endsWith);
    return Math.max(0, file.getBytes()) * (packed ? PACKING : 1);
  }

  static FetchProgress progress(Map<String, ByteString> parts) {
    ByteString part = parts.get(PROGRESS_PART);
    return part == null
        ? FetchProgress.getDefaultInstance()
        : Envelope.unwrap(part.toByteArray(), FetchProgress.parser());
  }

  /** A worker lists them, so only workers need the settings and a way to the store. */
  public Listing list(List<String> sources) {
    var request =
        FetchRequest.newBuilder().setList(ListTask.newBuilder().addAllSources(sources)).build();
    services.peers().view().refresh();
    if (services.peers().view().members().stream().anyMatch(Backlog::isOlder)) {
      throw SpinecutException.unavailable(
          "OLDER_NODES",
          "sources are fetched once every node runs this release; see 'spinecut status'");
    }
    for (int tries = 1; ; tries++) {
      List<Member> workers = new ArrayList<>(services.roster().workers());
      Spread.requireMachines(workers);
      // One that can't reach the server isn't asked again by the client's retry.
      Collections.rotate(workers, listings.getAndIncrement());
      Member worker = services.roster().idlest(workers);
      try {
        var all = FetchReply.newBuilder();
        network.fetch(worker.getAddress(), request, all::mergeFrom);
        return new Listing(all.getFilesList(), all.getHasRanges());
      } catch (SpinecutException e) {
        if (!e.retryable() || e.code().equals(RemoteFiles.UNAVAILABLE) || tries == LIST_TRIES) {
          throw e;
        }
        services.roster().suspects().add(worker);
      }
    }
  }

  /** Opens the upload with the order's key, or finds it again, so that a client can watch it. */
  public UploadStatus begin(Order order) {
    Upload record = open(order);
    if (!record.hasVersion() && record.getAttempt() == 1) {
      var nothingYet = FetchProgress.newBuilder().setTotalBytes(order.listing.bytes()).build();
      new OpenUpload(services.peers().catalog(), record).saveProgress(PROGRESS_PART, nothingYet);
    }
    return uploads.status(record.getUser(), record.getId());
  }

  private Upload open(Order order) {
    return uploads.openFetched(order.request, order.dtd, order.listing.digest(order.reading));
  }

  /** Fetches what isn't saved yet, and returns once the version is on three machines. */
  public Version fetch(Order order, BooleanSupplier abandoned) {
    Upload record = open(order);
    if (record.hasVersion()) {
      return uploads.status(record.getUser(), record.getId()).version().orElseThrow();
    }
    var upload = new OpenUpload(services.peers().catalog(), record);
    try {
      return store(order, upload, abandoned);
    } catch (SpinecutException e) {
      if (order.request.key().isEmpty()
          || Set.of("SOURCE_CHANGED", "NO_SUCH_SOURCE").contains(e.code())) {
        upload.abort();
      }
      return uploads.settle(upload, e).getVersion();
    }
  }

  private Version store(Order order, OpenUpload upload, BooleanSupplier abandoned) {
    var common =
        FetchRequest.newBuilder()
            .setFormat(order.reading.format().toString())
            .setSkipBadLines(order.reading.skipBadLines());
    if (order.dtd != null) {
      common.setDtd(ByteString.copyFrom(order.dtd));
    }
    var tasks = new FetchTasks(services, network, upload, common);
    var watch = new Watch(services.peers(), upload, tasks, order.listing.bytes(), abandoned);
    List<RemoteFile> files = order.listing.files;
    var runs = new FetchedRuns(services, upload, tasks, files, Fetches::textBytes);
    boolean isOwnText = files.size() == 1 && !order.reading.converts();
    try {
      SavedWork work =
          watch.during(() ->
              isOwnText && order.listing.hasRanges
                  ? new FetchedRanges(
                          services, checkpoints, upload, tasks, files.getFirst(), uploads::newPart)
                      .fetch()
                  : runs.fetch(checkpoints.loadRuns(upload)));
      return uploads.finish(upload, work, runs.skipped());
    } catch (SpinecutException e) {
      throw isOwnText ? Origins.named(order.listing.names().getFirst(), e) : runs.explain(e);
    }
  }

  /**
   * Records progress, which renews the lease, and stops the tasks if the upload closes or its
   * client leaves.
   */
  private record Watch(
      Peers peers,
      OpenUpload upload,
      FetchTasks tasks,
      long totalBytes,
      BooleanSupplier abandoned) {
    SavedWork during(Supplier<SavedWork> fetching) {
      Concurrency concurrency = peers.concurrency();
      Concurrency.Pending<SavedWork> work = concurrency.fork(fetching);
      do {
        long due = concurrency.nanoTime() + peers.settings().checkpointInterval().toNanos();
        concurrency.pollUntil(() -> work.isDone() || concurrency.nanoTime() - due > 0);
        if (abandoned.getAsBoolean()) {
          tasks.stop(
              new SpinecutException(
                  SpinecutException.Kind.CANCELLED, "CANCELLED", "the client has gone"));
        }
        report();
      } while (!work.isDone());
      report();
      return work.join();
    }

    private void report() {
      long fetched =
          Math.clamp(tasks.fetched().get(), 0, totalBytes > 0 ? totalBytes : Long.MAX_VALUE);
      try {
        upload.saveProgress(
            PROGRESS_PART,
            FetchProgress.newBuilder()
                .setFetchedBytes(fetched)
                .setTotalBytes(totalBytes)
                .setBeat(peers.concurrency().nanoTime())
                .build());
      } catch (SpinecutException e) {
        if (!e.retryable()) {
          tasks.stop(e);
        }
      }
    }
  }
}

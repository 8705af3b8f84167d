package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.input.TableOptions;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Group commit for small appends at a document's root. Those that wait while one version is made
 * become the next: their texts are joined as several sources are, stored under an upload of the
 * batch's own, and committed in one entry of the catalog, which ends all of their uploads.
 */
final class AppendBatches {
  /** The longest source that waits in memory. */
  static final int MOST_APPEND_BYTES = 1 << 20;

  private static final int MOST_BATCH_BYTES = 8 << 20;

  /** With the next, this bounds the catalog's entry, which describes each source. */
  private static final int MOST_APPENDS = 1_000;

  private static final int MOST_COLUMNS = 20_000;
  private static final int LOOK_UPS_AT_ONCE = 32;

  /** The wait for a batch's writers to return is at most this, and half of the batch's time. */
  private static final Duration LONGEST_LINGER = Duration.ofMillis(150);

  /** Appends that pass the same checks against a base, and so can pass them as one. */
  private record Kind(
      String document, Format format, boolean dropsRootAttributes, SkippedLines table) {}

  private record Waiter(WaitingAppend append, CompletableFuture<Version> outcome) {
    String id() {
      return append.upload().getId();
    }
  }

  private final Uploads uploads;
  private final Peers peers;
  private final Room room;

  /** A kind has an entry for as long as a thread commits its batches. */
  private final Map<Kind, List<Waiter>> queues = new HashMap<>();

  AppendBatches(Uploads uploads, Peers peers, Room room) {
    this.uploads = uploads;
    this.peers = peers;
    this.room = room;
  }

  /**
   * A query for the target, or a condition, is about the version just before the append's own. And
   * a catalog before format 7 commits one upload at a time.
   */
  boolean mayTake(OpenUpload upload) {
    return upload.under().equals(Optional.of(""))
        && upload.ifMatch().isEmpty()
        && peers.view().hasProjections();
  }

  /**
   * A version reports its own skipped lines. Joining would unpack a text once more, and pass over
   * an empty one, which alone is refused.
   */
  static boolean mayTake(ByteString text, SkippedLines table) {
    int signature = Math.min(text.size(), Compression.SIGNATURE_BYTES);
    return table.count() == 0
        && !Compression.isCompressed(text.substring(0, signature).toByteArray())
        && !text.isEmpty();
  }

  /** For the text of an append while it waits. */
  Room.Share memory() {
    return room.share();
  }

  /** {@link #commit} for another coordinator. */
  Version receive(WaitingAppend append) {
    try (Room.Share memory = memory()) {
      if (!memory.tryResize(append.text().size())) {
        throw new SpinecutException(
            SpinecutException.Kind.OVERLOADED,
            "TOO_MANY_TRANSFERS",
            "this coordinator has no memory for another append");
      }
      return commit(append);
    }
  }

  /** Waits for the append's version. If its upload has ended, that is {@code UPLOAD_CLOSED}. */
  Version commit(WaitingAppend append) {
    var upload = new OpenUpload(peers.catalog(), append.upload());
    var kind =
        new Kind(upload.document(), upload.format(), upload.dropsRootAttributes(), append.table());
    var waiter = new Waiter(append, new CompletableFuture<>());
    if (enqueue(kind, waiter)) {
      var _ = peers.concurrency().fork(() -> drain(kind));
    }
    Runnable heartbeat = upload.heartbeat(peers);
    peers.concurrency().pollUntil(() -> hasEnded(waiter, heartbeat));
    if (waiter.outcome.isCompletedExceptionally()) {
      throw (RuntimeException) waiter.outcome.exceptionNow();
    }
    return waiter.outcome.resultNow();
  }

  private static boolean hasEnded(Waiter waiter, Runnable heartbeat) {
    try {
      heartbeat.run();
    } catch (SpinecutException closed) {
      // Perhaps by its own batch, which tells.
    }
    return waiter.outcome.isDone();
  }

  /** Returns whether no thread commits this kind's batches yet. */
  private synchronized boolean enqueue(Kind kind, Waiter waiter) {
    boolean isFirst = !queues.containsKey(kind);
    queues.computeIfAbsent(kind, _ -> new ArrayList<>()).add(waiter);
    return isFirst;
  }

  /** The oldest that fit, with one request of each upload. None ends the queue. */
  private synchronized List<Waiter> nextBatch(Kind kind) {
    List<Waiter> batch = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    int most = Math.clamp(MOST_COLUMNS / (1 + kind.table.types().size()), 1, MOST_APPENDS);
    long bytes = 0;
    Iterator<Waiter> waiting = queues.getOrDefault(kind, List.of()).iterator();
    while (waiting.hasNext() && batch.size() < most && bytes < MOST_BATCH_BYTES) {
      Waiter next = waiting.next();
      if (ids.add(next.id())) {
        waiting.remove();
        batch.add(next);
        bytes += next.append.text().size();
      }
    }
    if (batch.isEmpty()) {
      queues.remove(kind);
    }
    return batch;
  }

  private boolean drain(Kind kind) {
    for (List<Waiter> batch = nextBatch(kind); !batch.isEmpty(); batch = nextBatch(kind)) {
      long startNanos = peers.concurrency().nanoTime();
      try {
        commitOrSplit(kind, batch);
        if (batch.size() + waiting(kind) > 1) {
          linger(kind, batch.size(), peers.concurrency().nanoTime() - startNanos);
        }
      } catch (RuntimeException e) {
        fail(batch, e);
      } catch (OutOfMemoryError e) {
        fail(batch, Heap.full());
      }
    }
    return true;
  }

  /**
   * A writer that has just been answered as a rule sends its next append at once. If the next batch
   * left without it, each append would wait for two.
   */
  private void linger(Kind kind, int answered, long batchNanos) {
    Concurrency clock = peers.concurrency();
    long end = clock.nanoTime() + Math.min(LONGEST_LINGER.toNanos(), batchNanos / 2);
    int expected = waiting(kind) + answered;
    clock.pollUntil(() -> waiting(kind) >= expected || clock.nanoTime() - end >= 0);
  }

  private synchronized int waiting(Kind kind) {
    return queues.getOrDefault(kind, List.of()).size();
  }

  private static void fail(List<Waiter> batch, RuntimeException failure) {
    batch.forEach(waiter -> waiter.outcome.completeExceptionally(failure));
  }

  /** An append is refused only when it has been tried alone, so the error is its own. */
  private void commitOrSplit(Kind kind, List<Waiter> batch) {
    try {
      if (batch.size() == 1) {
        WaitingAppend only = batch.getFirst().append;
        batch.getFirst().outcome.complete(uploads.store(only, _ -> List.of()));
      } else if (!batch.isEmpty()) {
        commitTogether(kind, batch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (SpinecutException e) {
      if (e.retryable() || batch.size() == 1) {
        fail(batch, e);
        return;
      }
      List<Waiter> open = e.code().equals("UPLOAD_CLOSED") ? withoutClosed(batch) : batch;
      if (open.size() < batch.size()) {
        commitOrSplit(kind, open);
      } else {
        commitOrSplit(kind, batch.subList(0, batch.size() / 2));
        commitOrSplit(kind, batch.subList(batch.size() / 2, batch.size()));
      }
    }
  }

  /** Another request has committed those, or a user has given them up. */
  private List<Waiter> withoutClosed(List<Waiter> batch) {
    List<Optional<Upload>> records =
        peers.concurrency().map(batch, LOOK_UPS_AT_ONCE, it -> peers.catalog().upload(it.id()));
    for (int at = 0; at < batch.size(); at++) {
      if (records.get(at).filter(it -> it.getState() == Upload.State.OPEN).isEmpty()) {
        batch.get(at).outcome.completeExceptionally(Uploads.closed());
      }
    }
    return batch.stream().filter(waiter -> !waiter.outcome.isDone()).toList();
  }

  private void commitTogether(Kind kind, List<Waiter> batch) throws IOException {
    ByteString text = join(kind, batch);
    String user = batch.getFirst().append.upload().getUser();
    Upload own =
        uploads.openBatch(
            new Uploads.Request(
                    user,
                    kind.document,
                    "",
                    OptionalLong.empty(),
                    kind.format,
                    text.size(),
                    Optional.of(""))
                .droppingRootAttributes(kind.dropsRootAttributes));
    Function<VersionInfo, List<Command.Joined>> joined =
        whole ->
            batch.stream()
                .map(it ->
                    Command.Joined.newBuilder()
                        .setUploadId(it.id())
                        .setTokenId(it.append.tokenId())
                        .setInfo(describe(it.append, whole))
                        .build())
                .toList();
    Version version;
    try {
      version = uploads.store(new WaitingAppend(own, text, kind.table, ""), joined);
    } catch (IOException | RuntimeException e) {
      new OpenUpload(peers.catalog(), own).abort();
      throw e;
    }
    VersionInfo whole = VersionInfo.of(version);
    for (Waiter waiter : batch) {
      waiter.outcome.complete(
          version.toBuilder()
              .setUser(waiter.append.upload().getUser())
              .setInfo(describe(waiter.append, whole))
              .build());
    }
  }

  private static ByteString join(Kind kind, List<Waiter> batch) throws IOException {
    Inputs sources =
        Inputs.of(
            batch.stream()
                .map(it -> new Inputs.Input("", it.append.text().newInput()))
                .toArray(Inputs.Input[]::new));
    var format = InputFormat.parse(kind.format.toString());
    var reading = new Reading(format, false, TableOptions.NONE, kind.dropsRootAttributes);
    try (var text = new ConvertedText(sources, reading, null)) {
      return ByteString.readFrom(text);
    }
  }

  /** The version as one append's upload keeps it: with the sums by which a repeat is known. */
  private static ByteString describe(WaitingAppend append, VersionInfo whole) {
    byte[] text = append.text().toByteArray();
    var digest = new SourceDigest(0);
    digest.update(text, 0, text.length);
    return new VersionInfo(
            whole.manifestFile(),
            whole.format(),
            whole.nodes(),
            whole.depth(),
            whole.chunks(),
            whole.sourceBytes(),
            whole.storedBytes(),
            whole.sourceBytes() - text.length,
            OptionalInt.of(Envelope.checksum(text)),
            digest.value(),
            append.table(),
            Optional.empty())
        .toBytes();
  }
}

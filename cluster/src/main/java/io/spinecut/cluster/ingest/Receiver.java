package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Turns one request's bytes into saved drafts. It reads and cuts on the calling thread, while many
 * slices are with the workers; they count as saved in source order.
 */
final class Receiver {
  /** Slices in flight for each worker core: one arriving, one being tokenized, one being copied. */
  private static final int SLICES_PER_CORE = 3;

  /** A slice takes a worker about half this many times as long as it takes to read and cut. */
  private static final int MOST_IN_FLIGHT = 24;

  /** Finished slices cost no memory, so this many may wait for a slow one before them. */
  private static final int MAX_WAITING = 4_096;

  /** Up to here, to tokenize costs less than to copy. */
  private static final int MOST_TOKENIZED_ON_EACH = 128 << 10;

  private record Job(Pending<SavedSlice> slice, UploadStatus.Check readSoFar) {}

  private final Services services;
  private final OpenUpload upload;
  private final SliceSizes sizes;
  private final Dealer dealer;
  private final int maxInFlight;
  private final boolean tokenizesOnEach;
  private final Queue<Job> jobs = new ArrayDeque<>();
  private final Queue<Pending<SavedSlice>> inFlight = new ArrayDeque<>();
  private final List<SavedSlice> saved = new ArrayList<>();
  private boolean malformed;

  Receiver(Services services, OpenUpload upload) {
    this(services, upload, services.roster().workers(), false);
  }

  /**
   * For a small source that others wait behind. It goes round slow workers, and has all three
   * holders tokenize a slice, which spares the round in which two would copy its draft.
   */
  static Receiver inHaste(Services services, OpenUpload upload) {
    return new Receiver(services, upload, services.roster().quickWorkers(), true);
  }

  private Receiver(
      Services services, OpenUpload upload, List<Member> workers, boolean tokenizesOnEach) {
    this.tokenizesOnEach = tokenizesOnEach;
    this.services = services;
    this.upload = upload;
    this.dealer = new Dealer(upload.id(), workers);
    this.sizes =
        SliceSizes.of(upload.sizeHint(), workers, services.peers().settings().maxSliceBytes());
    this.maxInFlight = Math.min(MOST_IN_FLIGHT, SLICES_PER_CORE * Roster.cores(workers));
  }

  SliceSizes sizes() {
    return sizes;
  }

  /** The slices saved so far, in order. */
  List<SavedSlice> saved() {
    return saved;
  }

  /**
   * Saves slices up to where the splitter stops, the source's end or its first error. Whatever has
   * been read in whole slices is saved even if the input then breaks off.
   */
  void receive(Splitter splitter, RangeInput input, Checkpointer checkpointer) throws IOException {
    try {
      try {
        send(splitter, input, checkpointer);
      } catch (IOException e) {
        collect(0, checkpointer);
        if (!malformed && !(e instanceof RangeInput.Exhausted)) {
          throw e;
        }
      } catch (SpinecutException e) {
        if (e.kind() != SpinecutException.Kind.INVALID) {
          throw e;
        }
        // The source can't be read any further, but a slice in flight may hold an earlier error.
        collect(0, checkpointer);
        if (!malformed) {
          throw e;
        }
      }
      collect(0, checkpointer);
    } finally {
      // Those after a failure are of no use. They give their memory back when they end.
      jobs.clear();
    }
  }

  private void send(Splitter splitter, RangeInput input, Checkpointer checkpointer)
      throws IOException {
    ByteString prolog = ByteString.copyFrom(splitter.prolog().toBytes());
    long offset = splitter.boundary().offset();
    for (long number = offset / sizes.at(offset); !malformed; number++) {
      SourceSlice slice = splitter.next(sizes.at(offset));
      if (slice == null) {
        return;
      }
      offset = splitter.boundary().offset();
      SavedSlice sums =
          SavedSlice.newBuilder()
              .setChecksum(splitter.checksum(slice))
              .setDigest(ByteString.copyFrom(splitter.transcodedDigest()))
              .build();
      Pending<SavedSlice> pending = start(slice, sums, prolog, dealer.turn(number));
      jobs.add(new Job(pending, input.check()));
      inFlight.add(pending);
      collect(MAX_WAITING, checkpointer);
      services.peers().concurrency().pollUntil(this::hasRoom);
    }
  }

  private boolean hasRoom() {
    inFlight.removeIf(Pending::isDone);
    return inFlight.size() < maxInFlight;
  }

  private Pending<SavedSlice> start(
      SourceSlice slice, SavedSlice sums, ByteString prolog, int turn) {
    List<Long> group = Roster.disks(dealer.group(turn));
    TokenizeRequest request =
        TokenizeRequest.newBuilder()
            .setProlog(prolog)
            .setContext(ByteString.copyFrom(slice.context()))
            .setPayloadBytes(slice.payload().remaining())
            .build();
    SliceMemory.Payload payload = services.memory().copy(slice.payload());
    Concurrency concurrency = services.peers().concurrency();
    return concurrency.fork(() -> {
      try (var _ = payload.held()) {
        return save(request, payload, group, turn).mergeFrom(sums).build();
      }
    });
  }

  private SavedSlice.Builder save(
      TokenizeRequest request, SliceMemory.Payload payload, List<Long> group, int turn) {
    NewFiles.Maker tokenizer =
        (worker, target) ->
            services
                .network()
                .ingest(worker.getAddress())
                .tokenize(request.toBuilder().setTarget(target).build(), payload.pages());
    NewFiles.Stored draft =
        tokenizesOnEach && request.getPayloadBytes() <= MOST_TOKENIZED_ON_EACH
            ? services.newFiles().makeOnEach(group, upload.drafts(), tokenizer)
            : services.newFiles().store(group, upload.drafts(), tokenizer);
    return SavedSlice.newBuilder()
        .setDraft(
            SavedFile.newBuilder().setFile(draft.product().getFile()).addAllDisks(draft.disks()))
        .setReport(draft.product().getReport())
        .setDigest(draft.product().getDigest())
        .setTurn(turn);
  }

  /** Takes the slices that are done, and waits until at most {@code left} remain. */
  private void collect(int left, Checkpointer checkpointer) {
    while (!malformed && !jobs.isEmpty() && (jobs.size() > left || jobs.element().slice.isDone())) {
      Job job = jobs.remove();
      SavedSlice slice = job.slice.join();
      saved.add(slice);
      malformed = SliceReport.fromBytes(slice.getReport().toByteArray()).error() != null;
      checkpointer.add(slice, job.readSoFar);
    }
  }
}

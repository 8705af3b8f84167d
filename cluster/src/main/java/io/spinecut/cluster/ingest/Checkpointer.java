package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.Checkpoint;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.ingest.proto.Segment;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.formats.Prolog;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records what one request has saved, every few seconds and beside the request's own work. The list
 * of slices goes to workers, as a chain of checkpoint files; the catalog gets only the name of the
 * newest. So consensus sees one small write for each interval, however large the document.
 */
final class Checkpointer {
  private static final int WRITES_PER_INTERVAL = 64;

  private final Services services;
  private final OpenUpload upload;
  private final String part;
  private final int series;
  private final Prolog prolog;
  private final Concurrency concurrency;
  private final List<SavedSlice> unrecorded = new ArrayList<>();
  private UploadStatus.Check readSoFar = new UploadStatus.Check(0, 0, 0);
  private @Nullable SavedFile newest;
  private @Nullable Pending<SavedFile> writing;
  private int intervals = 1;
  private int writingSlices;
  private long startedNanos;
  private volatile boolean startsSeries;

  /**
   * The part's name is this request's alone, so a request that lingers overwrites nobody's work.
   */
  Checkpointer(Services services, OpenUpload upload, String part, int series, Prolog prolog) {
    this.services = services;
    this.upload = upload;
    this.part = part;
    this.series = series;
    this.prolog = prolog;
    this.concurrency = services.peers().concurrency();
    this.startedNanos = concurrency.nanoTime();
  }

  /**
   * Makes this the first request of its series, whose number is that of its attempt. A new series
   * voids all that is saved, so it is never started once a later attempt may rely on that.
   */
  Checkpointer startingSeries() {
    startsSeries = true;
    return this;
  }

  /** Records less often, for one of so many at once that the catalog would feel it. */
  Checkpointer oneOf(int requests) {
    intervals = Math.ceilDiv(requests, WRITES_PER_INTERVAL);
    return this;
  }

  /** Throws if the upload turns out to be closed. */
  void add(SavedSlice slice, UploadStatus.Check check) {
    unrecorded.add(slice);
    readSoFar = check;
    long interval = intervals * services.peers().settings().checkpointInterval().toNanos();
    if (concurrency.nanoTime() - startedNanos >= interval
        && (writing == null || writing.isDone())) {
      settle();
      begin();
    }
  }

  /** Returns once every slice so far is recorded. */
  void flush() {
    settle();
    if (!unrecorded.isEmpty()) {
      begin().join();
      settle();
    }
  }

  /** After a retryable failure the slices stay unrecorded, and go into the next checkpoint. */
  private void settle() {
    Pending<SavedFile> pending = writing;
    writing = null;
    try {
      if (pending != null) {
        newest = pending.join();
        unrecorded.subList(0, writingSlices).clear();
      }
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        throw e;
      }
    }
  }

  private Pending<SavedFile> begin() {
    Checkpoint.Builder builder = Checkpoint.newBuilder().addAllSlices(unrecorded);
    Checkpoint checkpoint =
        newest == null
            ? builder.setProlog(ByteString.copyFrom(prolog.toBytes())).build()
            : builder.setPrevious(newest).build();
    UploadStatus.Check check = readSoFar;
    startedNanos = concurrency.nanoTime();
    writingSlices = unrecorded.size();
    writing = concurrency.fork(() -> write(checkpoint, check));
    return writing;
  }

  private SavedFile write(Checkpoint checkpoint, UploadStatus.Check check) {
    Segment segment = store(services, upload, checkpoint, check).setSeries(series).build();
    if (startsSeries) {
      startsSeries = !upload.saveUnlessResumed(part, segment);
    } else {
      upload.saveProgress(part, segment);
    }
    return segment.getCheckpoint();
  }

  /** Puts a checkpoint on three machines, and returns its record for the catalog. */
  static Segment.Builder store(
      Services services, OpenUpload upload, Checkpoint checkpoint, UploadStatus.Check check) {
    byte[] content = Envelope.wrap(checkpoint);
    FileName file = FileName.of(FileName.Kind.CHECKPOINT, check.end(), content);
    List<Long> beside = checkpoint.getSlicesList().getLast().getDraft().getDisksList();
    List<Long> disks = services.newFiles().store(beside, upload.drafts(), file, content).disks();
    SavedFile saved = SavedFile.newBuilder().setFile(file.toString()).addAllDisks(disks).build();
    return Segment.newBuilder()
        .setCheckpoint(saved)
        .setStart(check.start())
        .setEnd(check.end())
        .setChecksum(check.checksum());
  }
}

package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RangeTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.ingest.proto.RunReport;
import io.spinecut.cluster.ingest.proto.RunTask;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.input.ColumnSurvey;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TextRun;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.memory.MemoryUse;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** A worker's side of {@link FetchService}. */
public final class FetchWorker {
  private static final int FILES_PER_REPLY = 1_000;
  private static final long SHARED_BYTES = MemoryUse.FETCHED_SOURCES.limit();

  private final RemoteFiles files;
  private final IngestWorker drafter;
  private final IngestWorker.Compute readers;
  private final DecoderMemory decoders = DecoderMemory.forThisProcess();
  private final MarkupMemory markup = new MarkupMemory(MemoryUse.FETCHED_SOURCES.room());
  private final Semaphore tables = new Semaphore((int) (SHARED_BYTES >> 20));

  /**
   * Each of the {@code readers}' threads fetches, unpacks and cuts for one task, and holds a slice.
   */
  public FetchWorker(RemoteFiles files, IngestWorker drafter, IngestWorker.Compute readers) {
    this.files = files;
    this.drafter = drafter;
    this.readers = readers;
  }

  /** Returns the last reply. {@code fetched} hears of each read, and throws to stop the task. */
  FetchReply run(FetchRequest request, LongConsumer fetched, Consumer<FetchReply> replies) {
    var last = FetchReply.newBuilder();
    var task = new Task(request, fetched, replies);
    if (request.hasList()) {
      return last.setHasRanges(Uncheck.get(task::list)).build();
    }
    // Parquet would ask for its memory only after a download, so it waits for that beforehand.
    int mebibytes = (int) (Math.min(task.reading().heapBytes(), SHARED_BYTES) >> 20);
    tables.acquireUninterruptibly(mebibytes);
    try {
      readers.run(() -> {
        Uncheck.run(() -> task.draft(last));
        return new byte[0];
      });
    } finally {
      tables.release(mebibytes);
    }
    return last.build();
  }

  private final class Task {
    private final FetchRequest request;
    private final LongConsumer fetched;
    private final Consumer<FetchReply> replies;

    Task(FetchRequest request, LongConsumer fetched, Consumer<FetchReply> replies) {
      this.request = request;
      this.fetched = fetched;
      this.replies = replies;
    }

    boolean list() throws IOException {
      List<RemoteFile> found = files.list(request.getList(), fetched);
      found.stream()
          .gather(Gatherers.windowFixed(FILES_PER_REPLY))
          .forEach(some -> replies.accept(FetchReply.newBuilder().addAllFiles(some).build()));
      if (found.size() > 1) {
        return false;
      }
      try (InputStream head = files.open(found.getFirst(), 0, _ -> {})) {
        return !Compression.isCompressed(head.readNBytes(Compression.SIGNATURE_BYTES))
            && files.hasRanges(found.getFirst());
      }
    }

    void draft(FetchReply.Builder last) throws IOException {
      try (var heap = markup.share()) {
        if (request.getRun().getOnlySurvey()) {
          last.setSurvey(ByteString.copyFrom(survey(heap).toBytes()));
        } else if (request.hasRun()) {
          last.setRun(draftRun(heap));
        } else {
          draftRange(heap);
        }
      }
    }

    private void draftRange(MarkupMemory.Share heap) throws IOException {
      RangeTask range = request.getRange();
      try (InputStream input = files.open(range.getFile(), range.getStart(), fetched)) {
        Splitter splitter = split(range, input, heap);
        if (splitter != null) {
          splitter.stopNear(range.getStopNear());
          splitter.stopAt(range.getStopAt());
          replies.accept(
              FetchReply.newBuilder()
                  .setProlog(ByteString.copyFrom(splitter.prolog().toBytes()))
                  .build());
          draft(splitter, heap);
        }
      }
    }

    private @Nullable Splitter split(RangeTask range, InputStream input, MarkupMemory.Share heap)
        throws IOException {
      int most = request.getMostSliceBytes();
      if (range.getStart() == 0) {
        return Splitter.open(input, reading().stored(), dtd(), most, heap::grow);
      }
      heap.grow(Prolog.heapBytes(range.getProlog().size()));
      Prolog prolog = Prolog.fromBytes(range.getProlog().toByteArray());
      return range.getBoundary().isEmpty()
          ? Splitter.guess(input, prolog, range.getStart(), range.getStopNear(), most)
          : Splitter.resume(
              input, prolog, Wire.decode(range.getBoundary().toByteArray(), Boundary::read), most);
    }

    private ColumnSurvey survey(MarkupMemory.Share heap) throws IOException {
      var rest = sources(request.getRun().getOwnList(), false).iterator();
      try (var budget = decoders.share()) {
        return ColumnSurvey.of(
            () -> rest.hasNext() ? rest.next().get() : null, reading(), budget, heap::grow);
      }
    }

    private RunReport draftRun(MarkupMemory.Share heap) throws IOException {
      RunTask run = request.getRun();
      var place =
          new TextRun.Place(
              sources(run.getBeforeList(), false),
              sources(run.getOwnList(), true),
              sources(run.getAfterList(), false),
              run.getStart(),
              run.getEnding().toByteArray());
      try (var budget = decoders.share();
          var text = new TextRun(place, reading(), dtd(), budget, heap::grow)) {
        Splitter splitter = text.split(request.getMostSliceBytes());
        if (splitter != null) {
          draft(splitter, heap);
        }
        return RunReport.newBuilder()
            .setStart(run.getStart())
            .setReadingDigest(FetchedRuns.digest(request.getReading()))
            .setFiles(run.getOwnCount())
            .setOutcome(ByteString.copyFrom(text.outcome().toBytes()))
            .build();
      }
    }

    /** The bytes of a neighbour or a survey don't count as progress. */
    private List<Supplier<Inputs.Input>> sources(List<RemoteFile> listed, boolean own) {
      LongConsumer counted = bytes -> fetched.accept(own ? bytes : 0);
      return listed.stream()
          .<Supplier<Inputs.Input>>map(file ->
              () -> new Inputs.Input(RemoteFiles.name(file.getUrl()), files.open(file, 0, counted)))
          .toList();
    }

    private void draft(Splitter splitter, MarkupMemory.Share heap) throws IOException {
      splitter.askBeforeGrowing(heap.besides());
      for (SourceSlice slice; (slice = splitter.next(request.getSliceBytes())) != null; ) {
        Product draft = drafter.draft(request.getTarget(), splitter.prolog(), slice);
        var saved =
            SavedSlice.newBuilder()
                .setDraft(SavedFile.newBuilder().setFile(draft.getFile()))
                .setReport(draft.getReport())
                .setChecksum(splitter.checksum(slice));
        replies.accept(FetchReply.newBuilder().setSlice(saved).build());
        if (SliceReport.fromBytes(draft.getReport().toByteArray()).error() != null) {
          return;
        }
      }
    }

    private Reading reading() {
      if (!request.getReading().isEmpty()) {
        return Reading.fromBytes(request.getReading().toByteArray());
      }
      var plain = new Reading(InputFormat.parse(request.getFormat()), request.getSkipBadLines());
      if (plain.needsSurvey()) {
        throw FetchTasks.olderNode();
      }
      return plain;
    }

    private byte @Nullable [] dtd() {
      return request.hasDtd() ? request.getDtd().toByteArray() : null;
    }
  }
}

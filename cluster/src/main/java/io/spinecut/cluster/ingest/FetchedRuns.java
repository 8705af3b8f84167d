package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.proto.Checkpoint;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.ingest.proto.RunTask;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.formats.Format;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.input.TextRun;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.formats.source.SourceError;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Shares files among workers in {@linkplain TextRun runs}. A run is saved once it is whole. Runs
 * that turn out not to meet are fetched again as one, so the result is always that of one reader.
 */
final class FetchedRuns {
  /** Each has a record in the catalog, and 4 TiB of offsets to itself. */
  private static final int MOST_RUNS = 8_000;

  private static final int OFFSET_BITS = 42;
  private static final int NEIGHBOURS = 4;

  /** Some of the files, by their places in the list. */
  private record Span(long start, int from, int to, ByteString ending) {}

  private record Run(List<SavedSlice> slices, TextRun.Outcome outcome) {
    static Run of(Checkpoint saved) {
      return new Run(
          saved.getSlicesList(),
          TextRun.Outcome.fromBytes(saved.getRun().getOutcome().toByteArray()));
    }

    SliceReport first() {
      return SavedWork.report(slices.getFirst());
    }

    SliceReport last() {
      return SavedWork.report(slices.getLast());
    }

    boolean isMalformed() {
      return !slices.isEmpty() && last().error() != null;
    }

    boolean standsAlone() {
      return !slices.isEmpty() && !outcome.hasOnlyBadLines();
    }
  }

  private final Services services;
  private final OpenUpload upload;
  private final FetchTasks tasks;
  private final List<RemoteFile> files;
  private final Map<Span, Run> done = new ConcurrentHashMap<>();
  private final Map<Span, SpinecutException> refused = new ConcurrentHashMap<>();
  private final AtomicInteger firstFault = new AtomicInteger();
  private List<Span> spans = new ArrayList<>();
  private Reading reading;

  /**
   * {@code textBytes} estimates a file's text. The spans don't depend on the workers, so a resume
   * finds them again.
   */
  FetchedRuns(
      Services services,
      OpenUpload upload,
      FetchTasks tasks,
      Reading reading,
      List<RemoteFile> files,
      ToLongFunction<RemoteFile> textBytes) {
    this.services = services;
    this.upload = upload;
    this.tasks = tasks;
    this.reading = reading;
    this.files = files;
    long least =
        Math.max(
            services.peers().settings().maxSliceBytes() / 4,
            files.stream().mapToLong(textBytes).sum() / MOST_RUNS);
    long bytes = 0;
    for (int from = 0, to = 1; to <= files.size(); to++) {
      bytes += textBytes.applyAsLong(files.get(to - 1));
      if (bytes >= least || to == files.size()) {
        spans.add(new Span((long) spans.size() << OFFSET_BITS, from, to, ByteString.EMPTY));
        from = to;
        bytes = 0;
      }
    }
  }

  /**
   * Returns once the text is saved up to its end or its first error.
   *
   * @param withStoredTypes adds those of the table that is appended to
   */
  SavedWork fetch(List<Checkpoint> saved, UnaryOperator<Reading> withStoredTypes) {
    if (reading.needsSurvey()) {
      reading =
          new FetchedColumns(services, upload, tasks)
              .survey(
                  spans.stream().map(it -> files.subList(it.from, it.to)).toList(),
                  () -> withStoredTypes.apply(reading));
    }
    for (Checkpoint checkpoint : saved.stream().filter(this::wasReadAlike).toList()) {
      Span first = spans.get((int) (checkpoint.getRun().getStart() >> OFFSET_BITS));
      int to = first.from + checkpoint.getRun().getFiles();
      done.put(
          new Span(first.start, first.from, to, checkpoint.getRun().getEnding()),
          Run.of(checkpoint));
    }
    if (upload.format() == Format.XML && files.stream().anyMatch(RemoteFile::getWeak)) {
      // A run takes a DTD and some text from its neighbours, whose own runs may get other bytes.
      spans = List.of(new Span(0, 0, files.size(), ByteString.EMPTY));
    }
    for (List<Span> tried = List.of(); !tried.equals(spans); spans = mended(tried)) {
      tried = spans;
      firstFault.set(files.size());
      tasks
          .fetched()
          .set(
              tried.stream()
                  .filter(done::containsKey)
                  .flatMap(it -> files.subList(it.from, it.to).stream())
                  .mapToLong(RemoteFile::getBytes)
                  .sum());
      var _ = services.peers().concurrency().map(tried, tasks.width(), this::settle);
    }
    List<List<SavedSlice>> runs = new ArrayList<>();
    for (Span span : spans) {
      if (refused.get(span) instanceof SpinecutException refusal) {
        throw refusal;
      }
      runs.add(run(span).slices);
      if (run(span).isMalformed()) {
        break;
      }
    }
    return SavedWork.ofRuns(upload, runs);
  }

  static ByteString digest(ByteString reading) {
    return ByteString.copyFrom(SourceDigest.sha256().digest(reading.toByteArray()));
  }

  /** JSON is read as it was before 0.6.0, and a table's types may change between two requests. */
  private boolean wasReadAlike(Checkpoint run) {
    return (reading.format() != InputFormat.XML && !reading.format().isTable())
        || run.getRun().getReadingDigest().equals(digest(ByteString.copyFrom(reading.toBytes())));
  }

  private Run run(Span span) {
    return Objects.requireNonNull(done.get(span));
  }

  /** Joins the spans that don't meet, up to the first fault, after which nothing matters. */
  private List<Span> mended(List<Span> tried) {
    List<Span> next = new ArrayList<>(List.of(tried.getFirst()));
    for (int i = 1; i < tried.size(); i++) {
      Span span = tried.get(i);
      if (span.from <= firstFault.get()
          && !refused.containsKey(span)
          && !meet(run(tried.get(i - 1)), run(span), span)) {
        Span before = next.removeLast();
        span = new Span(before.start, before.from, span.to, ByteString.EMPTY);
      }
      next.add(span);
    }
    if (next.size() > 1 && next.equals(tried) && firstFault.get() == files.size()) {
      Span last = next.removeLast();
      ByteString ending = ByteString.copyFrom(run(tried.getFirst()).outcome.ending());
      next.add(new Span(last.start, last.from, last.to, ending));
    }
    return next;
  }

  private static boolean meet(Run before, Run after, Span span) {
    return before.standsAlone()
        && after.standsAlone()
        && before.outcome.meets(before.last(), after.first(), span.start);
  }

  /**
   * Fetches a span unless that is done, or an earlier one has a fault. Returns whether it is sound.
   */
  private boolean settle(Span span) {
    for (int tries = 1; span.from <= firstFault.get(); ) {
      if (refused.containsKey(span) || (done.containsKey(span) && run(span).isMalformed())) {
        firstFault.accumulateAndGet(span.from, Math::min);
        return false;
      }
      if (done.containsKey(span)) {
        return true;
      }
      try {
        done.put(span, fetch(span));
      } catch (CancellationException e) {
        return false;
      } catch (SpinecutException e) {
        // The runs before it go on, since a resume would have to read them again.
        if (e.kind() == SpinecutException.Kind.INVALID || e.code().equals(Fetches.REFUSED)) {
          refused.put(span, e);
        } else if (!e.retryable()) {
          tasks.stop(e);
          throw e;
        } else if (!FetchTasks.lacksMemory(e) && tries++ == FetchTasks.TRIES) {
          throw e;
        }
      }
    }
    return false;
  }

  private Run fetch(Span span) {
    var task =
        RunTask.newBuilder()
            .addAllBefore(files.subList(0, Math.min(1, span.from)))
            .addAllBefore(
                files.subList(Math.min(span.from, Math.max(1, span.from - NEIGHBOURS)), span.from))
            .addAllOwn(files.subList(span.from, span.to))
            .addAllAfter(files.subList(span.to, Math.min(files.size(), span.to + NEIGHBOURS)))
            .setStart(span.start)
            .setEnding(span.ending);
    var checkpoint = Checkpoint.newBuilder();
    tasks.run(
        FetchRequest.newBuilder().setRun(task).setReading(ByteString.copyFrom(reading.toBytes())),
        reply -> {
          if (span.from > firstFault.get()) {
            throw new CancellationException();
          }
          if (reply.hasRun()) {
            checkpoint.setRun(reply.getRun().toBuilder().setEnding(span.ending));
          }
        },
        checkpoint::addSlices);
    if (!wasReadAlike(checkpoint.build())) {
      throw FetchTasks.olderNode();
    }
    if (checkpoint.getSlicesCount() > 0) {
      var place = new UploadStatus.Check(span.start, span.start, 0);
      upload.saveProgress(
          part(span.from), Checkpointer.store(services, upload, checkpoint.build(), place).build());
    }
    return Run.of(checkpoint.build());
  }

  private static String part(int firstFile) {
    return Conventions.SEGMENT_PREFIX + firstFile;
  }

  /** Whether an earlier request has saved the first run, which ranges can't go on from. */
  boolean haveBegun() {
    return services.peers().catalog().progress(upload.id()).containsKey(part(0));
  }

  SkippedLines skipped() {
    return spans.stream()
        .takeWhile(done::containsKey)
        .map(span -> run(span).outcome.skipped())
        .reduce(SkippedLines.NONE, SkippedLines::plus)
        .withTypes(reading.types());
  }

  /** Gives an error in the text its file's name and line. */
  SpinecutException explain(SpinecutException failure) {
    SourceError error = SourceError.in(failure);
    return spans.reversed().stream()
        .filter(span -> error != null && span.start <= error.offset() && done.containsKey(span))
        .findFirst()
        .map(span -> run(span).outcome.origins().explain(failure))
        .orElse(failure);
  }
}

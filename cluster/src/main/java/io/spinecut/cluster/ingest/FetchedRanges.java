package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.RangeTask;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.source.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one plain file among workers, as uploaders would share it. Each round fetches what is
 * missing, so one loop covers the start, resuming, wrong guesses and lost workers.
 */
final class FetchedRanges {
  /** The start goes first and alone, since every range needs its prolog. */
  private static final long HEAD_BYTES = 64 << 10;

  private static final int RANGES_PER_TASK = 3;
  private static final int MOST_RANGES = 4_096;
  private static final int FRUITLESS_ROUNDS = 4;

  private record Gap(long start, long end) {}

  private final Services services;
  private final Checkpoints checkpoints;
  private final OpenUpload upload;
  private final FetchTasks tasks;
  private final RemoteFile file;
  private final Supplier<String> partNames;

  /**
   * Once each range has had its try, gaps are read from their starts: more guesses would fail as
   * those did.
   */
  private boolean hasGuessed;

  private volatile SpinecutException failure =
      SpinecutException.unavailable("NO_PROGRESS", "the workers saved nothing more of the source");

  FetchedRanges(
      Services services,
      Checkpoints checkpoints,
      OpenUpload upload,
      FetchTasks tasks,
      RemoteFile file,
      Supplier<String> partNames) {
    this.services = services;
    this.checkpoints = checkpoints;
    this.upload = upload;
    this.tasks = tasks;
    this.file = file;
    this.partNames = partNames;
  }

  /** Returns once the file is saved up to its end or its first error. */
  SavedWork fetch() {
    SavedWork work = checkpoints.load(upload);
    for (int fruitless = 0; !work.chain().isComplete(); ) {
      if (fruitless == FRUITLESS_ROUNDS) {
        throw failure;
      }
      List<UploadStatus.Range> before = work.status().saved();
      tasks.fetched().set(before.stream().mapToLong(it -> it.end() - it.start()).sum());
      List<Boolean> ended =
          services.peers().concurrency().map(missing(work), tasks.width(), this::fetch);
      hasGuessed |= !work.proven().isEmpty() && !ended.contains(false);
      work = checkpoints.load(upload);
      fruitless = work.status().saved().equals(before) ? fruitless + 1 : 0;
    }
    return work;
  }

  private List<RangeTask> missing(SavedWork work) {
    if (work.proven().isEmpty()) {
      return List.of(range(work, 0, HEAD_BYTES).build());
    }
    SavedProlog saved = work.prolog().orElseThrow();
    ByteString prolog = ByteString.copyFrom(checkpoints.prolog(upload, saved, _ -> {}).toBytes());
    List<Gap> gaps = gaps(work);
    long bytes = gaps.stream().mapToLong(gap -> gap.end - gap.start).sum();
    long share = bytes / Math.min(MOST_RANGES, RANGES_PER_TASK * tasks.width());
    // A slice is a little shorter than asked for, and a range shouldn't end in a sliver.
    long slice = (long) tasks.sliceBytes() - tasks.sliceBytes() / 16;
    long length = saved.splittable() && !hasGuessed ? (share / slice + 1) * slice : file.getBytes();
    List<RangeTask> ranges = new ArrayList<>();
    for (Gap gap : gaps) {
      var first = range(work, gap.start, Math.min(gap.end, gap.start + length)).setProlog(prolog);
      work.boundaryAt(gap.start)
          .ifPresent(it -> first.setBoundary(ByteString.copyFrom(Wire.encode(it::write))));
      ranges.add(first.build());
      for (long at = gap.start + length; at < gap.end; at += length) {
        ranges.add(range(work, at, Math.min(gap.end, at + length)).setProlog(prolog).build());
      }
    }
    return List.copyOf(ranges);
  }

  private List<Gap> gaps(SavedWork work) {
    List<Gap> gaps = new ArrayList<>();
    List<UploadStatus.Range> saved = work.status().saved();
    for (int i = 0; i < saved.size(); i++) {
      if (saved.get(i).ending() == UploadStatus.Ending.CUT) {
        gaps.add(
            new Gap(
                saved.get(i).end(),
                i + 1 < saved.size() ? saved.get(i + 1).start() : file.getBytes()));
      }
    }
    return gaps;
  }

  private RangeTask.Builder range(SavedWork work, long start, long end) {
    long stop = end < file.getBytes() ? end : Long.MAX_VALUE;
    return RangeTask.newBuilder()
        .setFile(file)
        .setStart(start)
        .setStopNear(stop)
        .setStopAt(work.firstStartFrom(stop));
  }

  private boolean fetch(RangeTask range) {
    var checkpointer = new AtomicReference<@Nullable Checkpointer>();
    try {
      try {
        tasks.run(
            FetchRequest.newBuilder().setRange(range),
            reply -> {
              if (!reply.getProlog().isEmpty()) {
                Prolog prolog = Prolog.fromBytes(reply.getProlog().toByteArray());
                checkpointer.set(
                    new Checkpointer(services, upload, partNames.get(), 0, prolog)
                        .oneOf(tasks.width()));
              }
            },
            slice ->
                Objects.requireNonNull(checkpointer.get())
                    .add(slice, new UploadStatus.Check(range.getStart(), range.getStart(), 0)));
      } finally {
        if (checkpointer.get() instanceof Checkpointer begun) {
          begun.flush();
        }
      }
      return true;
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        tasks.stop(e);
        throw e;
      }
      failure = e;
      return false;
    }
  }
}

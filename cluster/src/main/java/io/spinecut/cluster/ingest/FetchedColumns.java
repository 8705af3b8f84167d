package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.ingest.proto.RunTask;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.formats.input.ColumnSurvey;
import io.spinecut.formats.input.Reading;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Has the workers survey a table's files, so that all of its runs give a column the same type. */
record FetchedColumns(Services services, OpenUpload upload, FetchTasks tasks) {
  /** The part of the upload's progress that spares a resume the survey. */
  private static final String PART = "columns";

  private static final int MOST_SAVED_BYTES = 64 << 10;

  /** The surveys of so many runs for each task slot are held at once. */
  private static final int RUNS_PER_SLOT = 4;

  /** {@code unsurveyed} is asked only if no earlier request has saved the result. */
  Reading survey(List<List<RemoteFile>> runs, Supplier<Reading> unsurveyed) {
    if (services.peers().catalog().progress(upload.id()).get(PART) instanceof ByteString part) {
      return Reading.fromBytes(
          Envelope.unwrap(part.toByteArray(), BytesValue.parser()).getValue().toByteArray());
    }
    Reading reading = unsurveyed.get();
    var sent = ByteString.copyFrom(reading.toBytes());
    ColumnSurvey all = ColumnSurvey.NONE;
    for (var some :
        runs.stream().gather(Gatherers.windowFixed(RUNS_PER_SLOT * tasks.width())).toList()) {
      for (var found :
          services.peers().concurrency().map(some, tasks.width(), it -> survey(it, sent))) {
        all = all.plus(found.get());
      }
    }
    Reading surveyed = reading.with(all);
    byte[] bytes = surveyed.toBytes();
    if (bytes.length <= MOST_SAVED_BYTES) {
      upload.saveProgress(PART, BytesValue.of(ByteString.copyFrom(bytes)));
    }
    return surveyed;
  }

  /** A refusal is thrown by the result, so that the earliest file's is the one that is given. */
  private Supplier<ColumnSurvey> survey(List<RemoteFile> files, ByteString reading) {
    for (int tries = 1; ; ) {
      try {
        var reply = FetchReply.newBuilder();
        tasks.run(
            FetchRequest.newBuilder()
                .setRun(RunTask.newBuilder().addAllOwn(files).setOnlySurvey(true))
                .setReading(reading),
            reply::mergeFrom,
            _ -> {});
        if (!reply.hasSurvey()) {
          throw FetchTasks.olderNode();
        }
        return () -> ColumnSurvey.fromBytes(reply.getSurvey().toByteArray());
      } catch (SpinecutException e) {
        if (e.kind() == SpinecutException.Kind.INVALID) {
          return () -> {
            throw e;
          };
        }
        if (!e.retryable() || (!FetchTasks.lacksMemory(e) && tries++ == FetchTasks.TRIES)) {
          throw e;
        }
      }
    }
  }
}

package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.splice.Survey;
import io.spinecut.tree.splice.Surveyor;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Has workers survey chunks for an upload.
 *
 * @param files the name of each chunk's file
 * @param folders its folder on each disk that has it
 * @param heartbeat called before each chunk
 */
record Surveys(
    Services services,
    OpenUpload upload,
    IntFunction<String> files,
    IntFunction<Map<Long, Holding>> folders,
    Runnable heartbeat)
    implements Surveyor {
  @Override
  public boolean isReady() {
    return !Backlog.hasOlderInService(services.peers().view());
  }

  @Override
  public List<Survey.Findings> run(List<Integer> chunks, Survey survey) {
    if (!isReady()) {
      throw SpinecutException.unavailable(
          "OLDER_NODES",
          "with so many or such long names, this works once every node runs this release; see 'spinecut status'");
    }
    ByteString bytes = ByteString.copyFrom(survey.toBytes());
    return services.peers().concurrency().map(chunks, chunks.size(), chunk -> ask(chunk, bytes));
  }

  private Survey.Findings ask(int chunk, ByteString survey) {
    heartbeat.run();
    Map<Long, Holding> places = folders.apply(chunk);
    NewFiles.Maker question =
        (worker, at) ->
            services
                .network()
                .ingest(worker.getAddress())
                .probe(
                    ProbeRequest.newBuilder()
                        .setTarget(at)
                        .setChunk(StoredChunks.copies(services, files.apply(chunk), places, worker))
                        .setSurvey(survey)
                        .build());
    var reply =
        services.newFiles().makeOnce(List.copyOf(places.keySet()), upload.drafts(), question);
    return Survey.Findings.fromBytes(reply.getReport().toByteArray());
  }
}

package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.ChunkCopies;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.memory.Spill;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Probe;
import io.spinecut.tree.splice.Rewrite;
import io.spinecut.tree.splice.Site;
import io.spinecut.tree.splice.Splice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One try at an append: has the workers carry out a {@link Splice} on one base, and commits. */
record Splicing(
    Services services,
    KnownSites sites,
    Finisher finisher,
    OpenUpload upload,
    Version base,
    Manifest before) {
  /** {@code inherited} gives the value that the target inherits for an attribute. */
  Version run(Targets.Element target, UnaryOperator<String> inherited, SkippedLines skipped) {
    Manifest source = finisher.sealBelow(target.depth()).with(skipped.columns());
    int chunkBytes =
        SliceSizes.of(
                before.sourceBytes() + source.sourceBytes(),
                services.roster().workers(),
                services.peers().settings().maxSliceBytes())
            .merged();
    var surveys = new Surveys(services, upload, this::file, this::folders, finisher::heartbeat);
    var splice = new Splice(before, source, target.position(), chunkBytes, this::probe, surveys);
    splice.requireInherited(inherited);
    Product wrapper =
        near(
            before.chunkCount() + source.chunkOf(0),
            (worker, at) -> service(worker).rewrite(request(splice.wrapper(), worker, at).build()));
    if (!upload.dropsRootAttributes()) {
      splice.requireAttributesKept(result(wrapper.getReport()));
    }
    List<NewFiles.Maker> makers = new ArrayList<>();
    for (Rewrite rewrite : splice.rewrites()) {
      int number = source.chunkCount() + makers.size();
      makers.add((worker, at) -> {
        finisher.heartbeat();
        return service(worker).rewrite(request(rewrite, worker, at).setNumber(number).build());
      });
    }
    Manifest after;
    try (var spill = new Spill()) {
      List<Rewrite.Result> results =
          Views.map(finisher.addChunks(makers, spill), Rewrite.Result::fromBytes);
      after =
          splice.finish(
              base.getUploadId(), finisher::isPermanent, result(wrapper.getReport()), results);
    }
    var shared = new VersionFiles(services.peers(), base, after.sharedSegments());
    return finisher.commit(after, skipped, Optional.of(shared));
  }

  private static Rewrite.Result result(ByteString report) {
    return Rewrite.Result.fromBytes(report.toByteArray());
  }

  private Optional<Site> probe(int chunk, Probe probe) {
    var request =
        ProbeRequest.newBuilder()
            .setSlot(probe.slot())
            .setForText(probe.forText())
            .setAt(probe.at());
    Supplier<ByteString> ask =
        () ->
            near(
                    chunk,
                    (worker, at) ->
                        service(worker)
                            .probe(request.setTarget(at).setChunk(copies(chunk, worker)).build()))
                .getReport();
    ByteString site =
        chunk < before.chunkCount()
            ? sites.get(
                before.chunk(chunk).seenFromOutside(base.getUploadId()).segment(),
                file(chunk),
                probe,
                ask)
            : ask.get();
    return site.isEmpty() ? Optional.empty() : Optional.of(Site.fromBytes(site.toByteArray()));
  }

  /** Asks a worker that has the chunk, if one is sound. */
  private Product near(int chunk, NewFiles.Maker question) {
    finisher.heartbeat();
    return services
        .newFiles()
        .makeOnce(List.copyOf(folders(chunk).keySet()), upload.drafts(), question);
  }

  private IngestService service(Member worker) {
    return services.network().ingest(worker.getAddress());
  }

  private RewriteRequest.Builder request(Rewrite rewrite, Member worker, Target at) {
    return RewriteRequest.newBuilder()
        .setTarget(at)
        .setPlan(ByteString.copyFrom(rewrite.toBytes()))
        .addAllInputs(rewrite.inputs().stream().map(chunk -> copies(chunk, worker)).toList());
  }

  private ChunkCopies copies(int chunk, Member reader) {
    return StoredChunks.copies(services, file(chunk), folders(chunk), reader);
  }

  private String file(int chunk) {
    int added = chunk - before.chunkCount();
    return added < 0 ? stored().file(chunk) : finisher.fileOf(added);
  }

  private Map<Long, Holding> folders(int chunk) {
    int added = chunk - before.chunkCount();
    return added < 0 ? stored().folders(chunk) : finisher.copiesOf(added);
  }

  private StoredChunks stored() {
    return new StoredChunks(services, base, before);
  }
}

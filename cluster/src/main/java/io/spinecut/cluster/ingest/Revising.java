package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Spill;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Update;
import io.spinecut.tree.splice.UpdateTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One try at an update: has the workers run an {@link Update}'s tasks where its base's chunks are,
 * and commits. As with an append, the catalog takes it only while that base is the latest.
 */
public final class Revising implements AutoCloseable {
  private static final int TASKS_PER_CORE = 2;

  /** Has a worker run a task, with the edits of its chunks. */
  public interface Performer {
    Product perform(UpdateTask task, RewriteRequest request, Member worker);
  }

  private final Services services;
  private final Manifests manifests;
  private final OpenUpload upload;
  private final Runnable requireWanted;
  private final StoredChunks stored;
  private final Spill spill = new Spill();

  Revising(
      Services services,
      Manifests manifests,
      OpenUpload upload,
      Runnable requireWanted,
      Version base) {
    if (upload.ifMatch().orElse(base.getNumber()) != base.getNumber()) {
      throw OpenUpload.outrun(upload.document(), upload.ifMatch().orElseThrow());
    }
    CatalogView view = services.peers().view();
    if (!view.isFormat6() || Backlog.hasOlderInService(view)) {
      throw SpinecutException.unavailable(
          "OLDER_NODES", "updates begin once every node runs this release; see 'spinecut status'");
    }
    Appender.requireShareable(services, base);
    this.services = services;
    this.manifests = manifests;
    this.upload = upload;
    this.requireWanted = requireWanted;
    this.stored = new StoredChunks(services, base, manifests.load(base));
  }

  public Manifest base() {
    return stored.manifest();
  }

  /** Runs tasks that make no chunk, and gives their reports, which last until this is closed. */
  public List<byte[]> inspect(List<UpdateTask> tasks, Performer performer) {
    Function<UpdateTask, Supplier<byte[]>> inspection =
        task -> {
          NewFiles.Maker maker = maker(task, RewriteRequest.getDefaultInstance(), performer);
          Product product = services.newFiles().makeOnce(home(task), upload.drafts(), maker);
          return spill.keep(product.getReport().toByteArray());
        };
    return Views.map(services.peers().concurrency().map(tasks, width(), inspection), Supplier::get);
  }

  /** The same for a purge, whose earlier rounds may have run most of them. */
  public List<byte[]> inspect(List<UpdateTask> tasks, PurgeRound round, Performer performer) {
    return round.chunks().inspect(tasks, stored, it -> inspect(it, performer));
  }

  /** Each new chunk goes to the disks of the one whose place it takes. */
  public void commit(Update plan, Origin origin, Performer performer) {
    List<List<Long>> homes = plan.revisions().stream().map(this::home).toList();
    var finisher = new Finisher(services, manifests, upload, Optional.of(origin), home(0));
    List<byte[]> reports = finisher.addChunks(makers(plan, performer), homes, width(), spill);
    Manifest after = plan.finish(stored.version().getUploadId(), reports);
    requireWanted.run();
    var shared = new VersionFiles(services.peers(), stored.version(), after.sharedSegments());
    var _ = finisher.commit(after, SkippedLines.NONE, Optional.of(shared));
  }

  /**
   * For a purge's plan, which writes every chunk anew and changes nothing. The base switches to the
   * new files as it does to a compaction's, so a backup of the catalog from before finds them.
   */
  public void switchTo(Update plan, PurgeRound round, Performer performer) {
    Version base = stored.version();
    Placement old = services.peers().view().placement(base);
    if (!old.getAppended()) {
      // Another coordinator was quicker, or an ingest has replaced the document.
      return;
    }
    var chunks =
        new PurgedChunks(
            stored,
            plan,
            round,
            (task, number) ->
                maker(task, RewriteRequest.newBuilder().setNumber(number).build(), performer));
    var found = ConvertedFiles.survey(services.peers(), List.of(old));
    var conversion =
        new Conversion(services, manifests, base, old, chunks.upload(), found, () -> false);
    if (!conversion.adopt()) {
      var _ = conversion.run(chunks);
      chunks.remember(services.peers().catalog());
    }
  }

  @Override
  public void close() {
    spill.close();
  }

  private List<NewFiles.Maker> makers(Update plan, Performer performer) {
    List<NewFiles.Maker> makers = new ArrayList<>();
    for (UpdateTask task : plan.revisions()) {
      makers.add(
          maker(task, RewriteRequest.newBuilder().setNumber(makers.size()).build(), performer));
    }
    return makers;
  }

  private NewFiles.Maker maker(UpdateTask task, RewriteRequest start, Performer performer) {
    return (worker, target) -> {
      requireWanted.run();
      var request =
          start.toBuilder()
              .setTarget(target)
              .setPlan(ByteString.copyFrom(task.toBytes()))
              .addAllInputs(task.inputs().stream().map(it -> stored.copies(it, worker)).toList());
      return performer.perform(task, request.build(), worker);
    };
  }

  private List<Long> home(UpdateTask task) {
    return home(task.inputs().getFirst());
  }

  private List<Long> home(int chunk) {
    return List.copyOf(stored.folders(chunk).keySet());
  }

  private int width() {
    return TASKS_PER_CORE * Math.max(1, Roster.cores(services.roster().workers()));
  }
}

package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Update;
import io.spinecut.tree.splice.UpdateTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * One try at an update: has the workers run an {@link Update}'s tasks where its base's chunks are,
 * and commits. As with an append, the catalog takes it only while that base is the latest.
 */
public final class Revising {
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
    if (!view.isFormat6() || view.members().stream().anyMatch(Backlog::isOlder)) {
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

  /** Runs tasks that make no chunk, and gives their reports. */
  public List<byte[]> inspect(List<UpdateTask> tasks, Performer performer) {
    Function<UpdateTask, byte[]> inspection =
        task -> {
          NewFiles.Maker maker = maker(task, RewriteRequest.getDefaultInstance(), performer);
          Product product = services.newFiles().makeOnce(home(task), upload.drafts(), maker);
          return product.getReport().toByteArray();
        };
    return services.peers().concurrency().map(tasks, width(), inspection);
  }

  public void commit(Update plan, Origin origin, Performer performer) {
    String segment = stored.version().getUploadId();
    commit(plan, Optional.of(origin), performer, reports -> plan.finish(segment, reports));
  }

  /** The same for a plan that writes every chunk anew, and changes nothing. */
  public void commitAnew(Update plan, Performer performer) {
    commit(plan, VersionInfo.of(stored.version()).origin(), performer, plan::finishAnew);
  }

  public String upload() {
    return upload.id();
  }

  /** Each new chunk goes to the disks of the one whose place it takes. */
  private void commit(
      Update plan,
      Optional<Origin> origin,
      Performer performer,
      Function<List<byte[]>, Manifest> manifest) {
    List<List<Long>> homes = new ArrayList<>();
    List<NewFiles.Maker> makers = new ArrayList<>();
    for (UpdateTask task : plan.revisions()) {
      homes.add(home(task));
      makers.add(
          maker(task, RewriteRequest.newBuilder().setNumber(makers.size()).build(), performer));
    }
    var finisher = new Finisher(services, manifests, upload, origin, home(0));
    List<byte[]> reports =
        finisher.addChunks(makers, homes, width()).stream().map(ByteString::toByteArray).toList();
    Manifest after = manifest.apply(reports);
    requireWanted.run();
    var shared = new VersionFiles(services.peers(), stored.version(), after.sharedSegments());
    var _ = finisher.commit(after, SkippedLines.NONE, Optional.of(shared));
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

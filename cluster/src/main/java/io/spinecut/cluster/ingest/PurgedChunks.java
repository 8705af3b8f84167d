package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.RewrittenChunks.Written;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Update;
import io.spinecut.tree.splice.UpdateTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A purge's rewrite of every chunk that none of its earlier rounds has written. Each goes to the
 * disks of the one whose place it takes.
 */
final class PurgedChunks implements NewChunks {
  private final StoredChunks old;
  private final Update plan;
  private final PurgeRound round;
  private final BiFunction<UpdateTask, Integer, NewFiles.Maker> makers;
  private final String upload;

  /** By their place in the plan. */
  private final Map<Integer, Written> shared = new HashMap<>();

  /** The places of the others, by their numbers. */
  private final List<Integer> own = new ArrayList<>();

  private final Map<String, Written> made = new HashMap<>();
  private @Nullable FileName manifestFile;

  /** {@code makers} takes a task and the number of its chunk. */
  PurgedChunks(
      StoredChunks old,
      Update plan,
      PurgeRound round,
      BiFunction<UpdateTask, Integer, NewFiles.Maker> makers) {
    this.old = old;
    this.plan = plan;
    this.round = round;
    this.makers = makers;
    Optional<String> sharingId = round.sharingId(old.version());
    for (int place = 0; place < plan.revisions().size(); place++) {
      Optional<Written> known = round.chunks().find(keyOf(place), old.version());
      if (sharingId.isPresent() && known.isPresent()) {
        shared.put(place, known.get());
      } else {
        own.add(place);
      }
    }
    upload =
        shared.isEmpty()
            ? Conventions.purged(old.version().getUploadId())
            : sharingId.orElseThrow();
  }

  private String keyOf(int place) {
    return RewrittenChunks.keyOf(plan.revisions().get(place), old);
  }

  String upload() {
    return upload;
  }

  @Override
  public List<Group> homes() {
    return (own.isEmpty() ? List.of(0) : own)
        .stream()
            .map(place -> plan.revisions().get(place).inputs().getFirst())
            .map(chunk ->
                Group.newBuilder()
                    .addAllDisks(old.folders(chunk).keySet())
                    .setBytes(old.manifest().chunkBytes(chunk))
                    .build())
            .toList();
  }

  @Override
  public int count() {
    return own.size();
  }

  /** A compaction between two attempts changes the plan. */
  @Override
  public boolean isRepeatable() {
    return false;
  }

  /** A user waits for it, and appends may too. */
  @Override
  public long throttledBytes(int chunk) {
    return 0;
  }

  @Override
  public Product make(int chunk, Member worker, Target target) {
    return makers.apply(plan.revisions().get(own.get(chunk)), chunk).apply(worker, target);
  }

  @Override
  public Manifest manifest(List<byte[]> reports) {
    List<Written> all = new ArrayList<>();
    for (int place = 0, next = 0; place < plan.revisions().size(); place++) {
      if (shared.get(place) instanceof Written earlier) {
        all.add(earlier);
        continue;
      }
      int number = next++;
      all.add(new Written(Manifest.OWN_SEGMENT, number, () -> reports.get(number)));
      Supplier<byte[]> kept = round.chunks().keep(reports.get(number));
      made.put(keyOf(place), new Written(upload, number, kept));
    }
    Manifest manifest =
        plan.finishAnew(Views.map(all, it -> it.report().get()))
            .withChunks(it -> it.at(all.get(it.number()).segment(), all.get(it.number()).number()));
    manifestFile = FileName.of(FileName.Kind.MANIFEST, 0, manifest.toBytes());
    return manifest;
  }

  /** Lets later rounds share the new chunks, unless the version has switched to a rival's. */
  void remember(Catalog catalog) {
    if (!made.isEmpty()) {
      catalog
          .upload(upload)
          .map(Upload::getVersion)
          .filter(it -> VersionInfo.of(it).manifestFile().equals(manifestFile))
          .ifPresent(it -> round.chunks().add(it, made, catalog));
    }
  }
}

package io.spinecut.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Small, valid arguments for the catalog. Worker n has disk n and machine n. */
public final class Samples {
  public static final String USER = "ada";
  public static final Duration LEASE = Duration.ofMinutes(10);

  private Samples() {}

  public static Member worker(int number) {
    return Member.newBuilder()
        .setId("w" + number)
        .setMachine("m" + number)
        .setDiskId(number)
        .build();
  }

  public static void registerWorkers(Catalog catalog, int count) {
    for (int number = 1; number <= count; number++) {
      catalog.register(worker(number));
    }
  }

  public static Group group(Long... disks) {
    return Group.newBuilder().addAllDisks(List.of(disks)).build();
  }

  public static Placement placement() {
    return Placement.newBuilder().addGroups(group(1L, 2L, 3L)).build();
  }

  public static Upload begin(Catalog catalog, String document, String key) {
    return catalog.beginUpload(USER, document, key, OptionalLong.empty(), ByteString.EMPTY, LEASE);
  }

  public static Version commit(Catalog catalog, Upload upload) {
    return catalog.commit(upload.getId(), upload.getAttempt(), placement(), ByteString.EMPTY);
  }

  public static Version ingest(Catalog catalog, String document) {
    return commit(catalog, begin(catalog, document, ""));
  }

  /** Restores one version under a number. It shares a segment that is no version. */
  public static Command.Restore restoreOf(Catalog catalog, String document, long number) {
    var restore = Command.Restore.newBuilder().setDocument(document).setBackup("backup");
    String shared = begin(catalog, document, "").getId();
    restore
        .addSegmentsBuilder()
        .setNumber(number - 1)
        .getCommitBuilder()
        .setPlacement(placement().toBuilder().setUploadId(shared));
    restore
        .addSegmentsBuilder()
        .setListed(true)
        .setNumber(number)
        .getCommitBuilder()
        .addShared(shared)
        .setPlacement(placement().toBuilder().setUploadId(begin(catalog, document, "").getId()));
    return restore.build();
  }

  static List<UsedKey> usedKeys(Catalog catalog) {
    List<UsedKey> all = new ArrayList<>();
    catalog.forEachUsedKey(all::add);
    return all;
  }

  public static QueryEntry query(String id, String document) {
    return QueryEntry.newBuilder()
        .setUser(USER)
        .setId(id)
        .setDocument(document)
        .setText("count(//a)")
        .build();
  }

  public static QueryEntry onCollection(String id, String document, String glob) {
    var collection = QueryEntry.Name.newBuilder().setName(glob).setCollection(true);
    return query(id, document).toBuilder().addNames(collection).build();
  }

  public static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  public static void assertRefused(String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SpinecutException.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  static Purge beginPurge(Catalog catalog, String document) {
    var blanks = Purge.Blanks.newBuilder().setInfo(bytes("none")).setSource(bytes("none"));
    return catalog.purge(onPurge(document).setBegin(blanks).build());
  }

  static Version rewriteForPurge(Catalog catalog, String document) {
    return rewriteForPurge(catalog, catalog.resolve(document, 0, Duration.ZERO));
  }

  static Version rewriteForPurge(Catalog catalog, Version base) {
    var files = placement().toBuilder().setUploadId(Conventions.purged(base.getUploadId()));
    return catalog.convert(base.getUploadId(), files.build(), bytes("anew"));
  }

  static Version rewriteInPart(Catalog catalog, Version base, String shared) {
    String id = Conventions.purgedInPart(base.getUploadId()).orElseThrow();
    Placement files = placement().toBuilder().setUploadId(id).setAppended(true).build();
    return catalog.convert(base.getUploadId(), files, bytes("in part"), List.of(shared));
  }

  /** Takes its steps until it has ended, or waits for a rewrite. */
  static Purge endPurge(Catalog catalog, String document) {
    while (true) {
      Purge purge = catalog.purge(onPurge(document).build());
      if (purge.getStage() == Purge.Stage.ENDED || purge.getStage() == Purge.Stage.REWRITING) {
        return purge;
      }
      if (purge.getStage() == Purge.Stage.FILES) {
        catalog.purge(onPurge(document).setFilesGone(purge.getRevision()).build());
      }
    }
  }

  private static Command.OnPurge.Builder onPurge(String document) {
    return Command.OnPurge.newBuilder().setDocument(document);
  }
}

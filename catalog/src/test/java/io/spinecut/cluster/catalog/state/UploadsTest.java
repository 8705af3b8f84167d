package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.group;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.Samples.worker;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadsTest {
  private long now;
  private final Catalog catalog = InProcessCatalog.create(() -> now);

  @BeforeEach
  void addWorkers() {
    registerWorkers(catalog, 4);
  }

  @Test
  void aKeyResumesItsUploadAndNeverMakesASecondVersion() {
    Upload first = begin(catalog, "doc", "key");
    catalog.saveProgress(first.getId(), 1, "range", bytes("10"));
    Upload second = begin(catalog, "doc", "key");
    assertThat(second.getId()).isEqualTo(first.getId());
    assertThat(catalog.progress(second.getId())).containsEntry("range", bytes("10"));
    assertRefused("UPLOAD_SUPERSEDED", () -> commit(catalog, first));
    assertThat(catalog.abortUpload(first.getId(), 1, ByteString.EMPTY).getState())
        .isEqualTo(Upload.State.OPEN);

    Version version = commit(catalog, second);
    assertThat(commit(catalog, second)).isEqualTo(version);
    assertThat(catalog.progress(second.getId())).isEmpty();
    assertThat(begin(catalog, "doc", "key").getVersion().getNumber()).isEqualTo(1);
    catalog.removeDocument("doc");
    assertRefused("UPLOAD_CLOSED", () -> begin(catalog, "doc", "key"));
    assertThat(catalog.documents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"begun again", "refused at its commit", "lapsed"})
  void aKeyKeepsItsConditionHoweverItsUploadEnds(String ending) {
    Upload upload = beginIf(0);
    ingest(catalog, "doc");
    switch (ending) {
      case "begun again" -> assertRefused("VERSION_MISMATCH", () -> begin(catalog, "doc", "key"));
      case "lapsed" -> now += 2 * LEASE.toMillis();
      default -> catalog.abortUpload(upload.getId(), 1, bytes("VERSION_MISMATCH"));
    }
    assertRefused("VERSION_MISMATCH", () -> begin(catalog, "doc", "key"));
    assertRefused("VERSION_MISMATCH", () -> begin(catalog, "doc", "key"));
    assertThat(commit(catalog, beginIf(1)).getNumber()).isEqualTo(2);
  }

  @Test
  void aConditionThatStillHoldsBindsTheKeysNextUploadUnlessItsUserAborts() {
    beginIf(0);
    now += 2 * LEASE.toMillis();
    Upload next = begin(catalog, "doc", "key");
    ingest(catalog, "doc");
    assertRefused("VERSION_MISMATCH", () -> commit(catalog, next));

    catalog.abortUpload(next.getId(), 1, ByteString.EMPTY);
    assertThat(commit(catalog, begin(catalog, "doc", "key")).getNumber()).isEqualTo(2);
  }

  @Test
  void aConditionThatFailsAtOnceBindsItsKeyToo() {
    ingest(catalog, "doc");
    ingest(catalog, "doc");
    assertRefused("VERSION_MISMATCH", () -> beginIf(1));
    assertRefused("VERSION_MISMATCH", () -> begin(catalog, "doc", "key"));
    assertThat(catalog.uploadsWithFiles()).isEmpty();
    assertThat(commit(catalog, beginIf(2)).getNumber()).isEqualTo(3);
  }

  @Test
  void andSoItDoesIfTheKeyHasAnOpenUpload() {
    ingest(catalog, "doc");
    String named = begin(catalog, "doc", "key").getId();
    assertRefused("VERSION_MISMATCH", () -> beginIf(0));
    assertThat(catalog.uploadStates(List.of(named))).containsExactly(Upload.State.ABORTED);
    assertRefused("VERSION_MISMATCH", () -> begin(catalog, "doc", "key"));
    assertThat(commit(catalog, beginIf(1)).getNumber()).isEqualTo(2);
  }

  private Upload beginIf(long latest) {
    return catalog.beginUpload(USER, "doc", "key", OptionalLong.of(latest), bytes(""), LEASE);
  }

  @Test
  void aKeyIsRefusedIfAUserRemovedItsVersionButNotIfRetentionDid() {
    commit(catalog, begin(catalog, "doc", "aged"));
    commit(catalog, begin(catalog, "doc", "removed"));
    ingest(catalog, "doc");
    catalog.removeVersion("doc", 2);
    catalog.setRetention("doc", 1);
    assertRefused("UPLOAD_CLOSED", () -> begin(catalog, "doc", "removed"));
    assertThat(begin(catalog, "doc", "aged").getVersion().getNumber()).isEqualTo(1);
    catalog.removeDocument("doc");
    assertRefused("UPLOAD_CLOSED", () -> begin(catalog, "doc", "aged"));
  }

  @Test
  void aRetentionEndsWithTheLastVersion() {
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    catalog.removeVersion("doc", 1);
    ingest(catalog, "doc");
    ingest(catalog, "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(2L, 3L);
  }

  @Test
  void aLateCommitPutsNoCopyOnAWorkerThatWasDrainedMeanwhile() {
    Upload upload = begin(catalog, "doc", "");
    catalog.setMemberState("w3", 3, Member.State.DRAINING);
    assertRefused("PLACEMENT_STALE", () -> commit(catalog, upload));
  }

  @Test
  void anUploadCannotCommitAfterItsLeaseOrARemoval() {
    Upload renewed = begin(catalog, "doc", "");
    List<Upload> paused =
        IntStream.range(0, 200).mapToObj(n -> begin(catalog, "doc", "k" + n)).toList();
    now += LEASE.toMillis() - 1;
    catalog.renewUpload(renewed.getId(), 1);
    now += 1;
    paused.forEach(upload -> assertRefused("UPLOAD_CLOSED", () -> commit(catalog, upload)));
    assertThat(state(paused.getLast().getId())).isEqualTo(Upload.State.ABORTED);
    assertThat(begin(catalog, "doc", "k0").getId()).isNotEqualTo(paused.getFirst().getId());
    assertThat(state(renewed.getId())).isEqualTo(Upload.State.OPEN);

    assertThat(catalog.removeDocument("doc")).isEmpty();
    assertRefused("UPLOAD_CLOSED", () -> commit(catalog, renewed));
    assertRefused("NO_SUCH_DOCUMENT", () -> catalog.removeDocument("doc"));
  }

  @Test
  void ifMatchIsCheckedAgainAtTheCommit() {
    Upload racing =
        catalog.beginUpload(USER, "doc", "", OptionalLong.of(0), ByteString.EMPTY, LEASE);
    ingest(catalog, "doc");
    assertRefused("VERSION_MISMATCH", () -> commit(catalog, racing));
    assertRefused(
        "VERSION_MISMATCH",
        () -> catalog.beginUpload(USER, "doc", "", OptionalLong.of(2), ByteString.EMPTY, LEASE));
  }

  @Test
  void aCommitNeedsThePresentDisksOfThreeLiveMachines() {
    Upload upload = begin(catalog, "doc", "");
    catalog.register(worker(3).toBuilder().setDiskId(33).build());
    assertRefused("PLACEMENT_STALE", () -> commit(catalog, upload));
    catalog.register(worker(3).toBuilder().setMachine("m1").build());
    assertRefused("PLACEMENT_STALE", () -> commit(catalog, upload));
    catalog.register(worker(3));
    catalog.setMemberState("w3", 3, Member.State.DEAD);
    assertRefused("PLACEMENT_STALE", () -> commit(catalog, upload));
    catalog.register(worker(3));
    assertThat(commit(catalog, upload).getNumber()).isEqualTo(1);
  }

  @Test
  void versionsOnlyRiseAndRetentionKeepsTheNewest() {
    Version first = ingest(catalog, "doc");
    catalog.removeDocument("doc");
    assertThat(state(first.getUploadId())).isEqualTo(Upload.State.DELETED);
    assertThat(catalog.placement(first.getUploadId())).isEmpty();
    ingest(catalog, "doc");
    catalog.setRetention("doc", 2);
    ingest(catalog, "doc");
    ingest(catalog, "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(3L, 4L);
    catalog.removeVersion("doc", 4);
    assertThat(catalog.resolve("doc", Conventions.LATEST, Duration.ZERO).getNumber()).isEqualTo(3);
    assertRefused("NO_SUCH_VERSION", () -> catalog.resolve("doc", -1, Duration.ZERO));
    assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(5);
  }

  @Test
  void holdersThatEachSeeASurplusCannotAllDrop() {
    String id = ingest(catalog, "doc").getUploadId();
    Group three = group(1L, 2L, 3L);
    Group four = group(1L, 2L, 3L, 4L);
    assertThat(change(id, three, group(1L, 2L))).isEqualTo(three);
    assertThat(change(id, three, group(1L, 2L, 3L, 9L))).isEqualTo(three);
    assertThat(change(id, three, four)).isEqualTo(four);
    assertThat(change(id, four, group(2L, 3L, 4L))).isEqualTo(group(2L, 3L, 4L));
    assertThat(change(id, four, group(1L, 3L, 4L))).isEqualTo(group(2L, 3L, 4L));
  }

  @Test
  void namesAndSizesPastTheLimitsAreRefused() {
    assertRefused("BAD_NAME", () -> begin(catalog, "", ""));
    assertRefused("BAD_NAME", () -> begin(catalog, "a\0b", ""));
    assertRefused("BAD_NAME", () -> begin(catalog, "doc", "k".repeat(257)));
    String id = begin(catalog, "Überblick 📚", "").getId();
    ByteString part = ByteString.copyFrom(new byte[2 << 20]);
    catalog.saveProgress(id, 1, "a", part);
    catalog.saveProgress(id, 1, "a", part);
    assertRefused("TOO_LARGE", () -> catalog.saveProgress(id, 1, "b", part));
  }

  private Group change(String id, Group expected, Group replacement) {
    var change = GroupChange.newBuilder().setExpected(expected).setReplacement(replacement);
    return catalog.changePlacement(id, List.of(change.build())).getFirst();
  }

  private Upload.State state(String id) {
    return catalog.upload(id).orElseThrow().getState();
  }
}

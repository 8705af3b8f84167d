package io.spinecut.cluster.catalog;

import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Reservation;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Restorations;
import io.spinecut.cluster.security.Tokens;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** One attempt of a backup or a restore, as a coordinator makes it. */
record SampleJob(Catalog catalog, String token, BackupJob.Attempt attempt) {
  private static final Duration LEASE = Duration.ofHours(1);

  static SampleJob begin(Catalog catalog, String key, String request) {
    String token = catalog.addToken("restorer", Token.Role.WRITE, Tokens.hash(key)).getId();
    var first = BackupJob.Attempt.newBuilder().setJob(key).build();
    var checked = catalog.under(Precondition.newBuilder().setTokenId(token).build());
    BackupJobReply begun =
        new SampleJob(checked, token, first)
            .step(it -> it.setBegin(OnBackupJob.Begin.newBuilder().setRequest(request)));
    return new SampleJob(catalog, token, begun.getJob().getAttempt());
  }

  static void takeEveryStep(Catalog catalog, String name) {
    SampleJob backup = begin(catalog, name + "-backup", "");
    backup.step(it -> it.setAnnounce(name));
    backup.step(it -> it.setDecide(BackupJob.Summary.newBuilder().setBackup(name)));
    backup.step(it -> it.setFinish(true));
    begin(catalog, name + "-listed", "").step(it -> it.setListed(true));
    callOff(catalog, name + "-listed");
    SampleJob whole = begin(catalog, name + "-whole", "");
    whole.reserve("damaged", name, 5);
    whole.stage("damaged", name, 5);
    long generation = whole.step(it -> it).getRestore().getGeneration();
    whole.unstage(generation, name);
    whole.unstage(generation, "");
    whole.step(it -> it.setDiscard("damaged"));
    whole.reserve(name, name + "-given-up", 5);
    whole.stage(name, name + "-given-up", 5);
    catalog.removeDocument(name + "-given-up");
    whole.reserve(name, name, 5);
    whole.stage(name, name, 5);
    whole.step(it -> it.setLookUp(name));
    whole.publish(name, name, ProjectionEntry.newBuilder().setId("a").build());
    whole.step(it -> it.setRefuse(ending()));
    begin(catalog, name + "-one", "").stage("", name, 5);
    callOff(catalog, name + "-late");
  }

  static BackupJob callOff(Catalog catalog, String key) {
    return new SampleJob(catalog, "", BackupJob.Attempt.newBuilder().setJob(key).build())
        .step(it -> it.setCallOff(ending()))
        .getJob();
  }

  private static BackupJob.Ending.Builder ending() {
    return BackupJob.Ending.newBuilder().setKind("CONFLICT").setCode("CALLED_OFF");
  }

  BackupJobReply step(UnaryOperator<OnBackupJob.Builder> step) {
    var command = OnBackupJob.newBuilder().setAttempt(attempt).setLeaseMillis(LEASE.toMillis());
    return catalog.onBackupJob(step.apply(command).build());
  }

  List<String> reserve(String backup, String document, long lastNumber) {
    var reserve =
        OnBackupJob.Reserve.newBuilder()
            .setBackup(backup)
            .setLastPage(true)
            .addDocuments(Reservation.newBuilder().setDocument(document).setLastNumber(lastNumber));
    return step(it -> it.setReserve(reserve)).getReservedList();
  }

  /** Without a backup's ID, the version becomes the document's next at once. */
  List<Version> stage(String backup, String document, long number) {
    return catalog.restore(restoreOf(backup, document, number));
  }

  Command.Restore restoreOf(String backup, String document, long number) {
    Upload upload =
        catalog.beginUpload(
            Conventions.RESTORE, document, "", OptionalLong.empty(), Samples.bytes("1"), LEASE);
    var segment = Command.Restore.Segment.newBuilder().setListed(true).setNumber(number);
    segment
        .getCommitBuilder()
        .setPlacement(Samples.placement().toBuilder().setUploadId(upload.getId()));
    catalog.saveProgress(
        upload.getId(), 1, Restorations.SEGMENT_PART, segment.build().toByteString());
    var restore = Command.Restore.newBuilder().setJob(attempt).setBackup(backup);
    restore
        .addSegmentsBuilder()
        .setSaved(true)
        .getCommitBuilder()
        .getPlacementBuilder()
        .setUploadId(upload.getId());
    return restore.setDocument(document).build();
  }

  /** Returns whether it must be repeated. */
  boolean unstage(long generation, String document) {
    var unstage = OnBackupJob.Unstage.newBuilder().setGeneration(generation).setDocument(document);
    return step(it -> it.setUnstage(unstage)).getReservedCount() > 0;
  }

  void publish(String backup, String document, ProjectionEntry... projections) {
    var publish = OnBackupJob.Publish.newBuilder().setBackup(backup).setDocument(document);
    step(it -> it.setPublish(publish.addAllProjections(List.of(projections))));
  }
}

package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.Changes;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the catalog checks when a backup or a restore of the data takes effect. */
class BackupJobsTest {
  private final Catalog catalog = InProcessCatalog.create();

  @BeforeEach
  void register() {
    Samples.registerWorkers(catalog, 3);
  }

  private SampleJob begin(String key) {
    return SampleJob.begin(catalog, key, "request");
  }

  private long unrestored() {
    return catalog.changes(0, 0).getUnrestoredDocuments();
  }

  @Test
  void onlyTheLatestAttemptOfAWantedJobCommits() {
    SampleJob superseded = begin("key");
    SampleJob latest = begin("key");
    assertRefused("BACKUP_STOPPED", () -> superseded.stage("", "doc", 1));
    SampleJob.callOff(catalog, "key");
    assertRefused("CALLED_OFF", () -> latest.stage("", "doc", 1));
    assertRefused("CALLED_OFF", () -> begin("key"));
    SampleJob.callOff(catalog, "late");
    assertRefused("CALLED_OFF", () -> begin("late"));
    SampleJob lapsed = begin("lapsed");
    lapsed.step(it -> it.setLeaseMillis(0));
    assertRefused("BACKUP_STOPPED", () -> lapsed.stage("", "doc", 1));
    SampleJob revoked = begin("revoked");
    catalog.revokeToken(revoked.token());
    assertRefused("TOKEN_INVALID", () -> revoked.stage("", "doc", 1));
    assertThat(catalog.documents()).isEmpty();
  }

  @Test
  void aKeyStandsForOneRequestAndOneVersion() {
    Version made = begin("key").stage("", "doc", 1).getFirst();
    assertRefused("SOURCE_CHANGED", () -> SampleJob.begin(catalog, "key", "another"));
    assertRefused("BACKUP_STOPPED", () -> begin("key").stage("", "doc", 1));
    BackupJob job = SampleJob.callOff(catalog, "key");
    assertThat(job.getState()).isEqualTo(BackupJob.State.DONE);
    assertThat(job.getUploadId()).isEqualTo(made.getUploadId());
  }

  @Test
  void aRestoreReplacesNothingThatCameAfterItsClientWasLastSeen() {
    SampleJob job = begin("key");
    Command.Restore restore = job.restoreOf("", "doc", 1);
    Changes seen = catalog.changes(0, 0);
    ingest(catalog, "doc");
    var then = Precondition.newBuilder().setTokenId(job.token()).setRevision(seen.getRevision());
    assertRefused("REQUEST_OVERTAKEN", () -> catalog.under(then.build()).restore(restore));
  }

  @Test
  void aDocumentAppearsWithAllOfItsVersionsOrNotAtAll() {
    Upload early = Samples.begin(catalog, "doc", "night-1");
    SampleJob broken = begin("first");
    broken.reserve("backup", "doc", 7);
    broken.stage("backup", "doc", 5);
    assertThat(catalog.documents()).isEmpty();
    assertThat(unrestored()).isOne();
    assertRefused("NO_SUCH_DOCUMENT", () -> catalog.resolve("doc", 5, Duration.ZERO));
    assertRefused("UPLOAD_CLOSED", () -> Samples.commit(catalog, early));
    assertRefused("RESTORE_UNFINISHED", () -> ingest(catalog, "doc"));
    assertRefused("RESTORE_UNFINISHED", () -> Samples.beginPurge(catalog, "doc"));
    assertRefused("RESTORE_UNFINISHED", () -> begin("one").stage("", "doc", 1));
    assertRefused("RESTORE_UNFINISHED", () -> begin("backup").step(it -> it.setAnnounce("id")));
    assertRefused("BAD_PLACEMENT", () -> broken.publish("backup", "doc"));
    ingest(catalog, "other");

    SampleJob again = begin("second");
    assertThat(again.reserve("backup", "doc", 7)).containsExactly("doc");
    again.stage("backup", "doc", 7);
    again.publish("backup", "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(5L, 7L);
    assertThat(unrestored()).isZero();
    assertThat(again.reserve("backup", "doc", 7)).isEmpty();
    assertThat(ingest(catalog, "doc").getNumber()).isGreaterThan(7);
  }

  @Test
  void aDocumentAppearsWithItsProjections() {
    SampleJob job = begin("key");
    job.reserve("backup", "doc", 7);
    job.stage("backup", "doc", 7);
    job.publish("backup", "doc", ProjectionEntry.newBuilder().setId("asked").build());
    assertThat(catalog.projections("doc"))
        .extracting(ProjectionEntry::getId)
        .containsExactly("asked");
  }

  @Test
  void aDiscardedRestoreLeavesNothing() {
    SampleJob job = begin("key");
    job.reserve("damaged", "doc", 100);
    Command.Restore first = job.restoreOf("damaged", "doc", 1);
    catalog.restore(first);
    for (int number = 2; number < 100; number++) {
      job.stage("damaged", "doc", number);
    }
    assertThat(job.step(it -> it.setDiscard("damaged")).getRestore().getDiscarding()).isTrue();
    assertRefused("CLUSTER_NOT_EMPTY", () -> job.stage("damaged", "doc", 100));
    assertThat(job.step(it -> it.setDiscard("damaged")).getRestore().getGeneration()).isOne();
    String id = first.getSegments(0).getCommit().getPlacement().getUploadId();
    assertThat(catalog.uploadStates(List.of(id))).containsExactly(Upload.State.DELETED);

    job.reserve("sound", "doc", 1);
    job.stage("sound", "doc", 1);
    job.publish("sound", "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(1L);
  }

  @Test
  void aRestoreBeginsAgainWithoutFreeingItsNames() {
    SampleJob job = begin("key");
    job.reserve("backup", "doc", 100);
    for (int number = 1; number < 100; number++) {
      job.stage("backup", "doc", number);
    }
    assertThat(job.unstage(0, "doc")).isTrue();
    assertThat(job.unstage(0, "doc")).isFalse();
    job.unstage(0, "");
    assertRefused("RESTORE_UNFINISHED", () -> ingest(catalog, "doc"));

    job.stage("backup", "doc", 1);
    job.unstage(0, "doc");
    job.stage("backup", "doc", 100);
    job.publish("backup", "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(1L, 100L);
  }

  @Test
  void aRemovalGivesADocumentUp() {
    SampleJob job = begin("key");
    job.reserve("backup", "doc", 7);
    Command.Restore staged = job.restoreOf("backup", "doc", 5);
    catalog.restore(staged);
    catalog.removeDocument("doc");
    assertThat(unrestored()).isZero();
    String id = staged.getSegments(0).getCommit().getPlacement().getUploadId();
    assertThat(catalog.uploadStates(List.of(id))).containsExactly(Upload.State.DELETED);
    ingest(catalog, "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(8L);
  }

  @Test
  @ExpectedToFail("backups-05: a name that was ever written refuses a whole restore")
  void anEarlyWriteThatIsRemovedIsNoObstacle() {
    ingest(catalog, "doc");
    catalog.removeDocument("doc");
    assertThat(begin("key").reserve("backup", "doc", 7)).containsExactly("doc");
  }

  @Test
  @ExpectedToFail("backups-06: what format 7 has shown in part can't be finished after a write")
  void aRestoreThatFormat7HasShownInPartIsFinishedAfterAWrite() {
    catalog.restore(Samples.restoreOf(catalog, "doc", 5));
    ingest(catalog, "doc");
    assertThat(begin("key").reserve("backup", "doc", 7)).containsExactly("doc");
  }

  @Test
  void aRestoreThatFormat7HasShownInPartIsFinished() {
    catalog.restore(Samples.restoreOf(catalog, "doc", 5));
    SampleJob job = begin("key");
    assertThat(job.reserve("backup", "doc", 7)).containsExactly("doc");
    job.stage("backup", "doc", 7);
    job.publish("backup", "doc");
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(5L, 7L);
  }
}

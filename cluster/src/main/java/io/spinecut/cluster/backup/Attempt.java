package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * This coordinator's attempt at a backup or a restore, as the catalog knows it. The work stops soon
 * after the catalog says that it can't commit.
 */
final class Attempt implements AutoCloseable {
  private static final Duration LEASE = Duration.ofSeconds(30);
  private static final Duration RENEWAL = Duration.ofSeconds(1);
  private static final String STOPPED = "BACKUP_STOPPED";

  private final Catalog catalog;
  private final Job job;
  private final BackupJobReply begun;
  private final Chore renewal;
  private volatile boolean isEnding;

  /** {@code request} is a digest of what is asked for. */
  Attempt(Catalog catalog, Job job, String id, String request) {
    this.catalog = catalog;
    this.job = job;
    OnBackupJob begin =
        step(id).setBegin(OnBackupJob.Begin.newBuilder().setRequest(request)).build();
    begun = job.whileAwaited(it -> it.onBackupJob(begin));
    isEnding = isDone();
    renewal = new Chore("backup-lease", RENEWAL, RENEWAL, this::renew);
  }

  /** Returns whether that came in time. */
  static boolean callOff(Catalog catalog, String id) {
    var reason =
        Refusals.conflict("CALLED_OFF", "This was called off. To run it again, use a new key.");
    OnBackupJob callOff = step(id).setCallOff(ending(reason, "")).build();
    return catalog.onBackupJob(callOff).getJob().getState() != BackupJob.State.DONE;
  }

  /** The job and the cluster's backups when this attempt began. */
  BackupJobReply begun() {
    return begun;
  }

  boolean isDone() {
    return begun.getJob().getState() == BackupJob.State.DONE;
  }

  BackupJob.Attempt name() {
    return begun.getJob().getAttempt();
  }

  BackupJobReply take(UnaryOperator<OnBackupJob.Builder> step) {
    job.requireWanted();
    return send(catalog, step);
  }

  /** The same, while the client is seen to wait. */
  BackupJobReply takeWhileAwaited(UnaryOperator<OnBackupJob.Builder> step) {
    return job.whileAwaited(checked -> send(checked, step));
  }

  void finish() {
    expectEnd();
    var _ = take(it -> it.setFinish(true));
  }

  /** Call this before a command that ends the job, so that no renewal takes that for a failure. */
  void expectEnd() {
    isEnding = true;
  }

  /**
   * Returns what to tell the client. A final error first ends the job, so that no other copy of the
   * request takes effect after it.
   */
  SpinecutException end(SpinecutException failure) {
    if (failure.retryable() || isDone()) {
      return failure;
    }
    expectEnd();
    try {
      var _ = send(catalog, it -> it.setRefuse(ending(failure, " (This key stays refused.)")));
      return failure;
    } catch (SpinecutException refused) {
      return refused;
    }
  }

  private void renew() {
    try {
      if (!isDone()) {
        var _ = take(it -> it);
      }
    } catch (SpinecutException e) {
      if (!isEnding && (!e.retryable() || e.code().equals(STOPPED))) {
        job.fail(e);
      }
    }
  }

  private BackupJobReply send(Catalog to, UnaryOperator<OnBackupJob.Builder> step) {
    return to.onBackupJob(step.apply(step(name().getJob()).setAttempt(name())).build());
  }

  private static OnBackupJob.Builder step(String id) {
    return OnBackupJob.newBuilder()
        .setAttempt(BackupJob.Attempt.newBuilder().setJob(id))
        .setLeaseMillis(LEASE.toMillis());
  }

  private static BackupJob.Ending.Builder ending(SpinecutException reason, String advice) {
    return BackupJob.Ending.newBuilder()
        .setKind(reason.kind().name())
        .setCode(reason.code())
        .setMessage(ByteString.copyFromUtf8(reason.getMessage() + advice));
  }

  @Override
  public void close() {
    renewal.close();
  }
}

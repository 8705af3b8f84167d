package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.RecentBackups;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * From format 8: the backups of the data and the restores, by key. Each takes effect once. Only its
 * latest attempt can commit, and only while that is leased, wanted, and of a token that is valid.
 */
final class BackupJobs {
  /** A target's listing may lag behind so many backups. */
  private static final int RECENT_BACKUPS = 32;

  private final Timeline timeline;
  private final TokenTable tokens;
  private final Restorations restorations;
  private final Reservations reservations;
  private final Table<BackupJob> jobs;
  private final Table<RecentBackups> recent;

  BackupJobs(
      Store store,
      Timeline timeline,
      TokenTable tokens,
      Restorations restorations,
      Reservations reservations) {
    this.timeline = timeline;
    this.tokens = tokens;
    this.restorations = restorations;
    this.reservations = reservations;
    jobs = new Table<>(store, "backup-job", BackupJob.parser());
    recent = new Table<>(store, "recent-backups", RecentBackups.parser());
  }

  BackupJobReply execute(Command command) {
    OnBackupJob step = command.getOnBackupJob();
    var reply = BackupJobReply.newBuilder();
    BackupJob job =
        switch (step.getStepCase()) {
          case BEGIN -> begin(step, command.getPrecondition().getTokenId());
          case CALL_OFF -> callOff(step);
          default -> take(step, reply);
        };
    jobs.put(job, job.getAttempt().getJob());
    for (RecentBackups.Entry entry : recent()) {
      reply.getRecentBuilder().addEntries(entry.toBuilder().setRunning(isRunning(entry)));
    }
    return reply.setJob(job).setRestore(reservations.restore()).build();
  }

  /** Returns the versions that have become visible or were already. */
  List<Version> restore(Command.Restore command) {
    if (!command.hasJob()) {
      return restorations.restore(command);
    }
    BackupJob job = running(command.getJob());
    if (!command.getBackup().isEmpty()) {
      restorations.stage(command);
      return List.of();
    }
    reservations.checkFree(command.getDocument());
    Version made = restorations.restore(command).getLast();
    jobs.put(
        job.toBuilder().setState(BackupJob.State.DONE).setUploadId(made.getUploadId()).build(),
        command.getJob().getJob());
    return List.of(made);
  }

  private BackupJob known(OnBackupJob step) {
    String id = step.getAttempt().getJob();
    return jobs.get(id)
        .orElseGet(() ->
            BackupJob.newBuilder()
                .setAttempt(BackupJob.Attempt.newBuilder().setJob(id))
                .setRequest(step.getBegin().getRequest())
                .build());
  }

  private BackupJob begin(OnBackupJob step, String tokenId) {
    BackupJob job = known(step);
    checkNotEnded(job);
    if (!job.getRequest().equals(step.getBegin().getRequest())) {
      throw Refusals.conflict(
          "SOURCE_CHANGED",
          "This Idempotency-Key was used with another target, backup or 'keep'. Use a new one.");
    }
    if (job.getState() == BackupJob.State.DONE) {
      return job;
    }
    BackupJob.Builder next = leased(job, step).setTokenId(tokenId);
    next.getAttemptBuilder().setNumber(job.getAttempt().getNumber() + 1);
    return next.build();
  }

  private BackupJob callOff(OnBackupJob step) {
    BackupJob job = known(step);
    if (job.getState() != BackupJob.State.OPEN) {
      return job;
    }
    return job.getListed()
        ? job.toBuilder().setState(BackupJob.State.DONE).build()
        : job.toBuilder().setState(BackupJob.State.ENDED).setEnding(step.getCallOff()).build();
  }

  private BackupJob take(OnBackupJob step, BackupJobReply.Builder reply) {
    BackupJob.Builder job = leased(running(step.getAttempt()), step);
    switch (step.getStepCase()) {
      case REFUSE -> job.setState(BackupJob.State.ENDED).setEnding(step.getRefuse());
      case ANNOUNCE -> announce(step.getAnnounce(), step.getAttempt());
      case DECIDE -> decide(job, step.getDecide());
      case LISTED -> job.setListed(true);
      case LOOK_UP ->
          reservations.get(step.getLookUp()).ifPresent(it -> reply.addReserved(it.getDocument()));
      case FINISH -> job.setState(BackupJob.State.DONE);
      case RESERVE -> reply.addAllReserved(restorations.reserve(step.getReserve()));
      case PUBLISH -> restorations.publish(step.getPublish());
      case DISCARD -> reservations.discard(step.getDiscard());
      case UNSTAGE -> reservations.unstage(step.getUnstage()).ifPresent(reply::addReserved);
      case BEGIN, CALL_OFF, STEP_NOT_SET -> {}
    }
    return job.build();
  }

  private BackupJob.Builder leased(BackupJob job, OnBackupJob step) {
    return job.toBuilder().setLeasedUntil(timeline.now() + step.getLeaseMillis());
  }

  private void announce(String id, BackupJob.Attempt attempt) {
    reservations.checkNone();
    List<RecentBackups.Entry> all = new ArrayList<>(recent());
    if (all.size() >= RECENT_BACKUPS) {
      all.stream().filter(it -> !isRunning(it)).findFirst().ifPresent(all::remove);
    }
    all.add(RecentBackups.Entry.newBuilder().setId(id).setAttempt(attempt).build());
    recent.put(RecentBackups.newBuilder().addAllEntries(all).build());
  }

  /** The first decision stands. */
  private void decide(BackupJob.Builder job, BackupJob.Summary summary) {
    if (job.hasSummary()) {
      return;
    }
    job.setSummary(summary);
    RecentBackups.Builder all = RecentBackups.newBuilder().addAllEntries(recent());
    for (RecentBackups.Entry.Builder entry : all.getEntriesBuilderList()) {
      if (entry.getAttempt().equals(job.getAttempt())) {
        entry.setCommitted(true);
      }
    }
    recent.put(all.build());
  }

  private List<RecentBackups.Entry> recent() {
    return recent.get().map(RecentBackups::getEntriesList).orElse(List.of());
  }

  private boolean isRunning(RecentBackups.Entry entry) {
    return leasedTo(entry.getAttempt()).isPresent();
  }

  private Optional<BackupJob> leasedTo(BackupJob.Attempt attempt) {
    return jobs.get(attempt.getJob())
        .filter(it -> it.getState() == BackupJob.State.OPEN && it.getAttempt().equals(attempt))
        .filter(it -> it.getLeasedUntil() > timeline.now());
  }

  private BackupJob running(BackupJob.Attempt attempt) {
    jobs.get(attempt.getJob()).ifPresent(BackupJobs::checkNotEnded);
    BackupJob job =
        leasedTo(attempt)
            .orElseThrow(() ->
                SpinecutException.unavailable(
                    "BACKUP_STOPPED", "its lease ran out, or another attempt took it over"));
    if (tokens.get(job.getTokenId()).map(Token::getRevoked).orElse(true)) {
      throw Refusals.tokenInvalid();
    }
    return job;
  }

  private static void checkNotEnded(BackupJob job) {
    if (job.getState() == BackupJob.State.ENDED) {
      BackupJob.Ending ending = job.getEnding();
      throw new SpinecutException(
          SpinecutException.Kind.valueOf(ending.getKind()),
          ending.getCode(),
          ending.getMessage().toStringUtf8());
    }
  }
}

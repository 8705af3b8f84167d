package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.PeerIds;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.catalog.proto.Testimony;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.ratis.server.RaftServer;

/**
 * Tells a voter whether a peer has applied entries of another history, as one has that was away
 * while the others went back in time. Raft can't tell, since the two may share their terms. Such a
 * peer often has the latest term, and would win every election, but could then commit nothing. So
 * two histories give each other no votes.
 */
final class Forks {
  /** What a follower has applied. */
  enum Verdict {
    OURS,
    /** It must not count, and it keeps its log until an operator has decided. */
    FOREIGN,
    /** An operator has given its history up, so it starts afresh. */
    ABANDONED
  }

  private final LogApplier applier;
  private final long restoredAt;
  private final Consumer<Testimony> report;
  private volatile long committedAtStart = Long.MAX_VALUE;

  /** {@code report} puts a testimony in the log, and does not wait. */
  Forks(LogApplier applier, long restoredAt, Consumer<Testimony> report) {
    this.applier = applier;
    this.restoredAt = restoredAt;
    this.report = report;
  }

  /** Notes how far the log, as it was found on disk, is known to be committed. */
  void started(RaftServer.Division division) {
    committedAtStart = division.getRaftLog().getLastCommittedIndex();
  }

  /** Until a voter has applied its log again, its mark may be from before a fork. */
  void requireReplayed(RaftServer.Division division) throws IOException {
    if (division.getInfo().getLastAppliedIndex() < committedAtStart) {
      throw new IOException("This voter is still applying its log");
    }
  }

  Mark ownMark() {
    return applier.lastMark();
  }

  /** Of two voters, the one that has applied more can always tell. */
  boolean contradicts(Mark applied) {
    Mark own = ownMark();
    return applied.getLineage() != 0
        && applied.getLineage() != own.getLineage()
        && applied.getIndex() <= own.getIndex()
        && !applier.ask(state -> state.hasApplied(applied)).orElse(true);
  }

  /**
   * Two restores of one file give the same IDs. So a voter that has applied nothing since its
   * restore has no election with one whose epoch began earlier. It does follow such a leader, since
   * it may have been restored late.
   */
  boolean barsElection(Mark applied) {
    return contradicts(applied)
        || (ownMark().getLineage() == 0
            && applied.getLineage() != 0
            && applied.getEpoch() < restoredAt);
  }

  /** In its reply the follower must have accepted this leader, or have found it foreign. */
  Verdict judge(RaftServer.Division leader, String follower, RaftReply reply) {
    Mark applied = reply.getApplied();
    if (!reply.getForeign() && !isForeign(leader, applied)) {
      return Verdict.OURS;
    }
    if (applier.ask(state -> state.hasGivenUp(applied)).orElse(false)) {
      return Verdict.ABANDONED;
    }
    if (applier.rollback().isEmpty() && leader.getInfo().isLeaderReady()) {
      report.accept(
          Testimony.newBuilder().setWitness(PeerIds.name(follower)).setMark(applied).build());
    }
    return Verdict.FOREIGN;
  }

  /** A follower may apply an entry before its leader does, but never one that the leader lacks. */
  private boolean isForeign(RaftServer.Division leader, Mark applied) {
    Mark own = applier.lastMark();
    if (applied.getLineage() == 0
        || (applied.getLineage() == own.getLineage() && applied.getIndex() <= own.getIndex())) {
      return false;
    }
    return applied.getIndex() > leader.getInfo().getLastAppliedIndex()
        ? applied.getIndex() >= leader.getRaftLog().getNextIndex()
        : !applier.ask(state -> state.hasApplied(applied)).orElse(true);
  }
}

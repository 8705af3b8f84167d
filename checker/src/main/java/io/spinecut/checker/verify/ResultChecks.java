package io.spinecut.checker.verify;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;

/**
 * Checks that a result, once it is described, stays until it is released. A download meets at most
 * one round of faults, so its copies need no repair.
 */
final class ResultChecks {
  private final Facts facts;
  private final Verdict verdict;

  ResultChecks(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
  }

  void run() {
    for (Event.Release release : facts.all(Event.Release.class)) {
      // The ID is unknown if its version was removed before it was asked.
      boolean unknown =
          release.reply().code().equals("NO_SUCH_QUERY")
              && facts.storedAt(release.id()) == Long.MAX_VALUE;
      Verifier.requireExplained(verdict, release, unknown);
    }
    for (Event.Page page : facts.all(Event.Page.class)) {
      check(page, page.id(), page.version());
    }
    for (Event.Download download : facts.all(Event.Download.class)) {
      check(download, download.id(), download.version());
    }
  }

  private void check(Event.Exchange read, String id, long version) {
    Reply reply = read.reply();
    if (facts.isStoredThroughout(id, reply)) {
      verdict.require(
          Promise.RESULTS_LAST,
          reply.status() != 404 && !reply.code().equals("RESULT_LOST"),
          "its rows were stored at " + facts.storedAt(id),
          read);
      if (reply.succeeded() && facts.wasRemoved(read.document(), version, reply.start())) {
        verdict.count("rows read after their version's removal");
      }
    }
  }
}

package io.spinecut.checker.verify;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Checks histories against the promises. It reads nothing but the history. */
public final class Verifier {
  static final String ANSWERED = "queries answered";
  static final String ACKNOWLEDGED = "ingests acknowledged";

  private Verifier() {}

  /** Adds what one history shows to the verdict. */
  public static void verify(List<Event> events, Verdict verdict) {
    int answered = verdict.counted(ANSWERED);
    Facts facts = new Facts(events);
    new DocumentChecks(facts, verdict).run();
    new QueryChecks(facts, verdict).run();
    new ContentChecks(facts, verdict).run();
    new ResultChecks(facts, verdict).run();
    new Coverage(facts, verdict).count();
    for (Event event : events) {
      switch (event) {
        case Event.Exchange exchange -> {
          Reply reply = exchange.reply();
          if (reply.status() == 0 || reply.status() >= 400) {
            verdict.count(
                reply.status() == 0
                    ? "requests without a reply"
                    : "replies " + reply.status() + " " + reply.code());
          }
        }
        case Event.Injection injection -> {
          verdict.count("faults");
          verdict.count("faults: " + injection.fault());
          verdict.require(
              Promise.RUN_IS_MEANINGFUL, injection.fired(), "a fault did not fire", injection);
        }
        case Event.Upgrade _ -> verdict.count("upgrades");
        case Event.Observation seen ->
            verdict.require(seen.promise(), seen.kept(), "at " + seen.time(), seen.detail());
      }
    }
    verdict.require(
        Promise.RUN_IS_MEANINGFUL,
        verdict.counted(ANSWERED) > answered,
        "no query was answered",
        events.size() + " events");
  }

  public static Verdict verify(List<Path> files) throws IOException {
    Verdict verdict = new Verdict();
    for (Path file : files) {
      verify(History.read(file), verdict);
    }
    return verdict;
  }

  /** An error must be retryable, or one of those that the history accounts for. */
  static void requireExplained(Verdict verdict, Event.Exchange exchange, boolean explained) {
    Reply reply = exchange.reply();
    if (reply.status() != 0 && reply.status() != 202 && !reply.succeeded()) {
      verdict.require(
          Promise.ONLY_RETRYABLE_ERRORS,
          reply.undecided() || explained,
          "a final error with no cause",
          exchange);
    }
  }

  static boolean saysMissing(Reply reply) {
    return reply.status() == 404
        && Set.of("NO_SUCH_DOCUMENT", "NO_SUCH_VERSION").contains(reply.code());
  }
}

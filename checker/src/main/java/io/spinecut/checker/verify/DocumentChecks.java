package io.spinecut.checker.verify;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Text;
import java.util.List;
import java.util.NavigableMap;

/** Checks ingests, removals and listings. */
final class DocumentChecks {
  private final Facts facts;
  private final Verdict verdict;

  DocumentChecks(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
  }

  void run() {
    facts.ingests().forEach(this::checkIngest);
    facts.all(Event.Listing.class).forEach(this::checkListing);
    facts
        .all(Event.Retain.class)
        .forEach(
            retain -> Verifier.requireExplained(verdict, retain, retain.reply().wasOvertaken()));
    for (Event.Remove remove : facts.all(Event.Remove.class)) {
      Verifier.requireExplained(
          verdict, remove, Verifier.saysMissing(remove.reply()) || remove.reply().wasOvertaken());
    }
  }

  private void checkIngest(List<Event.Ingest> attempts) {
    Event.Ingest first = null;
    for (Event.Ingest attempt : attempts) {
      Reply reply = attempt.reply();
      long version = first == null ? 0 : first.reply().version();
      boolean closed =
          reply.code().equals("UPLOAD_CLOSED") && facts.mayBeRemoved(attempt, version, reply.end());
      boolean raced =
          reply.code().equals("UPLOAD_SUPERSEDED") && overlapsAnother(attempt, attempts);
      boolean outrun =
          reply.code().equals("VERSION_MISMATCH")
              && attempt.ifMatch() != 0
              && attempts.stream().noneMatch(other -> other.reply().status() == 201)
              && facts.mostNewer(attempt.document(), attempt.ifMatch(), reply.end()) > 0;
      Verifier.requireExplained(
          verdict, attempt, closed || raced || outrun || namesFirstError(attempt));
      if (reply.status() != 201) {
        continue;
      }
      if (first == null) {
        first = attempt;
        verdict.count(Verifier.ACKNOWLEDGED);
        verdict.require(
            Promise.EXACT,
            !attempt.recipe().mustBeRefused(),
            "it stored a malformed source",
            attempt);
        checkNumber(attempt);
      } else {
        verdict.require(
            Promise.NO_SECOND_VERSION,
            reply.version() == version,
            "its key had made version " + version,
            attempt);
      }
    }
  }

  private static boolean namesFirstError(Event.Ingest attempt) {
    return attempt.recipe().mustBeRefused()
        && attempt.reply().code().startsWith("MISMATCHED_")
        && attempt
            .reply()
            .message()
            .contains("byte " + new Text(attempt.recipe()).firstError() + ":");
  }

  /** Whether the client itself had a second request under way for this upload. */
  private static boolean overlapsAnother(Event.Ingest attempt, List<Event.Ingest> attempts) {
    return attempts.stream()
        .anyMatch(other ->
            other.reply().start() > attempt.reply().start()
                && other.reply().start() < attempt.reply().end());
  }

  private void checkNumber(Event.Ingest ingest) {
    long version = ingest.reply().version();
    long begun = facts.begun(ingest);
    NavigableMap<Long, Event.Ingest> versions = facts.acknowledged(ingest.document());
    verdict.require(
        Promise.DURABLE,
        ingest.equals(versions.get(version)),
        "two ingests got one version",
        ingest);
    verdict.require(
        Promise.FRESH,
        versions.tailMap(version, false).values().stream()
            .allMatch(later -> later.reply().end() > begun),
        "a higher version was acknowledged before it began",
        ingest);
    if (ingest.ifMatch() != 0) {
      Long previous = versions.lowerKey(version);
      verdict.require(
          Promise.NO_LOST_UPDATE,
          version > ingest.ifMatch() && (previous == null || previous <= ingest.ifMatch()),
          "it followed version " + previous,
          ingest);
    }
  }

  private void checkListing(Event.Listing listing) {
    Reply reply = listing.reply();
    String document = listing.document();
    Verifier.requireExplained(verdict, listing, Verifier.saysMissing(reply));
    if (!reply.succeeded() && !Verifier.saysMissing(reply)) {
      return;
    }
    List<Long> listed = reply.versions();
    List<Long> certain = facts.certain(document, reply.start(), reply.end());
    verdict.require(
        Promise.DURABLE, listed.containsAll(certain), "it should list " + certain, listing);
    verdict.require(
        Promise.FRESH,
        listed.stream().noneMatch(version -> facts.wasRemoved(document, version, reply.start())),
        "it lists a removed version",
        listing);
    long strangers =
        listed.stream()
            .filter(version -> !facts.acknowledged(document).containsKey(version))
            .count();
    verdict.require(
        Promise.NO_SECOND_VERSION,
        strangers == 0 || strangers <= facts.unacknowledged(document).size(),
        "it lists more versions than there were ingests",
        listing);
  }
}

package io.spinecut.checker.verify;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Question;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks everything that was said about each query ID. */
final class QueryChecks {
  /** A query that ends so soon is pinned and answered by one write to the catalog. */
  private static final long SHORT_MICROS = 50_000;

  private final Facts facts;
  private final Verdict verdict;
  private final Map<String, List<Event.Cancel>> cancels;

  QueryChecks(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    cancels =
        facts.all(Event.Cancel.class).stream().collect(Collectors.groupingBy(Event.Cancel::id));
  }

  void run() {
    facts.all(Event.Query.class).stream()
        .collect(Collectors.groupingBy(Event.Query::id, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(this::checkId);
    for (Event.Cancel cancel : facts.all(Event.Cancel.class)) {
      Verifier.requireExplained(verdict, cancel, cancel.reply().code().equals("NO_SUCH_QUERY"));
    }
  }

  private void checkId(List<Event.Query> requests) {
    long submitted =
        requests.stream().mapToLong(query -> query.reply().start()).min().orElseThrow();
    List<Event.Cancel> cancelled = cancels.getOrDefault(requests.getFirst().id(), List.of());
    Event.Query pinned = null;
    Event.Query answered = null;
    List<Question> accepted = accepted(requests);
    verdict.require(
        Promise.ONCE, accepted.size() <= 1, "one ID took " + accepted, requests.getFirst());
    for (Event.Query query : requests) {
      Reply reply = query.reply();
      Verifier.requireExplained(verdict, query, isExplained(query, requests, cancelled));
      if (isPinned(reply)) {
        if (pinned == null) {
          pinned = query;
          checkFresh(query, submitted);
        } else {
          verdict.require(
              Promise.ONCE,
              reply.version() == pinned.reply().version()
                  && text(reply).equals(text(pinned.reply())),
              "its ID was pinned by " + pinned,
              query);
        }
      }
      if (reply.status() == 200) {
        checkExact(query, accepted.isEmpty() ? sentAs(text(reply), query, requests) : accepted);
        if (answered == null) {
          answered = query;
          verdict.count(Verifier.ANSWERED);
          if (reply.end() - submitted < SHORT_MICROS) {
            verdict.count("queries answered within 50 ms");
          }
        } else {
          verdict.require(
              Promise.ONCE,
              reply.answer().equals(answered.reply().answer()),
              "its ID had " + answered,
              query);
        }
      } else if (answered != null && answered.reply().end() < reply.start()) {
        boolean refused =
            reply.code().equals("QUERY_ID_CONFLICT") && lost(query, answered, accepted);
        verdict.require(
            Promise.ONCE,
            reply.undecided() || refused,
            "the answer is forgotten: " + answered,
            query);
      } else if (pinned != null && pinned.reply().end() < reply.start()) {
        verdict.require(
            Promise.ONCE, reply.status() != 404, "the ID or its version is forgotten", query);
      }
      if (Verifier.saysMissing(reply)) {
        checkMissing(query, submitted, pinned == null ? query.version() : pinned.reply().version());
      }
    }
    if (pinned != null && pinned.version() != 0) {
      // A removed version never returns, so the pin came first, whenever its reply did.
      for (Event.Query query : requests) {
        verdict.require(
            Promise.ONCE, !Verifier.saysMissing(query.reply()), "its ID had " + pinned, query);
      }
    }
    for (Event.Cancel cancel : cancelled) {
      boolean wasCancelled = cancel.reply().body().path("state").asText().equals("cancelled");
      verdict.require(
          Promise.ONCE,
          !wasCancelled || answered == null,
          "it was cancelled, yet has " + answered,
          cancel);
    }
  }

  private static boolean isPinned(Reply reply) {
    return reply.status() == 200 || (reply.status() == 202 && reply.version() != 0);
  }

  /** Questions that differ only in their parameters have one text, so a reply can't name them. */
  private static List<Question> accepted(List<Event.Query> requests) {
    return requests.stream()
        .filter(query -> query.put() && isPinned(query.reply()))
        .map(Event.Query::question)
        .distinct()
        .toList();
  }

  /** A GET shows whichever of the queries sent under its ID won. */
  private List<Question> sentAs(String text, Event.Query get, List<Event.Query> requests) {
    List<Question> sent =
        requests.stream().filter(it -> text(it).equals(text)).map(Event.Query::question).toList();
    return sent.isEmpty() ? List.of(get.question()) : sent;
  }

  /** Whether the ID may belong to another query than this one. */
  private boolean lost(Event.Query query, Event.Query answered, List<Question> accepted) {
    return accepted.isEmpty() && query.question().parameters().isEmpty()
        ? !text(query).equals(text(answered.reply()))
        : !accepted.contains(query.question());
  }

  private static String text(Reply reply) {
    return reply.body().path("query").asText();
  }

  private String text(Event.Query query) {
    return query.question().text(facts.isJson(query.document()));
  }

  private static boolean isExplained(
      Event.Query query, List<Event.Query> requests, List<Event.Cancel> cancels) {
    long end = query.reply().end();
    return switch (query.reply().code()) {
      case "QUERY_CANCELLED" -> cancels.stream().anyMatch(cancel -> cancel.reply().start() < end);
      case "QUERY_ID_CONFLICT" ->
          requests.stream()
              .anyMatch(other ->
                  other.reply().start() < end && !other.question().equals(query.question()));
      case "NO_SUCH_QUERY" -> !query.put();
      default -> Verifier.saysMissing(query.reply());
    };
  }

  private void checkFresh(Event.Query query, long submitted) {
    long version = query.reply().version();
    if (query.version() == 0) {
      List<Long> certain = facts.certain(query.document(), submitted, query.reply().end());
      verdict.require(
          Promise.FRESH,
          certain.isEmpty() || version >= certain.getLast(),
          "it came after versions " + certain,
          query);
    } else {
      verdict.require(Promise.EXACT, version == query.version(), "it read another version", query);
    }
    verdict.require(
        Promise.FRESH,
        !facts.wasRemoved(query.document(), version, submitted),
        "its version had been removed",
        query);
  }

  private void checkExact(Event.Query query, List<Question> possible) {
    Reply reply = query.reply();
    List<Question> questions = query.put() ? List.of(query.question()) : possible;
    Predicate<Event.Ingest> matches =
        ingest ->
            facts.begun(ingest) < reply.end()
                && questions.stream()
                    .anyMatch(it -> facts.answer(ingest, it).equals(reply.answer()));
    Event.Ingest source = facts.acknowledged(query.document()).get(reply.version());
    if (source != null) {
      verdict.require(
          Promise.EXACT,
          matches.test(source),
          "the answer is " + facts.answer(source, questions.getFirst()),
          query);
    } else if (facts.unacknowledged(query.document()).stream().anyMatch(matches)) {
      verdict.count("answers from a version whose acknowledgement was lost");
    } else {
      boolean twice = facts.acknowledged(query.document()).values().stream().anyMatch(matches);
      verdict.require(
          twice ? Promise.NO_SECOND_VERSION : Promise.EXACT,
          false,
          "no ingest made its version",
          query);
    }
  }

  private void checkMissing(Event.Query query, long submitted, long version) {
    List<Long> certain = facts.certain(query.document(), submitted, query.reply().end());
    verdict.require(
        Promise.DURABLE,
        version == 0 ? certain.isEmpty() : !certain.contains(version),
        "there are versions " + certain,
        query);
  }
}

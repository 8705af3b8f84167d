package io.spinecut.checker.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Question;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the requests that took the less common paths, which a verdict would say nothing about if
 * there were none.
 */
final class Coverage {
  /** The most that these take without an exchange. */
  private static final Map<Question.Kind, Integer> PLAIN_SUPERSTEPS =
      Map.of(
          Question.Kind.DISTINCT,
          2,
          Question.Kind.DISTINCT_BY_GROUP,
          2,
          Question.Kind.LOOK_UP,
          6,
          Question.Kind.MEDIANS,
          4);

  private final Facts facts;
  private final Verdict verdict;

  Coverage(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
  }

  void count() {
    Set<String> answered = new HashSet<>();
    Map<List<Object>, Event.Query> lastOfForm = new HashMap<>();
    for (Event.Query query : facts.all(Event.Query.class)) {
      if (query.reply().status() == 200 && answered.add(query.id())) {
        countExchange(query);
        if (query.reply().body().at("/stats/reused").asBoolean()) {
          count("reused answers", query.reply());
        }
        List<Object> form =
            List.of(query.reply().coordinator(), query.document(), query.question().kind());
        if (lastOfForm.put(form, query) instanceof Event.Query last
            && last.reply().end() > query.reply().start()
            && !last.question().equals(query.question())) {
          count("queries beside one of their form", query.reply());
        }
      }
    }
    countResults();
  }

  private void countExchange(Event.Query query) {
    JsonNode stats = query.reply().body().path("stats");
    if (stats.path("supersteps").asInt()
        > PLAIN_SUPERSTEPS.getOrDefault(query.question().kind(), Integer.MAX_VALUE)) {
      count("queries with an exchange", query.reply());
      Set<Integer> seen = new HashSet<>();
      if (stats
          .path("timeline")
          .valueStream()
          .anyMatch(step ->
              !seen.add(step.path("superstep").asInt())
                  && step.path("retriedTasks").equals(step.path("tasks")))) {
        verdict.count("exchanges whose lost inputs were computed again");
      }
    }
  }

  private void countResults() {
    Set<String> inFiles = new HashSet<>();
    for (Event.Result result : facts.all(Event.Result.class)) {
      if (result.reply().resultBytesInFiles() > 0) {
        inFiles.add(result.id());
        count("results stored in files", result.reply());
      }
    }
    Set<String> broken = new HashSet<>();
    for (Event.Download download : facts.all(Event.Download.class)) {
      if (!download.reply().succeeded()) {
        broken.add(download.id());
        continue;
      }
      if (inFiles.contains(download.id())) {
        count("ranges read from files", download.reply());
      }
      if (broken.remove(download.id()) && download.offset() > 0) {
        verdict.count("downloads resumed after a failure");
      }
    }
  }

  private void count(String what, Reply reply) {
    verdict.count(what);
    if (facts.metFault(reply)) {
      verdict.count(what + ", during a fault");
    }
  }
}

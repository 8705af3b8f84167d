package io.spinecut.checker.verify;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Tree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a history says happened to each document, arranged for look-up. */
final class Facts {
  private final List<Event> events;
  private final Set<String> jsonDocuments = new HashSet<>();
  private final Map<String, List<Event.Ingest>> attempts = new LinkedHashMap<>();
  private final Map<String, NavigableMap<Long, Event.Ingest>> acknowledged = new HashMap<>();
  private final Map<String, List<Event.Remove>> removals = new HashMap<>();
  private final List<Event.Retain> retentions;
  private final List<Event.Injection> injections;
  private final Map<String, List<Event.Ingest>> unacknowledged = new HashMap<>();
  private final Map<String, Long> answered = new HashMap<>();
  private final Map<String, Long> stored = new HashMap<>();
  private final Map<String, Long> released = new HashMap<>();
  private final long upgraded;
  private final Map<Recipe, Tree> trees =
      new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Recipe, Tree> eldest) {
          return size() > 32;
        }
      };

  Facts(List<Event> events) {
    this.events = events;
    retentions = all(Event.Retain.class).stream().filter(it -> !it.reply().wasOvertaken()).toList();
    injections =
        events.stream()
            .filter(Event.Injection.class::isInstance)
            .map(Event.Injection.class::cast)
            .toList();
    for (Event.Ingest ingest : all(Event.Ingest.class)) {
      attempts.computeIfAbsent(ingest.key(), _ -> new ArrayList<>()).add(ingest);
      if (ingest.recipe().json()) {
        jsonDocuments.add(ingest.document());
      }
      if (ingest.reply().status() == 201) {
        acknowledged(ingest.document()).putIfAbsent(ingest.reply().version(), ingest);
      }
    }
    for (Event.Remove remove : all(Event.Remove.class)) {
      if (!remove.reply().wasOvertaken()) {
        removals(remove.document()).add(remove);
      }
    }
    for (Event.Page page : all(Event.Page.class)) {
      if (page.reply().succeeded()) {
        answered.putIfAbsent(page.id(), page.reply().end());
      }
    }
    for (Event.Result result : all(Event.Result.class)) {
      if (result.reply().succeeded()) {
        stored.putIfAbsent(result.id(), result.reply().end());
      }
    }
    for (Event.Release release : all(Event.Release.class)) {
      released.merge(release.id(), release.reply().start(), Math::min);
    }
    upgraded =
        events.stream()
            .mapToLong(event -> event instanceof Event.Upgrade(long time) ? time : Long.MIN_VALUE)
            .max()
            .orElse(Long.MIN_VALUE);
  }

  /** In the order of their replies. */
  <T extends Event.Exchange> List<T> all(Class<T> type) {
    return events.stream()
        .filter(type::isInstance)
        .map(type::cast)
        .sorted(Comparator.comparingLong(exchange -> exchange.reply().end()))
        .toList();
  }

  /** Each ingest's attempts. */
  Collection<List<Event.Ingest>> ingests() {
    return attempts.values();
  }

  /** The first acknowledgement of each version. */
  NavigableMap<Long, Event.Ingest> acknowledged(String document) {
    return acknowledged.computeIfAbsent(document, _ -> new TreeMap<>());
  }

  private List<Event.Remove> removals(String document) {
    return removals.computeIfAbsent(document, _ -> new ArrayList<>());
  }

  long begun(Event.Ingest ingest) {
    return attempts.getOrDefault(ingest.key(), List.of(ingest)).stream()
        .mapToLong(attempt -> attempt.reply().start())
        .min()
        .orElseThrow();
  }

  /** Ingests that may have committed without anyone hearing of it. */
  List<Event.Ingest> unacknowledged(String document) {
    return unacknowledged.computeIfAbsent(
        document,
        _ ->
            attempts.values().stream()
                .filter(tries ->
                    tries.stream()
                        .noneMatch(attempt -> attempt.reply().code().equals("VERSION_MISMATCH")))
                .filter(
                    tries -> tries.stream().noneMatch(attempt -> attempt.reply().status() == 201))
                .map(List::getFirst)
                .filter(ingest ->
                    ingest.document().equals(document) && !ingest.recipe().mustBeRefused())
                .toList());
  }

  /** The most versions above this one that can have been committed by this time. */
  long mostNewer(String document, long version, long time) {
    return Stream.concat(
            acknowledged(document).tailMap(version, false).values().stream(),
            unacknowledged(document).stream())
        .filter(ingest -> begun(ingest) < time)
        .count();
  }

  private long fewestNewer(String document, long version, long time) {
    return acknowledged(document).tailMap(version, false).values().stream()
        .filter(ingest -> ingest.reply().end() < time)
        .count();
  }

  /**
   * The versions acknowledged before {@code from} that no removal could have taken by {@code to}.
   */
  List<Long> certain(String document, long from, long to) {
    return acknowledged(document).values().stream()
        .filter(ingest ->
            ingest.reply().end() < from && !mayBeRemoved(ingest, ingest.reply().version(), to))
        .map(ingest -> ingest.reply().version())
        .toList();
  }

  /** Whether a removal sent by this time could have taken the upload, or the version it became. */
  boolean mayBeRemoved(Event.Ingest ingest, long version, long time) {
    for (Event.Remove remove : removals(ingest.document())) {
      Reply reply = remove.reply();
      boolean covers =
          remove.version() == 0
              ? reply.undecided() || reply.end() > begun(ingest)
              : remove.version() == version;
      if (covers && reply.start() < time) {
        return true;
      }
    }
    return version != 0
        && retentions.stream()
            .anyMatch(retain ->
                retain.document().equals(ingest.document())
                    && retain.reply().start() < time
                    && mostNewer(ingest.document(), version, time) >= retain.keep());
  }

  /** Whether the version's removal was acknowledged before this time. */
  boolean wasRemoved(String document, long version, long time) {
    Event.Ingest ingest = acknowledged(document).get(version);
    for (Event.Remove remove : removals(document)) {
      Reply reply = remove.reply();
      boolean followsIngest =
          remove.version() == 0 && ingest != null && ingest.reply().end() < reply.start();
      if (reply.succeeded()
          && reply.end() < time
          && (followsIngest || reply.versions().contains(version))) {
        return true;
      }
    }
    return retentions.stream()
        .anyMatch(retain ->
            retain.document().equals(document)
                && retain.reply().succeeded()
                && retain.reply().end() < time
                && fewestNewer(document, version, time) >= retain.keep());
  }

  /** When a table's rows were first described as stored, or {@link Long#MAX_VALUE}. */
  long storedAt(String id) {
    return stored.getOrDefault(id, Long.MAX_VALUE);
  }

  /** Whether a table's rows were stored before the request, and not released before its end. */
  boolean isStoredThroughout(String id, Reply reply) {
    return storedAt(id) < reply.start() && reply.end() < released.getOrDefault(id, Long.MAX_VALUE);
  }

  boolean wasAnsweredByEarlierRelease(String id) {
    return answered.getOrDefault(id, Long.MAX_VALUE) < upgraded;
  }

  /** Whether a fault was in force at some moment of the request. */
  boolean metFault(Reply reply) {
    return injections.stream()
        .anyMatch(fault -> fault.start() < reply.end() && reply.start() < fault.end());
  }

  boolean isJson(String document) {
    return jsonDocuments.contains(document);
  }

  String answer(Event.Ingest ingest, Question question) {
    return question.answer(tree(ingest));
  }

  Tree tree(Event.Ingest ingest) {
    return trees.computeIfAbsent(ingest.recipe(), Tree::new);
  }
}

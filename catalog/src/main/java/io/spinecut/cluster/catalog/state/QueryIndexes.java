package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command.QueryName;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import java.util.List;
import java.util.stream.Stream;

/** Finds queries across users. It has only those that record their token, as format 7 does. */
final class QueryIndexes {
  /** By token. A query that is answered with its pin is never here. */
  private final Table<QueryName> running;

  /** Those that are in their user's history, newest first. */
  private final Table<QueryName> recent;

  QueryIndexes(Store store) {
    running = new Table<>(store, "running-query", QueryName.parser());
    recent = new Table<>(store, "recent-query", QueryName.parser());
  }

  void listed(QueryEntry entry) {
    if (hasToken(entry)) {
      recent.put(nameOf(entry), recentKey(entry));
    }
  }

  void started(QueryEntry entry) {
    if (hasToken(entry)) {
      running.put(nameOf(entry), runningKey(entry));
    }
  }

  /** Takes the entry as it was before it ended. */
  void ended(QueryEntry entry) {
    if (hasToken(entry) && entry.getState() == QueryEntry.State.RUNNING) {
      running.delete(runningKey(entry));
    }
  }

  void expired(QueryEntry entry) {
    ended(entry);
    if (hasToken(entry)) {
      recent.delete(recentKey(entry));
    }
  }

  List<QueryName> runningUnder(String tokenId) {
    return running.values(tokenId);
  }

  /** Those that are running, and then the newest of the others. */
  List<QueryName> runningAndRecent() {
    return Stream.concat(
            running.first(Conventions.LISTED_RUNNING_QUERIES).stream(),
            recent.first(Conventions.RECENT_QUERIES).stream())
        .distinct()
        .toList();
  }

  private static boolean hasToken(QueryEntry entry) {
    return !entry.getTokenId().isEmpty();
  }

  private static QueryName nameOf(QueryEntry entry) {
    return QueryName.newBuilder().setUser(entry.getUser()).setId(entry.getId()).build();
  }

  private static String[] runningKey(QueryEntry entry) {
    return new String[] {entry.getTokenId(), entry.getUser(), entry.getId()};
  }

  private static String[] recentKey(QueryEntry entry) {
    return new String[] {Table.ordered(Long.MAX_VALUE - entry.getOrder())};
  }
}

package io.spinecut.client;

import org.jspecify.annotations.Nullable;

/**
 * A query to run.
 *
 * @param id yields at most one answer, however often and wherever it is sent
 * @param version null for the latest when the ID is first seen
 * @param limit how many rows of a table come with the answer; null for the cluster's default
 */
public record QueryRequest(
    String id, String document, String query, @Nullable Long version, @Nullable Integer limit) {

  /** A query of the latest version, under a new ID. */
  public static QueryRequest of(String document, String query) {
    return new QueryRequest(Ids.next(), document, query, null, null);
  }

  public QueryRequest withId(String newId) {
    return new QueryRequest(newId, document, query, version, limit);
  }

  public QueryRequest withVersion(long newVersion) {
    return new QueryRequest(id, document, query, newVersion, limit);
  }

  public QueryRequest withLimit(int newLimit) {
    return new QueryRequest(id, document, query, version, newLimit);
  }
}

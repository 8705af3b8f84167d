package io.spinecut.client;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query to run.
 *
 * @param id yields at most one answer, however often and wherever it is sent
 * @param version null for the latest when the ID is first seen
 * @param limit how many rows of a table come with the answer; null for the cluster's default
 * @param parameters the values of the external variables: strings, numbers, Booleans or lists of
 *     them
 * @param reuse whether the answer may come from an equal query on the same version
 * @param asOf null for now; otherwise "latest" means, for every document, what it did at this time
 * @param projections whether it may read any, which never changes its answer
 */
public record QueryRequest(
    String id,
    String document,
    String query,
    @Nullable Long version,
    @Nullable Integer limit,
    Map<String, ?> parameters,
    boolean reuse,
    @Nullable Instant asOf,
    boolean projections) {
  /** A query that may read projections. */
  public QueryRequest(
      String id,
      String document,
      String query,
      @Nullable Long version,
      @Nullable Integer limit,
      Map<String, ?> parameters,
      boolean reuse,
      @Nullable Instant asOf) {
    this(id, document, query, version, limit, parameters, reuse, asOf, true);
  }

  /** A query as of now. */
  public QueryRequest(
      String id,
      String document,
      String query,
      @Nullable Long version,
      @Nullable Integer limit,
      Map<String, ?> parameters,
      boolean reuse) {
    this(id, document, query, version, limit, parameters, reuse, null);
  }

  /** A query whose answer may be reused. */
  public QueryRequest(
      String id,
      String document,
      String query,
      @Nullable Long version,
      @Nullable Integer limit,
      Map<String, ?> parameters) {
    this(id, document, query, version, limit, parameters, true);
  }

  /** A query with no external variables. */
  public QueryRequest(
      String id, String document, String query, @Nullable Long version, @Nullable Integer limit) {
    this(id, document, query, version, limit, Map.of());
  }

  /** A query of the latest version, under a new ID. */
  public static QueryRequest of(String document, String query) {
    return new QueryRequest(Ids.next(), document, query, null, null);
  }

  public QueryRequest withId(String newId) {
    return new QueryRequest(
        newId, document, query, version, limit, parameters, reuse, asOf, projections);
  }

  public QueryRequest withVersion(long newVersion) {
    return new QueryRequest(
        id, document, query, newVersion, limit, parameters, reuse, asOf, projections);
  }

  public QueryRequest withLimit(int newLimit) {
    return new QueryRequest(
        id, document, query, version, newLimit, parameters, reuse, asOf, projections);
  }

  public QueryRequest withParameters(Map<String, ?> values) {
    return new QueryRequest(id, document, query, version, limit, values, reuse, asOf, projections);
  }

  public QueryRequest withReuse(boolean allowed) {
    return new QueryRequest(
        id, document, query, version, limit, parameters, allowed, asOf, projections);
  }

  public QueryRequest withProjections(boolean allowed) {
    return new QueryRequest(id, document, query, version, limit, parameters, reuse, asOf, allowed);
  }
}

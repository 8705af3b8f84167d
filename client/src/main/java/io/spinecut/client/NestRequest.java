package io.spinecut.client;

import org.jspecify.annotations.Nullable;

/**
 * A tree to make from flat rows.
 *
 * @param id makes at most one version, however often it is sent
 * @param document has the rows
 * @param into gets the tree as a new version
 * @param rows a query that selects JSON objects or XML elements
 * @param rowId an expression that starts at a row, and gives its id
 * @param parentId the same for its parent's
 * @param children the key of a JSON row's children; null for "children"
 * @param version of the rows; null for the latest
 * @param ifVersion store it only if this is still the latest version of {@code into}
 */
public record NestRequest(
    String id,
    String document,
    String into,
    String rows,
    String rowId,
    String parentId,
    @Nullable String children,
    @Nullable Long version,
    @Nullable Long ifVersion) {
  /** A request for the latest version's rows, under a new ID. */
  public static NestRequest of(
      String document, String into, String rows, String rowId, String parentId) {
    return new NestRequest(Ids.next(), document, into, rows, rowId, parentId, null, null, null);
  }

  public NestRequest withId(String newId) {
    return new NestRequest(
        newId, document, into, rows, rowId, parentId, children, version, ifVersion);
  }

  public NestRequest withChildren(String key) {
    return new NestRequest(id, document, into, rows, rowId, parentId, key, version, ifVersion);
  }

  public NestRequest withVersion(long number) {
    return new NestRequest(id, document, into, rows, rowId, parentId, children, number, ifVersion);
  }
}

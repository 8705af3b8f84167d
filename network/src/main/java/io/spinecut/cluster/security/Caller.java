package io.spinecut.cluster.security;

import io.spinecut.tree.NameGlob;

/**
 * Whose token came with a request.
 *
 * @param documents a glob of those that the token is for, or empty for all
 * @param expiresAt the token's end in milliseconds since 1970, or 0 for none
 */
public record Caller(String name, Role role, String documents, long expiresAt) {
  public Caller(String name, Role role, String documents) {
    this(name, role, documents, 0);
  }

  public Caller(String name, Role role) {
    this(name, role, "");
  }

  /**
   * The owner of the caller's queries, results and uploads. Each glob makes another, so that a
   * token sees nothing of what a wider one of the same person did.
   */
  public String user() {
    return documents.isEmpty() ? name : name + ":" + documents;
  }

  public boolean sees(String document) {
    return documents.isEmpty() || NameGlob.matches(documents, document);
  }
}

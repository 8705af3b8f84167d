package io.spinecut.cluster.security;

import io.spinecut.tree.NameGlob;

/**
 * Whose token came with a request.
 *
 * @param documents a glob of those that the token is for, or empty for all
 * @param writes if not empty, a glob of the only ones that it may change. It sees those as well
 * @param expiresAt the token's end in milliseconds since 1970, or 0 for none
 */
public record Caller(String name, Role role, String documents, String writes, long expiresAt) {
  public Caller(String name, Role role, String documents) {
    this(name, role, documents, "", 0);
  }

  public Caller(String name, Role role) {
    this(name, role, "");
  }

  /**
   * The owner of the caller's queries, results and uploads. Other globs make another, so that a
   * token can neither see nor finish what a wider one of the same person began.
   */
  public String user() {
    String globs = writes.isEmpty() ? documents : documents + ":" + writes;
    return globs.isEmpty() ? name : name + ":" + globs;
  }

  /** The person's name in what {@link #user} gives. */
  public static String nameIn(String user) {
    return user.split(":", 2)[0];
  }

  /** The globs of the documents that it sees, with commas between, or empty for all. */
  public String visible() {
    return documents.isEmpty() || writes.isEmpty() ? documents : documents + "," + writes;
  }

  /** Whether the token's globs allow a change of this document. Its role must allow it too. */
  public boolean mayChange(String document) {
    return writes.isEmpty() ? sees(document) : NameGlob.matches(writes, document);
  }

  public boolean sees(String document) {
    return documents.isEmpty() || NameGlob.matchesAny(visible(), document);
  }
}

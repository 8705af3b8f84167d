package io.spinecut.tree.error;

import org.jspecify.annotations.Nullable;

/**
 * A failure that a user sees: a stable code, who can fix it, and a message that names the cause.
 */
public final class SpinecutException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What went wrong, which decides the HTTP status and the exit status. */
  public enum Kind {
    /** The document, query or request is wrong, or past a stated limit. */
    INVALID,
    NOT_FOUND,
    CONFLICT,
    EXPIRED,
    UNAUTHENTICATED,
    FORBIDDEN,
    CANCELLED,
    /** Retryable: too much is running. */
    OVERLOADED,
    /** Retryable: a node or a copy is out of reach. */
    UNAVAILABLE,
    /** Retryable on another copy: stored bytes failed their checksum. */
    CORRUPT,
    INTERNAL
  }

  private final Kind kind;
  private final String code;

  public SpinecutException(Kind kind, String code, String message) {
    this(kind, code, message, null);
  }

  public SpinecutException(Kind kind, String code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
    this.code = code;
  }

  public static SpinecutException invalid(String code, String message) {
    return new SpinecutException(Kind.INVALID, code, message);
  }

  public static SpinecutException unavailable(String code, String message) {
    return new SpinecutException(Kind.UNAVAILABLE, code, message);
  }

  public Kind kind() {
    return kind;
  }

  /** A stable name in upper snake case, such as {@code MISMATCHED_TAG}. */
  public String code() {
    return code;
  }

  public boolean retryable() {
    return kind == Kind.OVERLOADED || kind == Kind.UNAVAILABLE || kind == Kind.CORRUPT;
  }
}

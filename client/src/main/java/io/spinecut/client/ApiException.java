package io.spinecut.client;

import org.jspecify.annotations.Nullable;

/** A request that the cluster refused, or that no coordinator could serve in time. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private final boolean retryable;

  public ApiException(
      int status, String code, String message, boolean retryable, @Nullable Throwable cause) {
    super(message, cause);
    this.status = status;
    this.code = code;
    this.retryable = retryable;
  }

  /** The HTTP status, or 0 if there was no reply. */
  public int status() {
    return status;
  }

  /** A stable name in upper snake case, such as {@code MISMATCHED_TAG}. */
  public String code() {
    return code;
  }

  /** Whether the same request, under the same ID, may succeed later. */
  public boolean retryable() {
    return retryable;
  }
}

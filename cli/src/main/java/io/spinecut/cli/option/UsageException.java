package io.spinecut.cli.option;

/** The command was called wrongly, in a way that only shows once it runs. Exit status 2. */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UsageException(String message) {
    super(message);
  }
}

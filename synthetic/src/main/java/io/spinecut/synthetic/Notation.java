package io.spinecut.synthetic;

import java.util.Locale;

/** The text formats that a synthetic document can be written in. */
public enum Notation {
  XML,
  JSON,
  JSONL;

  /** The name that {@code --format} takes. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

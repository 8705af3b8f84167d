package io.spinecut.query.compile;

import io.spinecut.query.plan.Output;
import io.spinecut.tree.Profile;

/** Translates a query into operators. */
public final class Compiler {
  private Compiler() {}

  public static Compiler of(String text) {
    return new Compiler();
  }

  @SuppressWarnings("DoNotCallSuggester")
  public Output compile(Profile profile) {
    throw new UnsupportedOperationException("no translation yet");
  }
}

package io.spinecut.query.compile;

import io.spinecut.query.syntax.FunctionDeclaration;
import java.util.List;

/** Translates calls of the user's recursive functions, which can't be inlined. */
final class Folds {
  private final CallGraph calls;

  Folds(CallGraph calls) {
    this.calls = calls;
  }

  @SuppressWarnings("DoNotCallSuggester")
  Value call(Context context, FunctionDeclaration function, List<Value> arguments) {
    throw Refusal.unsupported(
        "recursion isn't supported: "
            + calls.cycleOf(function).getFirst().name()
            + " calls itself");
  }
}

package io.spinecut.query.lower;

import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.plan.Arguments;
import io.spinecut.query.plan.Output;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;

/** Lowers a logical plan to operators. */
public final class Compiler {
  private Compiler() {}

  /**
   * The operators depend only on the answers that the profile gives, and on what is decided about
   * the arguments.
   *
   * @throws SpinecutException if the query is past a limit, or can't run in linear time
   */
  public static Output lower(Program plan, AnswerForm form, Profile profile, Arguments arguments) {
    return DeepStack.run(
        plan,
        () -> {
          try {
            return inEitherView(plan, profile, form, arguments);
          } catch (SpinecutException e) {
            if (profile instanceof AnyDocument) {
              throw e;
            }
            // A simplification can hide from a later rule the form that it accepts.
            return inEitherView(plan, AnyDocument.like(profile), form, arguments);
          }
        });
  }

  private static Output inEitherView(
      Program plan, Profile profile, AnswerForm form, Arguments arguments) {
    try {
      return attempt(plan, new Compilation(arguments, profile, form, false), form);
    } catch (Compilation.ExpandedViewNeeded _) {
      return attempt(plan, new Compilation(arguments, profile, form, true), form);
    }
  }

  private static Output attempt(Program plan, Compilation compilation, AnswerForm form) {
    return Effort.bounded(() ->
        compilation.at(
            plan.body().position(),
            () -> {
              Context context = Context.outermost(compilation);
              Value value = new Translator(plan).translate(context, plan.body());
              Output.Result result = Results.of(context, value, form);
              return new Output(result, compilation.checks(), compilation.isExpanded());
            }));
  }
}

package io.spinecut.query.lower;

import io.spinecut.query.analyze.Views;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Output;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Lowers a logical plan to operators. */
public final class Compiler {
  private Compiler() {}

  /**
   * The operators depend only on the answers that the profile gives, and on what is decided about
   * the arguments. What can be lowered for {@link AnyDocument} can be lowered for every profile.
   *
   * @throws SpinecutException if the query is past a limit, or can't run in linear time
   */
  public static Output lower(
      Program plan,
      AnswerForm form,
      SetPlan sets,
      Guarding guarding,
      ExactChecks exactChecks,
      Profile profile,
      Arguments arguments) {
    return compile(plan, form, sets, guarding, exactChecks, profile, arguments).output;
  }

  /**
   * The operators for any document that gather sets by key, or null if the query has no such set.
   */
  public static @Nullable Output lowerByKey(Program plan, Arguments arguments) {
    Lowered lowered =
        compile(
            plan,
            AnswerForm.EITHER,
            SetPlan.BY_KEY,
            Guarding.SHORT_GUARDS,
            ExactChecks.NONE,
            AnyDocument.AT_ALL,
            arguments);
    return lowered.gathersByKey ? lowered.output : null;
  }

  private record Lowered(Output output, boolean gathersByKey) {}

  private static Lowered compile(
      Program plan,
      AnswerForm form,
      SetPlan sets,
      Guarding guarding,
      ExactChecks exactChecks,
      Profile profile,
      Arguments arguments) {
    try {
      return DeepStack.run(
          DeepStack.isNeededFor(plan),
          () ->
              Effort.bounded(() ->
                  lowerInSomeView(
                      plan,
                      form,
                      sets,
                      profile,
                      (how, expanded) ->
                          new Compilation(
                              arguments,
                              profile,
                              form,
                              how,
                              guarding,
                              exactChecks,
                              expanded,
                              plan))));
    } catch (Refusal refusal) {
      throw refusal.at(arguments.pointAt(plan.body().position()));
    }
  }

  private static Lowered lowerInSomeView(
      Program plan,
      AnswerForm form,
      SetPlan sets,
      Profile profile,
      BiFunction<SetPlan, Boolean, Compilation> start) {
    Compilation compilation = start.apply(sets, Views.needsExpanded(plan, profile));
    for (SetPlan how = sets; ; ) {
      try {
        return lower(plan, compilation, form);
      } catch (Compilation.NeedsExpandedView _) {
        compilation = start.apply(how, true);
      } catch (Refusal | SpinecutException refusal) {
        // The query was accepted in its form with pairs.
        if (!compilation.hasLookedUp()) {
          throw refusal;
        }
        how = SetPlan.IN_PLACE_WITH_PAIRS;
        compilation = start.apply(how, compilation.isExpanded());
      }
    }
  }

  private static Lowered lower(Program plan, Compilation compilation, AnswerForm form) {
    Context context = Context.outermost(compilation);
    Output.Result result =
        Results.of(context, new Translator(plan).translate(context, plan.body()), form);
    if (compilation.lacksRows()) {
      compilation.restartInExpandedView();
    }
    Output output =
        new Output(
            result, compilation.checks(), compilation.isExpanded(), compilation.hasSpeculated());
    if (compilation.nextTable() > 0) {
      if (!compilation.hasCarefulPairs()) {
        JoinTable.dropUnseenOrders(output);
      }
      JoinTable.dropUnread(output.roots(), compilation.sides());
    }
    return new Lowered(output, compilation.gathersByKey());
  }
}

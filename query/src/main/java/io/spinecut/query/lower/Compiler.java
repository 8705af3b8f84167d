package io.spinecut.query.lower;

import io.spinecut.query.analyze.Hints;
import io.spinecut.query.analyze.Misreading;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.plan.Output;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.error.SpinecutException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An accepted query, which can be translated into operators for any document. Whether a query is
 * accepted, and whether its answer is a scalar or a table, never depends on the document.
 */
public final class Compiler {
  private static final Profile ANY_DOCUMENT = new AnyDocument(EnumSet.allOf(JsonType.class));

  /** Any document whose elements have only these types. */
  private record AnyDocument(Set<JsonType> types) implements Profile {

    @Override
    public boolean mayOccur(LabelTest test) {
      return true;
    }

    @Override
    public boolean mayHaveChildRows(LabelTest test) {
      return true;
    }

    @Override
    public boolean mayBeNonNumeric(LabelTest test) {
      return true;
    }

    @Override
    public boolean mayHaveType(LabelTest test, JsonType type) {
      return types.contains(type);
    }
  }

  private final Program program;
  private final Output general;

  private Compiler(Program program) {
    this.program = program;
    this.general = DeepStack.run(program, () -> general(program));
  }

  /**
   * Parses and checks a query.
   *
   * @throws SpinecutException if it is malformed, past a limit, or can't run in linear time
   */
  public static Compiler of(String text, Parameters parameters) {
    return new Compiler(Parser.parse(text, parameters));
  }

  /** The operators for a document about which nothing is known: the most that the query needs. */
  public Output forAnyDocument() {
    return general;
  }

  /** Whether it looks for something inside strings. */
  public boolean searchesText() {
    return searchesText(program.body())
        || program.functions().stream().anyMatch(it -> searchesText(it.body()));
  }

  private static boolean searchesText(Expr body) {
    return Exprs.contains(
        body,
        expr -> expr instanceof Expr.Call call && call.name().matches("contains|matches|replace"));
  }

  public boolean givesScalar() {
    return general.result() instanceof Output.Scalar;
  }

  /**
   * The operators for one document. They depend only on the answers that the profile gives.
   *
   * @param whole whether nodes are to show the whole values of attributes and leaves
   */
  public Output compile(Profile profile, boolean whole) {
    Output output = specialize(program, AnswerForm.of(givesScalar(), whole), profile);
    Output.Result result = Results.withColumnsOf(general.result(), output.result());
    return new Output(result, output.checks(), output.expanded(), Hints.of(program, profile));
  }

  /** The operators of {@link #compile}, for a query that has been accepted elsewhere. */
  public static Output compileAccepted(
      String text, Parameters parameters, boolean givesScalar, boolean whole, Profile profile) {
    return specialize(Parser.parse(text, parameters), AnswerForm.of(givesScalar, whole), profile);
  }

  /** A profile that knows only whether a document is XML, whose values compare in other ways. */
  public static Profile anyOfSameFormat(Profile profile) {
    EnumSet<JsonType> xml = EnumSet.of(JsonType.NONE);
    return new AnyDocument(
        profile.mayHaveType(LabelTest.of(NodeKind.ELEMENT), JsonType.NONE)
            ? xml
            : EnumSet.complementOf(xml));
  }

  private static Output general(Program program) {
    return translate(program, ANY_DOCUMENT, AnswerForm.EITHER);
  }

  private static Output specialize(Program program, AnswerForm form, Profile profile) {
    return DeepStack.run(
        program,
        () -> {
          Output output = simplest(program, form, profile);
          List<Output.Check> checks =
              Stream.concat(Misreading.check(program, profile).stream(), output.checks().stream())
                  .toList();
          return new Output(output.result(), checks, output.expanded(), output.hints());
        });
  }

  private static Output simplest(Program program, AnswerForm form, Profile profile) {
    try {
      return translate(program, profile, form);
    } catch (SpinecutException _) {
      // A simplification can hide from a later rule the form that it accepts.
      return translate(program, anyOfSameFormat(profile), form);
    }
  }

  private static Output translate(Program program, Profile profile, AnswerForm form) {
    try {
      return translate(program, profile, form, false);
    } catch (Compilation.ExpandedViewNeeded _) {
      return translate(program, profile, form, true);
    }
  }

  private static Output translate(
      Program program, Profile profile, AnswerForm form, boolean expanded) {
    Compilation first = new Compilation(program, profile, form, expanded, List.of());
    Output output = attempt(first, form);
    List<List<Grouping.Aggregate>> totals = first.requestedTotals();
    return totals.stream().allMatch(List::isEmpty)
        ? output
        : attempt(new Compilation(program, profile, form, expanded, totals), form);
  }

  private static Output attempt(Compilation compilation, AnswerForm form) {
    return Effort.bounded(() -> output(compilation, form));
  }

  private static Output output(Compilation compilation, AnswerForm form) {
    Program program = compilation.program();
    return compilation.at(
        program.body().position(),
        () -> {
          Context context = Context.outermost(compilation);
          Value value = new Translator(program).translate(context, program.body());
          Output.Result result = Results.of(context, value, form);
          return new Output(result, compilation.checks(), compilation.isExpanded(), List.of());
        });
  }
}

package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.function.Traits;
import io.spinecut.query.lower.function.Traits.Count;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import java.util.List;
import java.util.function.Predicate;

/**
 * What is certain of an expression, from its form and its functions' {@link Traits}. A rule may
 * move, drop or respell one only by these. Each is false for whatever it doesn't list.
 */
final class Forms {
  private Forms() {}

  /** Whether it calls a built-in function whose traits pass a test. */
  static boolean calls(Expr expr, Predicate<Traits> test) {
    return expr instanceof Expr.Call call
        && Library.traitsOf(call.name()) instanceof Traits traits
        && test.test(traits);
  }

  static boolean calls(Expr expr, Flag flag) {
    return calls(expr, it -> it.has(flag));
  }

  /** Whether all of a query's forms and functions are ones that the rules know. */
  static boolean areKnown(Program query) {
    return !query.contains(it -> !isKnown(it, query));
  }

  private static boolean isKnown(Expr expr, Program query) {
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.LongList _, Expr.Variable _ -> true;
      case Expr.ContextItem _, Expr.Root _, Expr.Step _, Expr.Path _, Expr.SimpleMap _ -> true;
      case Expr.Filter _, Expr.Sequence _, Expr.ArrayConstructor _, Expr.Range _ -> true;
      case Expr.Arithmetic _, Expr.Negation _, Expr.Comparison _, Expr.And _, Expr.Or _ -> true;
      case Expr.If _, Expr.Quantified _, Expr.Flwor _ -> true;
      case Expr.Call(_, String name, List<Expr> arguments) ->
          Library.traitsOf(name) instanceof Traits traits
              ? !traits.has(Flag.TELLS_LITERALS) || arguments.stream().allMatch(Forms::keepsForm)
              : query.function(name, arguments.size()).isPresent();
      // A build stores the paths that have the one such test which the rules make themselves.
      case Expr.SetOperation _ -> Reach.ownersIn(expr) != null;
      case Expr.NodeComparison _, Expr.Documents _, Expr.Parameter _, Expr.UnquotedDate _ -> false;
    };
  }

  /** Whether it is a literal, or no rule can make one of it. */
  private static boolean keepsForm(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral _, Expr.Step _ -> true;
      case Expr.Path path ->
          !(path.right() instanceof Expr.StringLiteral) && keepsForm(path.right());
      default -> calls(expr, it -> it.takes() == Takes.VALUES);
    };
  }

  /** Whether, as a predicate, it neither is nor uses a position. */
  static boolean isCondition(Expr test) {
    return !Exprs.usesPosition(test)
        && switch (test) {
          case Expr.Comparison _, Expr.And _, Expr.Or _, Expr.Quantified _, Expr.Step _ -> true;
          case Expr.Path path -> path.right() instanceof Expr.Step;
          default -> calls(test, it -> it.gives() == Gives.BOOLEAN && it.count() == Count.ONE);
        };
  }

  /**
   * Whether it is the context item, or steps to members or attributes. Such a step does fail on
   * some documents, which {@link MovedPaths} leaves to the source.
   */
  static boolean isPlainPath(Expr value) {
    return switch (value) {
      case Expr.ContextItem _ -> true;
      case Expr.Path(_, Expr left, Expr right) -> isPlainPath(left) && isPlainPath(right);
      case Expr.Step step ->
          step.predicates().isEmpty()
              && (step.axis() == Axis.CHILD || step.axis() == Axis.ATTRIBUTE);
      default -> false;
    };
  }

  /** Whether no error is lost if it is evaluated for fewer rows. */
  static boolean cannotFail(Expr value) {
    return isPlainPath(value)
        || (calls(value, Flag.NEVER_FAILS)
            && Exprs.operands(value).stream().allMatch(Forms::cannotFail));
  }

  /** Whether it gives exactly one item, unless it fails. */
  static boolean isOneItem(Expr expr) {
    return expr instanceof Expr.ContextItem || calls(expr, it -> it.count() == Count.ONE);
  }

  /** Whether {@code ./} before it changes nothing. That sorts nodes, and removes their repeats. */
  static boolean isSameAsStep(Expr expr) {
    return !Exprs.usesPosition(expr) && (givesValues(expr) || isInDocumentOrder(expr));
  }

  private static boolean givesValues(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.Range _, Expr.Arithmetic _ -> true;
      case Expr.Negation _, Expr.Comparison _, Expr.And _, Expr.Or _, Expr.Quantified _ -> true;
      case Expr.ArrayConstructor _ -> true;
      case Expr.Path path -> givesValues(path.right());
      case Expr.SimpleMap map -> givesValues(map.right());
      case Expr.Filter filter -> givesValues(filter.base());
      case Expr.Sequence sequence -> sequence.items().stream().allMatch(Forms::givesValues);
      case Expr.If choice -> givesValues(choice.then()) && givesValues(choice.otherwise());
      case Expr.Flwor flwor -> givesValues(flwor.result());
      case Expr.Call(_, String name, List<Expr> arguments) ->
          name.equals(Key.EACH)
              || name.equals(Key.EACH_ONCE)
              || calls(
                  expr,
                  it ->
                      it.gives() != Gives.ITEMS || arguments.stream().allMatch(Forms::givesValues));
      default -> false;
    };
  }

  /** Whether any nodes that it gives are in that order, each once. */
  private static boolean isInDocumentOrder(Expr expr) {
    return switch (expr) {
      case Expr.ContextItem _, Expr.Step _, Expr.Path _, Expr.SetOperation _ -> true;
      case Expr.Filter filter -> isInDocumentOrder(filter.base());
      default -> calls(expr, it -> it.count() != Count.ANY);
    };
  }
}

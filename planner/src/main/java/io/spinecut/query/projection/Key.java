package io.spinecut.query.projection;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.tree.NodeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One value of a row that a projection sorts by. */
public final class Key {
  /** A definition has it around the words of a row. */
  static final String EACH = "each";

  /** The same, where no row may have a word twice. */
  static final String EACH_ONCE = "each-once";

  /** The name of the column in which a group has its word. */
  public static final String WORD_COLUMN = "spinecut.word";

  /** What its values are. Computed ones sort as they group, since none has a time zone. */
  public enum Kind {
    /** A node's value, which may be of any JSON type. */
    NODE,
    STRING,
    NUMBER,
    /** Strings of which a row may have any number. It is copied under each. */
    WORD;

    /** NaN is one group but equals nothing, and a row is not in one group for words. */
    public boolean isJoinable() {
      return this == NODE || this == STRING;
    }
  }

  private final Expr expr;
  private final Kind kind;

  /** Throws {@code BAD_PROJECTION}. */
  Key(Expr fromRow) {
    expr = Paths.normalized(fromRow);
    kind =
        switch (Paths.steps(expr).getLast()) {
          case Expr.Step _, Expr.ContextItem _ -> Kind.NODE;
          case Expr.Call call when makes(call, Gives.STRING) -> Kind.STRING;
          case Expr.Call call when makes(call, Gives.NUMBER) -> Kind.NUMBER;
          case Expr.Call call
              when wordsIn(call) instanceof Expr words && expr.equals(call) && givesWords(words) ->
              Kind.WORD;
          case Expr.Arithmetic _ -> Kind.NUMBER;
          default ->
              throw Definition.refusal(
                  "the key is a path from a row, or a string or a number that is made from one");
        };
  }

  private static boolean makes(Expr expr, Gives values) {
    return Forms.calls(expr, it -> it.has(Flag.KEY) && it.gives() == values);
  }

  /** Whether its nodes in JSON may be texts, which have the JSON type of their element. */
  public boolean mayBeText() {
    return !(expr instanceof Expr.ContextItem
        || (Paths.steps(expr).getLast() instanceof Expr.Step step
            && step.test().kind() == NodeKind.ELEMENT));
  }

  private static @Nullable Expr wordsIn(Expr expr) {
    return Relations.onlyArgument(expr, EACH) instanceof Expr words
        ? words
        : Relations.onlyArgument(expr, EACH_ONCE);
  }

  /** Whether it splits a string, and then perhaps filters the parts or makes strings of them. */
  static boolean givesWords(Expr expr) {
    return switch (expr) {
      case Expr.Call call -> call.name().equals("tokenize");
      case Expr.Path path -> givesWords(path.right());
      case Expr.Filter filter -> givesWords(filter.base());
      case Expr.SimpleMap(_, Expr words, Expr.Call call) ->
          makes(call, Gives.STRING) && givesWords(words);
      default -> false;
    };
  }

  /** Whether it is {@code string} that gives its words. */
  boolean asksForText() {
    return asksForText(values(), false);
  }

  private static boolean asksForText(Expr words, boolean ofContextItem) {
    return switch (words) {
      case Expr.ContextItem _ -> ofContextItem;
      case Expr.Path path -> asksForText(path.right(), false);
      case Expr.Filter filter -> asksForText(filter.base(), ofContextItem);
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          asksForText(right, asksForText(left, ofContextItem));
      case Expr.Call(_, String name, List<Expr> arguments) ->
          name.equals("string")
              || (name.equals("xs:string") && asksForText(arguments.getFirst(), ofContextItem));
      default -> false;
    };
  }

  /**
   * Whether it has a use of nodes' strings that is refused or not by all the values that reach it.
   * In a build those are of all rows, and in a query only of those that pass its conditions.
   */
  static boolean judgesStrings(Expr key) {
    List<Expr> operands = Exprs.operands(key);
    if ((key instanceof Expr.Filter || key instanceof Expr.SimpleMap)
        && givesWords(operands.getFirst())) {
      // No node is in reach from a word.
      return judgesStrings(operands.getFirst());
    }
    boolean judges =
        switch (key) {
          case Expr.Comparison test ->
              !operands.stream().allMatch(Key::isComputed)
                  && operands.stream().noneMatch(it -> isNumber(it) || isWordIn(test, it));
          case Expr.Call call -> Forms.calls(call, Flag.JUDGES_STRINGS);
          case Expr.Flwor flwor -> flwor.clauses().stream().anyMatch(Clause::takesAllTuples);
          default -> false;
        };
    return judges || operands.stream().anyMatch(Key::judgesStrings);
  }

  private static boolean isNumber(Expr expr) {
    return expr instanceof Expr.NumberLiteral
        || expr instanceof Expr.Arithmetic
        || expr instanceof Expr.Negation
        || makes(expr, Gives.NUMBER);
  }

  private static boolean isComputed(Expr expr) {
    return expr instanceof Expr.StringLiteral || makes(expr, Gives.STRING);
  }

  /** Whether an equality's operand is a literal that can be no number or date. */
  private static boolean isWordIn(Expr.Comparison test, Expr operand) {
    return (test.relation() == Expr.Relation.EQUAL || test.relation() == Expr.Relation.NOT_EQUAL)
        && operand instanceof Expr.StringLiteral(_, String text)
        && text.chars().noneMatch(Character::isDigit);
  }

  /** What gives its value from a row, or all its values. */
  Expr values() {
    return kind == Kind.WORD ? requireNonNull(wordsIn(expr)) : expr;
  }

  /** Whether a build has to make sure that no row has one value twice. */
  public boolean isOnceARow() {
    return Relations.onlyArgument(expr, EACH_ONCE) != null;
  }

  /** As a definition has it. */
  Expr expr() {
    return expr;
  }

  public Kind kind() {
    return kind;
  }

  /** Of its {@link #values}. */
  public String text() {
    return Spelling.of(values());
  }

  /** Whether a query's expression, which starts at a row, can be read as this. */
  boolean is(Expr other) {
    return Paths.areSame(Paths.normalized(other), expr) && !judgesStrings(expr);
  }
}

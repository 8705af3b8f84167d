package io.spinecut.query.projection;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.logical.Expr;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One value of a row that a projection sorts by. */
public final class Key {
  /** A definition has it around the words of a row. */
  static final String EACH = "each";

  /** The same, where no row may have a word twice. */
  static final String EACH_ONCE = "each-once";

  /** The name of the column in which a group has its word. */
  public static final String WORD_COLUMN = "spinecut.word";

  private static final Set<String> STRING_FUNCTIONS =
      Coverage.words(
          """
          string concat substring substring-before substring-after normalize-space upper-case
          lower-case translate replace xs:string format-date format-dateTime\
          """);
  private static final Set<String> NUMBER_FUNCTIONS =
      Coverage.words(
          """
          string-length number abs floor ceiling round hash count xs:integer xs:decimal xs:int
          xs:long year-from-date month-from-date day-from-date year-from-dateTime
          month-from-dateTime day-from-dateTime hours-from-dateTime minutes-from-dateTime
          day-of-week to-unix-time\
          """);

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
          case Expr.Call call when STRING_FUNCTIONS.contains(call.name()) -> Kind.STRING;
          case Expr.Call call when NUMBER_FUNCTIONS.contains(call.name()) -> Kind.NUMBER;
          case Expr.Call call
              when wordsIn(call) instanceof Expr words && expr.equals(call) && givesWords(words) ->
              Kind.WORD;
          case Expr.Arithmetic _ -> Kind.NUMBER;
          default ->
              throw Definition.refusal(
                  "the key is a path from a row, or a string or a number that is made from one");
        };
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
          STRING_FUNCTIONS.contains(call.name()) && givesWords(words);
      default -> false;
    };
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

  /** Whether a query's expression, which starts at a row, is this. */
  boolean is(Expr other) {
    return Paths.areSame(Paths.normalized(other), expr);
  }
}

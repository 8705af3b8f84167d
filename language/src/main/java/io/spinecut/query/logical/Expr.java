package io.spinecut.query.logical;

import io.spinecut.tree.DocumentName;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression, with abbreviations spelled out: {@code a//b} is {@code
 * a/descendant-or-self::node()/b}, {@code ..} is {@code parent::node()}, and {@code ||}, {@code =>}
 * and {@code cast as} are calls, and {@code sort} is a FLWOR expression. The parser bounds its
 * depth, so code may recurse on it.
 */
public sealed interface Expr {
  /**
   * Where an error's caret points: an index in the text, or once the plan is read back, of a node.
   */
  int position();

  /** Integers, decimals and doubles alike: all are exact. */
  record NumberLiteral(int position, BigDecimal value) implements Expr {}

  record StringLiteral(int position, String value) implements Expr {}

  /** A parameter with too many values to write out. */
  record LongList(int position, LiteralSet values) implements Expr {}

  /** Stands for a literal whose value is one of the query's arguments. */
  record Parameter(int position, int index, Type type) implements Expr {
    /** The kind of literal. */
    public enum Type {
      NUMBER,
      STRING,
      LIST
    }
  }

  /**
   * A side of a comparison that is spelled like a date, such as 2024-01-31, but is a subtraction.
   */
  record UnquotedDate(int position, String spelling, Expr value) implements Expr {}

  /** The name has no dollar sign. */
  record Variable(int position, String name) implements Expr {}

  record ContextItem(int position) implements Expr {}

  /**
   * The leading {@code /}: the document node of the context item.
   *
   * @param within where the planner has found that item to be, or null for the query's own document
   */
  record Root(int position, @Nullable DocumentName within) implements Expr {}

  /** {@code doc} or {@code collection}. */
  record Documents(int position, DocumentName name) implements Expr {}

  /** An axis step. Positions in its predicates count along the axis. */
  record Step(int position, Axis axis, NodeTest test, List<Expr> predicates) implements Expr {}

  /** {@code left/right}, which nests to the left. */
  record Path(int position, Expr left, Expr right) implements Expr {}

  /** {@code left ! right}, which neither sorts nor removes duplicates. */
  record SimpleMap(int position, Expr left, Expr right) implements Expr {}

  /** A predicate on anything but a bare step, as in {@code (//a)[1]}. */
  record Filter(int position, Expr base, Expr predicate) implements Expr {}

  /** {@code ()} or two or more items with commas between. */
  record Sequence(int position, List<Expr> items) implements Expr {}

  /** {@code [a, b]}: a row of a table. */
  record ArrayConstructor(int position, List<Expr> members, List<String> headings)
      implements Expr {}

  /** {@code from to to}. */
  record Range(int position, Expr from, Expr to) implements Expr {}

  /** The name is as written, less any {@code fn:}. A cast is a call of its type's name. */
  record Call(int position, String name, List<Expr> arguments) implements Expr {}

  record Arithmetic(int position, Operator operator, Expr left, Expr right) implements Expr {}

  /** Unary minus. Unary plus is two of them. */
  record Negation(int position, Expr operand) implements Expr {}

  /** A general comparison such as {@code =}, or a value comparison such as {@code eq}. */
  record Comparison(int position, Relation relation, boolean general, Expr left, Expr right)
      implements Expr {}

  /** {@code is} is EQUAL, {@code <<} is LESS and {@code >>} is GREATER. */
  record NodeComparison(int position, Relation relation, Expr left, Expr right) implements Expr {}

  record And(int position, Expr left, Expr right) implements Expr {}

  record Or(int position, Expr left, Expr right) implements Expr {}

  record SetOperation(int position, SetOperator operator, Expr left, Expr right) implements Expr {}

  record If(int position, Expr condition, Expr then, Expr otherwise) implements Expr {}

  /** {@code some} or {@code every}. Several bindings nest. */
  record Quantified(int position, boolean every, String variable, Expr source, Expr condition)
      implements Expr {}

  /** Any {@code for} or {@code let} expression. Each clause binds at most one variable. */
  record Flwor(int position, List<Clause> clauses, Expr result) implements Expr {}

  /** An arithmetic operator. */
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    INTEGER_DIVIDE,
    MODULO
  }

  /** What a comparison asks. */
  enum Relation {
    EQUAL("=", "eq"),
    NOT_EQUAL("!=", "ne"),
    LESS("<", "lt"),
    LESS_OR_EQUAL("<=", "le"),
    GREATER(">", "gt"),
    GREATER_OR_EQUAL(">=", "ge");

    private final String symbol;
    private final String keyword;

    Relation(String symbol, String keyword) {
      this.symbol = symbol;
      this.keyword = keyword;
    }

    /** How the general comparison is written. */
    public String symbol() {
      return symbol;
    }

    /** How the value comparison is written. */
    public String keyword() {
      return keyword;
    }
  }

  /** An operator on node sets. */
  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}

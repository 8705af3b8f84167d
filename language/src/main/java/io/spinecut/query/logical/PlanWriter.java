package io.spinecut.query.logical;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.DocumentName;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a logical plan without its positions, so that equal plans give equal bytes however their
 * queries were laid out. {@link PlanReader} numbers the nodes in the order that they are written.
 */
public final class PlanWriter {
  /** What a node's bytes start with. */
  enum Tag {
    NUMBER,
    STRING,
    PARAMETER,
    UNQUOTED_DATE,
    VARIABLE,
    CONTEXT_ITEM,
    ROOT,
    DOCUMENTS,
    STEP,
    PATH,
    SIMPLE_MAP,
    FILTER,
    SEQUENCE,
    ARRAY,
    RANGE,
    CALL,
    ARITHMETIC,
    NEGATION,
    COMPARISON,
    NODE_COMPARISON,
    AND,
    OR,
    SET_OPERATION,
    IF,
    QUANTIFIED,
    FLWOR,
    FOR,
    LET,
    WHERE,
    GROUP_BY,
    ORDER_BY,
    COUNT
  }

  private interface Item<T> {
    void write(T item) throws IOException;
  }

  private final DataOutput out;
  private final IntConsumer positions;

  private PlanWriter(DataOutput out, IntConsumer positions) {
    this.out = out;
    this.positions = positions;
  }

  /**
   * @param positions is told each node's position, in the order written
   */
  public static void write(Program program, DataOutput out, IntConsumer positions)
      throws IOException {
    PlanWriter writer = new PlanWriter(out, positions);
    writer.list(program.functions(), writer::function);
    writer.expr(program.body());
  }

  /** A text that is the same for expressions that differ only in their positions. */
  public static String key(Expr expr) {
    var bytes = new ByteArrayOutputStream();
    PlanWriter writer = new PlanWriter(new DataOutputStream(bytes), _ -> {});
    try {
      writer.expr(expr);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(StandardCharsets.ISO_8859_1);
  }

  private void function(FunctionDeclaration function) throws IOException {
    positions.accept(function.position());
    string(function.name());
    list(function.parameters(), this::string);
    list(function.parameterTypes(), this::type);
    type(function.resultType());
    expr(function.body());
  }

  private void documents(DocumentName name) throws IOException {
    string(name.name());
    Wire.writeLong(out, name.version());
    out.writeBoolean(name.isCollection());
  }

  private void type(DeclaredType type) throws IOException {
    optional(type.cast());
    out.writeBoolean(type.many());
  }

  private void expr(Expr expr) throws IOException {
    positions.accept(expr.position());
    switch (expr) {
      case Expr.NumberLiteral number -> {
        choice(Tag.NUMBER);
        Wire.writeNumber(out, number.value());
      }
      case Expr.StringLiteral string -> {
        choice(Tag.STRING);
        string(string.value());
      }
      case Expr.LongList _ ->
          throw new IllegalArgumentException("a long list is always a parameter");
      case Expr.Parameter(_, int index, Expr.Parameter.Type type) -> {
        choice(Tag.PARAMETER);
        Wire.writeLong(out, index);
        choice(type);
      }
      case Expr.UnquotedDate date -> {
        choice(Tag.UNQUOTED_DATE);
        string(date.spelling());
        expr(date.value());
      }
      case Expr.Variable variable -> {
        choice(Tag.VARIABLE);
        string(variable.name());
      }
      case Expr.ContextItem _ -> node(Tag.CONTEXT_ITEM);
      case Expr.Root(_, var within) -> {
        choice(Tag.ROOT);
        out.writeBoolean(within != null);
        if (within != null) {
          documents(within);
        }
      }
      case Expr.Documents(_, DocumentName name) -> {
        choice(Tag.DOCUMENTS);
        documents(name);
      }
      case Expr.Step(_, Axis axis, NodeTest test, List<Expr> predicates) -> {
        choice(Tag.STEP);
        choice(axis);
        out.writeByte(test.kind() == null ? -1 : test.kind().ordinal());
        optional(test.name());
        list(predicates, this::expr);
      }
      case Expr.Path(_, Expr left, Expr right) -> node(Tag.PATH, left, right);
      case Expr.SimpleMap(_, Expr left, Expr right) -> node(Tag.SIMPLE_MAP, left, right);
      case Expr.Filter(_, Expr base, Expr predicate) -> node(Tag.FILTER, base, predicate);
      case Expr.Sequence sequence -> {
        choice(Tag.SEQUENCE);
        list(sequence.items(), this::expr);
      }
      case Expr.ArrayConstructor array -> {
        choice(Tag.ARRAY);
        list(array.members(), this::expr);
        list(array.headings(), this::string);
      }
      case Expr.Range(_, Expr from, Expr to) -> node(Tag.RANGE, from, to);
      case Expr.Call call -> {
        choice(Tag.CALL);
        string(call.name());
        list(call.arguments(), this::expr);
      }
      case Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right) ->
          binary(Tag.ARITHMETIC, operator, left, right);
      case Expr.Negation(_, Expr operand) -> node(Tag.NEGATION, operand);
      case Expr.Comparison(_, Expr.Relation relation, boolean general, Expr left, Expr right) -> {
        choice(Tag.COMPARISON);
        choice(relation);
        out.writeBoolean(general);
        expr(left);
        expr(right);
      }
      case Expr.NodeComparison(_, Expr.Relation relation, Expr left, Expr right) ->
          binary(Tag.NODE_COMPARISON, relation, left, right);
      case Expr.And(_, Expr left, Expr right) -> node(Tag.AND, left, right);
      case Expr.Or(_, Expr left, Expr right) -> node(Tag.OR, left, right);
      case Expr.SetOperation(_, Expr.SetOperator operator, Expr left, Expr right) ->
          binary(Tag.SET_OPERATION, operator, left, right);
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) ->
          node(Tag.IF, condition, then, otherwise);
      case Expr.Quantified(_, boolean every, String variable, Expr source, Expr condition) -> {
        choice(Tag.QUANTIFIED);
        out.writeBoolean(every);
        string(variable);
        expr(source);
        expr(condition);
      }
      case Expr.Flwor flwor -> {
        choice(Tag.FLWOR);
        list(flwor.clauses(), this::clause);
        expr(flwor.result());
      }
    }
  }

  private void clause(Clause clause) throws IOException {
    positions.accept(clause.position());
    switch (clause) {
      case Clause.For each -> {
        choice(Tag.FOR);
        string(each.variable());
        optional(each.counter());
        expr(each.source());
      }
      case Clause.Let let -> {
        choice(Tag.LET);
        string(let.variable());
        expr(let.value());
      }
      case Clause.Where where -> node(Tag.WHERE, where.condition());
      case Clause.GroupBy group -> {
        choice(Tag.GROUP_BY);
        list(group.variables(), this::string);
      }
      case Clause.Count count -> {
        choice(Tag.COUNT);
        string(count.variable());
      }
      case Clause.OrderBy order -> {
        choice(Tag.ORDER_BY);
        list(order.keys(), this::orderKey);
      }
    }
  }

  private void orderKey(Clause.OrderKey key) throws IOException {
    expr(key.value());
    out.writeBoolean(key.descending());
    out.writeBoolean(key.emptyGreatest());
  }

  private void node(Tag tag, Expr... operands) throws IOException {
    choice(tag);
    for (Expr operand : operands) {
      expr(operand);
    }
  }

  private void binary(Tag tag, Enum<?> operator, Expr left, Expr right) throws IOException {
    choice(tag);
    choice(operator);
    expr(left);
    expr(right);
  }

  private <T> void list(List<T> items, Item<T> writer) throws IOException {
    Wire.writeLong(out, items.size());
    for (T item : items) {
      writer.write(item);
    }
  }

  private void choice(Enum<?> constant) throws IOException {
    out.writeByte(constant.ordinal());
  }

  private void string(String text) throws IOException {
    Wire.writeString(out, text);
  }

  private void optional(@Nullable String text) throws IOException {
    out.writeBoolean(text != null);
    if (text != null) {
      string(text);
    }
  }
}

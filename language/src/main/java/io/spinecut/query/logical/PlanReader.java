package io.spinecut.query.logical;

import io.spinecut.query.logical.PlanWriter.Tag;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link PlanWriter} wrote. A node's position is how many came before it. */
public final class PlanReader {
  private interface Item<T> {
    T read() throws IOException;
  }

  private final DataInput in;
  private int nodes;

  private PlanReader(DataInput in) {
    this.in = in;
  }

  public static Program read(DataInput in) throws IOException {
    PlanReader reader = new PlanReader(in);
    return new Program(reader.list(reader::function), reader.expr());
  }

  private FunctionDeclaration function() throws IOException {
    return new FunctionDeclaration(
        nodes++, string(), list(this::string), list(this::type), type(), expr());
  }

  private DeclaredType type() throws IOException {
    return new DeclaredType(optional(), in.readBoolean());
  }

  private Expr expr() throws IOException {
    int at = nodes++;
    return switch (choice(Tag.values())) {
      case NUMBER -> new Expr.NumberLiteral(at, Wire.readNumber(in));
      case STRING -> new Expr.StringLiteral(at, string());
      case PARAMETER ->
          new Expr.Parameter(at, Wire.readInt(in), choice(Expr.Parameter.Type.values()));
      case UNQUOTED_DATE -> new Expr.UnquotedDate(at, string(), expr());
      case VARIABLE -> new Expr.Variable(at, string());
      case CONTEXT_ITEM -> new Expr.ContextItem(at);
      case ROOT -> new Expr.Root(at, in.readBoolean() ? documents() : null);
      case DOCUMENTS -> new Expr.Documents(at, documents());
      case STEP -> new Expr.Step(at, choice(Axis.values()), test(), list(this::expr));
      case PATH -> new Expr.Path(at, expr(), expr());
      case SIMPLE_MAP -> new Expr.SimpleMap(at, expr(), expr());
      case FILTER -> new Expr.Filter(at, expr(), expr());
      case SEQUENCE -> new Expr.Sequence(at, list(this::expr));
      case ARRAY -> new Expr.ArrayConstructor(at, list(this::expr), list(this::string));
      case RANGE -> new Expr.Range(at, expr(), expr());
      case CALL -> new Expr.Call(at, string(), list(this::expr));
      case ARITHMETIC -> new Expr.Arithmetic(at, choice(Expr.Operator.values()), expr(), expr());
      case NEGATION -> new Expr.Negation(at, expr());
      case COMPARISON ->
          new Expr.Comparison(at, choice(Expr.Relation.values()), in.readBoolean(), expr(), expr());
      case NODE_COMPARISON ->
          new Expr.NodeComparison(at, choice(Expr.Relation.values()), expr(), expr());
      case AND -> new Expr.And(at, expr(), expr());
      case OR -> new Expr.Or(at, expr(), expr());
      case SET_OPERATION ->
          new Expr.SetOperation(at, choice(Expr.SetOperator.values()), expr(), expr());
      case IF -> new Expr.If(at, expr(), expr(), expr());
      case QUANTIFIED -> new Expr.Quantified(at, in.readBoolean(), string(), expr(), expr());
      case FLWOR -> new Expr.Flwor(at, list(this::clause), expr());
      case FOR, LET, WHERE, GROUP_BY, ORDER_BY, COUNT ->
          throw new IOException("expected an expression");
    };
  }

  private DocumentName documents() throws IOException {
    return new DocumentName(string(), Wire.readLong(in), in.readBoolean());
  }

  private NodeTest test() throws IOException {
    int kind = in.readByte();
    return new NodeTest(kind < 0 ? null : NodeKind.values()[kind], optional());
  }

  private Clause clause() throws IOException {
    int at = nodes++;
    return switch (choice(Tag.values())) {
      case FOR -> new Clause.For(at, string(), optional(), expr());
      case LET -> new Clause.Let(at, string(), expr());
      case WHERE -> new Clause.Where(at, expr());
      case GROUP_BY -> new Clause.GroupBy(at, list(this::string));
      case COUNT -> new Clause.Count(at, string());
      case ORDER_BY ->
          new Clause.OrderBy(
              at, list(() -> new Clause.OrderKey(expr(), in.readBoolean(), in.readBoolean())));
      default -> throw new IOException("expected a clause");
    };
  }

  private <T> List<T> list(Item<T> reader) throws IOException {
    List<T> items = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      items.add(reader.read());
    }
    return List.copyOf(items);
  }

  private <T> T choice(T[] constants) throws IOException {
    return constants[in.readUnsignedByte()];
  }

  private String string() throws IOException {
    return Wire.readString(in);
  }

  private @Nullable String optional() throws IOException {
    return in.readBoolean() ? string() : null;
  }
}

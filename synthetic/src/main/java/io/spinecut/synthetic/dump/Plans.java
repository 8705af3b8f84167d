package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Held out. XML: a database's query plans, whose operators nest through wrappers and are indented.
 */
public final class Plans extends Model<Plans.Statement> {
  public static final List<String> OPERATIONS =
      List.of(
          "NestedLoops",
          "IndexScan",
          "ComputeScalar",
          "Hash",
          "Sort",
          "Filter",
          "Merge",
          "Top",
          "Spool");

  /** Costs are in units of ten to the minus this. */
  public static final int PLACES = 6;

  private static final List<String> INDENTS =
      IntStream.range(0, 64).mapToObj(level -> "\n" + "  ".repeat(level)).toList();

  /**
   * @param operators in document order
   */
  public record Statement(long handle, Prose text, List<Operator> operators) {}

  /**
   * @param parent an index among the operators, or -1
   * @param actualRows follows the nested operators, unless it is -1
   */
  public record Operator(
      int parent,
      int depth,
      int operation,
      double estimatedRows,
      int cost,
      int table,
      int actualRows) {}

  public Plans() {
    super(
        Frame.list(
            Notation.XML,
            "<ShowPlanXML xmlns=\"urn:example:showplan\" Version=\"1.5\">",
            "",
            "\n</ShowPlanXML>\n"));
  }

  @Override
  Statement draw(Dice dice, long item, int room, double progress) {
    List<Operator> operators = new ArrayList<>();
    for (int left = Math.min(room, dice.heavyTail(3, 3_000)); left > 0; left--) {
      int parent = operators.size() - 1;
      while (parent > 0 && dice.chance(0.53)) {
        parent = operators.get(parent).parent();
      }
      operators.add(
          new Operator(
              parent,
              parent < 0 ? 0 : operators.get(parent).depth() + 1,
              dice.skewed(OPERATIONS.size(), 2),
              dice.heavyTail(10, 1 << 30) * dice.fraction(),
              dice.heavyTail(150, 1 << 30),
              dice.skewed(3_000, 3),
              dice.chance(0.7) ? dice.heavyTail(5, 1 << 30) : -1));
    }
    return new Statement(dice.bits(), dice.proseOrEssay(8, 50), operators);
  }

  @Override
  int items(Statement statement) {
    return statement.operators().size();
  }

  @Override
  void write(Statement statement, TextBuffer out) {
    sha(statement.handle(), line(1, out).ascii("<StmtSimple Handle=\""))
        .ascii("\" StatementText=\"");
    statement.text().write(Prose.Style.XML_ATTRIBUTE, out).ascii("\">");
    List<Operator> operators = statement.operators();
    for (int index = 0; index < operators.size(); index++) {
      closeUpTo(operators.get(index).parent(), index - 1, operators, out);
      open(index, operators.get(index), out);
    }
    closeUpTo(-1, operators.size() - 1, operators, out);
    line(1, out).ascii("</StmtSimple>");
  }

  private static void open(int index, Operator operator, TextBuffer out) {
    int level = 2 + 2 * operator.depth();
    String operation = OPERATIONS.get(operator.operation());
    line(level, out)
        .ascii("<RelOp NodeId=\"")
        .natural(index)
        .ascii("\" PhysicalOp=\"")
        .ascii(operation);
    out.ascii("\" EstimateRows=\"").shortest(operator.estimatedRows());
    out.ascii("\" EstimateCPU=\"").decimal(operator.cost(), PLACES).ascii("\">");
    line(level + 1, out).ascii("<OutputList>");
    for (int column = 0; column <= operator.cost() % 3; column++) {
      line(level + 2, out).ascii("<ColumnReference Table=\"[t").natural(operator.table());
      out.ascii("]\" Column=\"")
          .ascii(Vocabulary.WORDS.get(200 + operator.table() + column))
          .ascii("\" />");
    }
    line(level + 1, out).ascii("</OutputList>");
    line(level + 1, out).character('<').ascii(operation).character('>');
  }

  private static void closeUpTo(
      int ancestor, int innermost, List<Operator> operators, TextBuffer out) {
    for (int open = innermost; open != ancestor; open = operators.get(open).parent()) {
      Operator operator = operators.get(open);
      int level = 2 + 2 * operator.depth();
      line(level + 1, out).ascii("</").ascii(OPERATIONS.get(operator.operation())).character('>');
      if (operator.actualRows() >= 0) {
        line(level + 1, out)
            .ascii("<ActualRows>")
            .natural(operator.actualRows())
            .ascii("</ActualRows>");
      }
      line(level, out).ascii("</RelOp>");
    }
  }

  private static TextBuffer line(int level, TextBuffer out) {
    return out.reserve().ascii(INDENTS.get(Math.min(level, INDENTS.size() - 1)));
  }
}

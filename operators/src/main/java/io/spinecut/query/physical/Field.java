package io.spinecut.query.physical;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.model.Answer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.tree.Label;
import io.spinecut.tree.UnquotedStrings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value to show, sort or group by. On each row it is the first of its cases whose mask holds, or
 * the empty sequence if none does.
 */
public record Field(List<Case> cases) {
  public static final Field EMPTY = new Field(List.of());

  /** One form that a field can take. */
  public sealed interface Case {
    Operator<long[]> when();

    Operator<?> column();
  }

  /** Prints as NaN where the number isn't valid. */
  public record NumberCase(Operator<long[]> when, Operator<Numbers> column) implements Case {}

  /**
   * A number that is given by its spelling, and parsed only on the rows that are read. It is NaN
   * where the text spells none.
   */
  public record NumeralCase(Operator<long[]> when, Operator<Texts> column) implements Case {}

  /** {@code kind} says whether the strings are dates or times as they print. */
  public record StringCase(Operator<long[]> when, Operator<Texts> column, CellKind kind)
      implements Case {
    public StringCase(Operator<long[]> when, Operator<Texts> column) {
      this(when, column, CellKind.STRING);
    }
  }

  public record BooleanCase(Operator<long[]> when, Operator<long[]> column) implements Case {}

  /**
   * A reference to the row's node.
   *
   * @param column at least the first {@link #TEXT_BYTES} bytes of its string value
   * @param whole which of the node's values aren't cut short
   * @param narrowed gives a column that is good only on some rows, and may cost far less
   * @param member if the node is an attribute or the text of the row's element, its label
   * @param unquoted the columns whose numbers show as strings
   */
  public record NodeCase(
      Operator<long[]> when,
      Operator<Texts> column,
      Whole whole,
      Function<Operator<long[]>, Operator<Texts>> narrowed,
      @Nullable Label member,
      UnquotedStrings unquoted)
      implements Case {
    public static final int TEXT_CODE_POINTS = 200;

    /** With one more character than is shown, to tell whether there is more. */
    public static final int TEXT_BYTES = 4 * (TEXT_CODE_POINTS + 1);
  }

  /** The values of a node that are shown in full. */
  public enum Whole {
    NOTHING,
    ATTRIBUTES,
    /** The node is a leaf. */
    EVERYTHING
  }

  /**
   * A reference that has been carried from another row.
   *
   * @param narrowed gives a column that is good only on some rows, and may cost far less
   */
  public record ReferenceCase(
      Operator<long[]> when,
      Operator<Cells<Answer.Node>> column,
      Function<Operator<long[]>, Operator<Cells<Answer.Node>>> narrowed)
      implements Case {}

  public static Field of(Case... cases) {
    return new Field(List.of(cases));
  }

  public boolean showsNode() {
    return cases.stream().anyMatch(NodeCase.class::isInstance);
  }

  /** The same field for showing on only a few rows, which are known some passes ahead. */
  public Field onlyOn(Operator<long[]> rows) {
    return new Field(
        cases.stream()
            .map(each ->
                switch (each) {
                  case NodeCase it ->
                      new NodeCase(
                          it.when,
                          it.narrowed.apply(rows),
                          it.whole,
                          it.narrowed,
                          it.member,
                          it.unquoted);
                  case ReferenceCase it ->
                      new ReferenceCase(it.when, it.narrowed.apply(rows), it.narrowed);
                  default -> each;
                })
            .toList());
  }

  public List<Operator<?>> operators() {
    List<Operator<?>> operators = new ArrayList<>();
    for (Case alternative : cases) {
      operators.add(alternative.when());
      operators.add(alternative.column());
    }
    return operators;
  }
}

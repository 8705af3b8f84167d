package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Strings of which a tile's synopsis can tell that none passes a test. */
public abstract class SummarizedTexts extends Operator<Texts> {
  SummarizedTexts(Scope scope, String name, List<?> parameters, List<Operator<?>> inputs) {
    super(scope, name, parameters, inputs);
  }

  /** False only if each row's string is empty or comes from a stored column that fails. */
  abstract boolean mayHave(Frame frame, Predicate<ValueColumn> test);

  /** The same for any strings. */
  public static boolean mayHave(Frame frame, Operator<Texts> texts, Predicate<ValueColumn> test) {
    return !(texts instanceof SummarizedTexts summarized) || summarized.mayHave(frame, test);
  }

  /** False only if no row's string passes a test, which the empty string is known to fail. */
  public static boolean mayPass(Frame frame, Operator<Texts> texts, Predicate<Slice> test) {
    return mayHave(
        frame, texts, column -> !(test instanceof TextRange range) || column.mayHave(range));
  }

  /** The values of a tile's column, and "" on other rows. */
  static Operator<Texts> stored(
      String name, List<?> parameters, Function<Tile, @Nullable ValueColumn> find) {
    return new SummarizedTexts(Scope.DOCUMENT, name, parameters, List.of()) {
      @Override
      public Texts evaluate(Frame frame) {
        return new StoredTexts(frame.scratch(), find.apply(frame.tile()));
      }

      @Override
      boolean mayHave(Frame frame, Predicate<ValueColumn> test) {
        ValueColumn column = ((StoredTexts) frame.get(this)).column();
        return column != null && test.test(column);
      }
    };
  }
}

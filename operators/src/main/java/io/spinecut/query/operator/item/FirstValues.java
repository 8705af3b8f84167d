package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.model.Answer;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the first value of a row's item with another, where it is, so that no item is made. */
@FunctionalInterface
public interface FirstValues {
  /** As {@link Datum#compareTo}, but 0 wherever it can't tell cheaply, as for an empty value. */
  int compare(int row, Datum other);

  /** Null unless the cells come straight from fields. It is of use only on the rows given. */
  static @Nullable FirstValues of(Cells<?> cells, long[] among) {
    if (cells.members() instanceof FieldMembers(Frame frame, List<Field> fields)) {
      for (Field.Case each : fields.getFirst().cases()) {
        long[] rows = frame.among(among, each.when());
        if (!frame.scratch().isEmpty(rows)) {
          return switch (each) {
            case Field.NumberCase number -> ofNumbers(frame.get(number.column()).where(rows));
            case Field.NumeralCase numeral -> ofNumbers(frame.get(numeral.column()).numbers(rows));
            case Field.StringCase string -> ofStrings(frame.get(string.column()), rows);
            default -> null;
          };
        }
      }
    }
    return null;
  }

  private static @Nullable FirstValues ofNumbers(Numbers numbers) {
    if (!(numbers.narrow() instanceof Narrow narrow)) {
      return null;
    }
    long[] values = narrow.values();
    return (row, other) ->
        Bits.get(narrow.valid(), row) && other instanceof Datum.Decimal(BigDecimal number)
            ? BigDecimal.valueOf(values[row], narrow.scale()).compareTo(number)
            : 0;
  }

  /** It goes only as far as both are ASCII. */
  private static FirstValues ofStrings(Texts texts, long[] rows) {
    Slice value = new Slice();
    return (row, other) -> {
      if (!Bits.get(rows, row)
          || !(other instanceof Datum.Plain(Answer.Type type, String text))
          || type != Answer.Type.STRING) {
        return 0;
      }
      texts.read(row, value);
      for (int at = 0, shared = Math.min(value.length(), text.length()); at < shared; at++) {
        int own = value.bytes()[value.start() + at];
        if (own != text.charAt(at)) {
          return own < 0 ? 0 : own - text.charAt(at);
        }
      }
      return value.length() - text.length();
    };
  }
}

package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Answer.Type;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Reads a field on some rows of a frame. */
public final class FieldReader {
  private final Frame frame;
  private final Field field;

  private final List<long[]> masks = new ArrayList<>();
  private final List<IntFunction<Datum>> readers = new ArrayList<>();

  FieldReader(Frame frame, Field field, long[] rows) {
    this.frame = frame;
    this.field = field;

    long[] rest = rows;
    for (Field.Case alternative : field.cases()) {
      long[] mask = frame.among(rest, alternative.when());
      rest = frame.scratch().andNot(rest, mask);
      masks.add(mask);
      readers.add(
          frame.scratch().isEmpty(mask) ? _ -> Datum.Plain.EMPTY : reader(alternative, mask));
    }
  }

  /** Some operators, and then every one that reading the fields needs. */
  public static List<Operator<?>> inputs(List<Field> fields, Operator<?>... first) {
    List<Operator<?>> inputs = new ArrayList<>(List.of(first));
    for (Field field : fields) {
      inputs.addAll(field.operators());
      if (field.showsNode()) {
        inputs.add(Nodes.POSITION);
      }
    }
    return inputs;
  }

  /** What, beside their operators, tells lists of fields apart. */
  public static List<List<String>> forms(List<Field> fields) {
    return fields.stream()
        .map(field -> field.cases().stream().map(FieldReader::form).toList())
        .toList();
  }

  private static String form(Field.Case each) {
    return each.getClass().getSimpleName()
        + (each instanceof Field.NodeCase node && node.member() != null ? " of a member" : "")
        + (each instanceof Field.NodeCase node && !node.unquoted().isEmpty()
            ? " " + node.unquoted()
            : "");
  }

  public static List<FieldReader> all(Frame frame, List<Field> fields, long[] rows) {
    return fields.stream().map(field -> new FieldReader(frame, field, rows)).toList();
  }

  public static List<Datum> readAll(List<FieldReader> readers, int row) {
    if (readers.size() == 1) {
      return List.of(readers.getFirst().read(row));
    }
    Datum[] data = new Datum[readers.size()];
    for (int at = 0; at < data.length; at++) {
      data[at] = readers.get(at).read(row);
    }
    return List.of(data);
  }

  Datum read(int row) {
    int at = caseOf(row);
    return at < 0 ? Datum.Plain.EMPTY : readers.get(at).apply(row);
  }

  /** Which of the field's cases a row has, or -1. */
  int caseOf(int row) {
    for (int at = 0; at < masks.size(); at++) {
      if (Bits.get(masks.get(at), row)) {
        return at;
      }
    }
    return -1;
  }

  boolean hasRows(int alternative) {
    return !frame.scratch().isEmpty(masks.get(alternative));
  }

  IntFunction<Datum> readerOf(int alternative) {
    return readers.get(alternative);
  }

  /** Applies a pure function of each row's value once a code, where the column has codes. */
  public <V> IntFunction<V> onceEach(long[] rows, IntFunction<V> ofRow) {
    Scratch scratch = frame.scratch();
    if (masks.isEmpty() || scratch.isEmpty(rows) || !scratch.isWithin(rows, masks.getFirst())) {
      return ofRow;
    }
    int[] codes = scratch.ints();
    int bound =
        switch (field.cases().getFirst()) {
          case Field.NumberCase it -> frame.get(it.column()).codes(rows, codes);
          case Field.StringCase it -> frame.get(it.column()).codes(rows, codes);
          case Field.NumeralCase it -> frame.get(it.column()).codes(rows, codes);
          default -> -1;
        };
    return bound < 0 ? ofRow : new CodedCells<>(codes, bound, ofRow);
  }

  private IntFunction<Datum> reader(Field.Case alternative, long[] rows) {
    return switch (alternative) {
      case Field.NumberCase it -> {
        Numbers numbers = frame.get(it.column()).where(rows);
        yield row ->
            Bits.get(numbers.valid(), row) ? new Datum.Decimal(numbers.get(row)) : Datum.Plain.NAN;
      }
      case Field.NumeralCase it -> {
        Texts texts = frame.get(it.column());
        Slice spelling = new Slice();
        yield row -> {
          texts.read(row, spelling);
          return Numeral.parse(spelling) instanceof BigDecimal number
              ? new Datum.Decimal(number)
              : Datum.Plain.NAN;
        };
      }
      case Field.StringCase it -> {
        Texts texts = frame.get(it.column());
        yield row -> new Datum.Plain(Type.STRING, texts.get(row));
      }
      case Field.BooleanCase it -> {
        long[] mask = frame.among(rows, it.column());
        yield row -> Bits.get(mask, row) ? Datum.Plain.TRUE : Datum.Plain.FALSE;
      }
      case Field.ReferenceCase it -> {
        Cells<Answer.Node> nodes = frame.get(it.column());
        yield row ->
            nodes.get(row) instanceof Answer.Node node
                ? new Datum.Reference(node)
                : Datum.Plain.EMPTY;
      }
      case Field.NodeCase it -> new NodeReader(frame, it)::read;
    };
  }
}

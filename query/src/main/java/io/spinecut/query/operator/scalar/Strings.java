package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.ChosenTexts;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Support;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * String operators on UTF-8 bytes. A test against a constant runs once for each entry of a
 * dictionary. Strings are ordered by code point.
 */
public final class Strings {
  public static final Operator<Texts> EMPTY = constant("");

  private Strings() {}

  public static Operator<Texts> constant(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return Operator.local(
        "string", List.of(text), List.of(), frame -> Texts.constant(frame.scratch(), utf8));
  }

  public static Operator<Texts> choose(
      Operator<long[]> condition, Operator<Texts> chosen, Operator<Texts> others) {
    if (condition == Logic.TRUE || condition == Logic.FALSE) {
      return condition == Logic.TRUE ? chosen : others;
    }
    return Operator.local(
        "choose string",
        List.of(),
        List.of(condition, chosen, others),
        frame -> {
          if (frame.isRuledOut(condition)) {
            return frame.get(others);
          }
          long[] mask = frame.get(condition);
          int count = frame.scratch().count(mask);
          if (count == 0 || count == frame.scratch().rows()) {
            return frame.get(count == 0 ? others : chosen);
          }
          return new ChosenTexts(frame.scratch(), mask, frame.get(chosen), frame.get(others));
        });
  }

  public static Operator<long[]> compare(
      Operator<Texts> left, Relation relation, Operator<Texts> right) {
    if (left.scope() == Operator.Scope.CONSTANT && right.scope() != Operator.Scope.CONSTANT) {
      return compare(right, relation.swapped(), left);
    }
    if (relation == Relation.EQUAL) {
      return binary(
          relation.name(),
          left,
          right,
          (a, b) -> a.length() == b.length() && Utf8.occursAt(a, 0, b));
    }
    return binary(relation.name(), left, right, (a, b) -> relation.holds(Utf8.compare(a, b)));
  }

  public static Operator<long[]> startsWith(Operator<Texts> text, Operator<Texts> prefix) {
    return binary("starts-with", text, prefix, (a, b) -> Utf8.occursAt(a, 0, b));
  }

  public static Operator<long[]> endsWith(Operator<Texts> text, Operator<Texts> suffix) {
    return binary(
        "ends-with", text, suffix, (a, b) -> Utf8.occursAt(a, a.length() - b.length(), b));
  }

  public static Operator<long[]> contains(Operator<Texts> text, Operator<Texts> part) {
    return binary("contains", text, part, (a, b) -> new Needle(b).test(a), Needle::new);
  }

  private static Operator<long[]> binary(
      String name, Operator<Texts> left, Operator<Texts> right, BiPredicate<Slice, Slice> test) {
    return binary(name, left, right, test, constant -> value -> test.test(value, constant));
  }

  private static Operator<long[]> binary(
      String name,
      Operator<Texts> left,
      Operator<Texts> right,
      BiPredicate<Slice, Slice> test,
      Function<Slice, Predicate<Slice>> againstConstant) {
    return Filter.of(
        name,
        List.of(),
        List.of(left, right),
        (frame, rows) -> {
          Texts first = frame.get(left);
          Texts second = frame.get(right);
          Slice a = new Slice();
          Slice b = new Slice();
          if (second.isConstant()) {
            second.read(0, b);
            first.retain(againstConstant.apply(b), rows);
            return;
          }
          frame
              .scratch()
              .retain(
                  rows,
                  row -> {
                    first.read(row, a);
                    second.read(row, b);
                    return test.test(a, b);
                  });
        });
  }

  /** Any pure, thread-safe test, such as a regular expression. The name tells tests apart. */
  public static Operator<long[]> test(String name, Operator<Texts> text, Predicate<Slice> test) {
    return Filter.of(
        name, List.of("test"), List.of(text), (frame, rows) -> frame.get(text).retain(test, rows));
  }

  /** Any pure function of one string. Tests on the result still use the input's dictionary. */
  public static Operator<Texts> map(String name, Operator<Texts> text, TextChange body) {
    return Operator.local(name, List.of("map"), List.of(text), frame -> frame.get(text).map(body));
  }

  /** The number of code points, valid on the rows of the guard. */
  public static Operator<Numbers> length(Operator<long[]> guard, Operator<Texts> text) {
    return count("string-length", guard, text, Utf8::codePoints);
  }

  /** Any pure count of something in one string, valid on the rows of the guard. */
  public static Operator<Numbers> count(
      String name, Operator<long[]> guard, Operator<Texts> text, ToIntFunction<Slice> body) {
    return Operator.local(
        name,
        List.of("count"),
        List.of(guard, text),
        Support.within(0),
        frame -> {
          Scratch scratch = frame.scratch();
          long[] rows = frame.get(guard);
          if (scratch.isEmpty(rows)) {
            return Numbers.none(scratch);
          }
          Texts texts = frame.get(text);
          if (texts.isConstant()) {
            Slice only = new Slice();
            texts.read(0, only);
            return Numbers.constant(scratch, BigDecimal.valueOf(body.applyAsInt(only))).where(rows);
          }
          Slice slice = new Slice();
          return NumberMath.counts(
              scratch,
              rows,
              row -> {
                texts.read(row, slice);
                return body.applyAsInt(slice);
              });
        });
  }

  /**
   * The numbers that the strings spell, valid within the guard. For an attribute or an own value
   * this reads the numbers parsed at ingest, and the guard may as well be true.
   */
  public static Operator<Numbers> toNumber(Operator<long[]> guard, Operator<Texts> text) {
    return toNumbers("to number", guard, text, Texts::numbers);
  }

  /** Any pure function from one string to a number or none, on the rows of the guard. */
  public static Operator<Numbers> parse(
      String name,
      Operator<long[]> guard,
      Operator<Texts> text,
      Function<Slice, @Nullable BigDecimal> parser) {
    return toNumbers(name, guard, text, (texts, rows) -> texts.parse(parser, rows));
  }

  private static Operator<Numbers> toNumbers(
      String name,
      Operator<long[]> guard,
      Operator<Texts> text,
      BiFunction<Texts, long[], Numbers> body) {
    return Operator.local(
        name,
        List.of(),
        List.of(guard, text),
        Support.within(0),
        frame -> {
          long[] rows = frame.get(guard);
          return frame.scratch().isEmpty(rows)
              ? Numbers.none(frame.scratch())
              : body.apply(frame.get(text), rows);
        });
  }

  /** Numbers as they print, and "" where there is none. */
  public static Operator<Texts> fromNumber(Operator<Numbers> numbers) {
    return RowFunctions.text(
        "print",
        List.of(numbers),
        row -> {
          var number = row.number(0);
          return number == null ? "" : Numbers.print(number);
        });
  }
}

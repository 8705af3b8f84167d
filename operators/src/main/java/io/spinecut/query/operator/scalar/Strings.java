package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.ChosenTexts;
import io.spinecut.query.column.ConcatenatedTexts;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.TextChanges;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Affixes;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.ValueColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * String operators on UTF-8 bytes. A test against a constant runs once for each entry of a
 * dictionary. Strings are ordered by code point.
 */
public final class Strings {
  public static final Operator<Texts> EMPTY = constant("");

  private Strings() {}

  public static Operator<Texts> constant(String text) {
    return constant(Constant.of(text));
  }

  public static Operator<Texts> constant(Constant<String> text) {
    return new TextFilters.Literal(text);
  }

  public static Operator<Texts> choose(
      Operator<long[]> condition, Operator<Texts> chosen, Operator<Texts> others) {
    if (condition == Logic.TRUE || condition == Logic.FALSE) {
      return condition == Logic.TRUE ? chosen : others;
    }
    return new SummarizedTexts(
        Operator.Scope.CONSTANT, "choose string", List.of(), List.of(condition, chosen, others)) {
      @Override
      public Texts evaluate(Frame frame) {
        if (frame.isRuledOut(condition)) {
          return frame.get(others);
        }
        long[] mask = frame.get(condition);
        int count = frame.scratch().count(mask);
        if (count == 0 || count == frame.scratch().rows()) {
          return frame.get(count == 0 ? others : chosen);
        }
        return new ChosenTexts(frame.scratch(), mask, frame.get(chosen), frame.get(others));
      }

      @Override
      boolean mayHave(Frame frame, Predicate<ValueColumn> test) {
        return mayHave(frame, others, test)
            || (!frame.isRuledOut(condition) && mayHave(frame, chosen, test));
      }
    };
  }

  public static Operator<long[]> compare(
      Operator<Texts> left, Relation relation, Operator<Texts> right) {
    if (left.scope() == Operator.Scope.CONSTANT && right.scope() != Operator.Scope.CONSTANT) {
      return compare(right, relation.swapped(), left);
    }
    return TextFilters.binary(
        relation.name(),
        left,
        right,
        TextPairs.test(relation),
        bound -> TextFilters.range(relation, bound),
        /* opposite= */ relation == Relation.NOT_EQUAL);
  }

  /**
   * The same for an upper bound, where the rows without a stored value may pass or not. Their empty
   * string is below any bound, and would keep the range of the others from ruling anything out.
   */
  public static Operator<long[]> belowUnlessMissing(
      Operator<Texts> text, Relation relation, Constant<String> bound) {
    if (!(text instanceof SummarizedTexts)) {
      return compare(text, relation, constant(bound));
    }
    Constant<TextRange> range =
        bound.map("range " + relation, it -> TextFilters.range(relation, Slice.of(it)));
    return Filter.of(
        relation.name(),
        List.of("unless missing"),
        List.of(text, constant(bound)),
        Support.ANYWHERE,
        frame -> !SummarizedTexts.mayPass(frame, text, range.in(frame)),
        (frame, rows) -> frame.get(text).retain(range.in(frame), rows));
  }

  public static Operator<long[]> startsWith(Operator<Texts> text, Operator<Texts> prefix) {
    return TextFilters.binary(
        "starts-with",
        text,
        prefix,
        (a, b) -> Utf8.occursAt(a, 0, b),
        TextRange::startingWith,
        /* opposite= */ false);
  }

  public static Operator<long[]> endsWith(Operator<Texts> text, Operator<Texts> suffix) {
    BiPredicate<Slice, Slice> test = (a, b) -> Utf8.occursAt(a, a.length() - b.length(), b);
    return TextFilters.binary(
            "ends-with", text, suffix, test, Affixes::endingWith, /* opposite= */ false)
        .costly();
  }

  public static Operator<long[]> contains(Operator<Texts> text, Operator<Texts> part) {
    return TextFilters.binary(
            TextFilters.CONTAINS,
            text,
            part,
            (a, b) -> new Needle(b).test(a),
            Needle::new,
            /* opposite= */ false)
        .costly();
  }

  /** The strings of more than so many bytes. */
  public static Operator<long[]> longerThan(int bytes, Operator<Texts> text) {
    return Filter.of(
        "longer than " + bytes,
        List.of("test"),
        List.of(text),
        Support.ANYWHERE,
        frame -> !SummarizedTexts.mayHave(frame, text, column -> column.mayBeLongerThan(bytes)),
        (frame, rows) -> frame.get(text).retainLongerThan(bytes, rows));
  }

  /** Any pure, thread-safe test, such as a regular expression. The name tells tests apart. */
  public static Operator<long[]> test(String name, Operator<Texts> text, Predicate<Slice> test) {
    return TextFilters.unary(name, text, test);
  }

  /** Any pure function of one string. Tests on the result still use the input's dictionary. */
  public static Operator<Texts> map(String name, Operator<Texts> text, TextChange body) {
    return Operator.local(name, List.of("map"), List.of(text), frame -> frame.get(text).map(body))
        .costly();
  }

  public static Operator<Texts> normalizeSpace(Operator<Texts> text) {
    return map("normalize-space", text, TextChanges.NORMALIZE_SPACE);
  }

  /** On each row, those of some strings that are present, with a separator between them. */
  public static Operator<Texts> join(
      List<Operator<Texts>> parts, List<Operator<long[]>> present, Operator<Texts> separator) {
    List<Operator<?>> inputs = new ArrayList<>(List.of(separator));
    for (int at = 0; at < parts.size(); at++) {
      inputs.addAll(List.of(present.get(at), parts.get(at)));
    }
    return Operator.local(
            "concat",
            List.of("text"),
            inputs,
            frame -> {
              Scratch scratch = frame.scratch();
              List<Texts> columns = new ArrayList<>();
              long[] begun = scratch.none();
              for (int at = 0; at < parts.size(); at++) {
                long[] rows = frame.get(present.get(at));
                columns.add(within(frame, scratch.and(begun, rows), separator));
                columns.add(within(frame, rows, parts.get(at)));
                begun = scratch.or(begun, rows);
              }
              Texts whole = new ConcatenatedTexts(scratch, columns);
              return whole.isConstant()
                  ? Texts.constant(frame.scratch(), Slice.of(whole.get(0)).bytes())
                  : whole;
            })
        .costly();
  }

  private static Texts within(Frame frame, long[] rows, Operator<Texts> text) {
    Scratch scratch = frame.scratch();
    Texts empty = Texts.constant(scratch, new byte[0]);
    if (scratch.isEmpty(rows)) {
      return empty;
    }
    return scratch.isSame(rows, scratch.all())
        ? frame.get(text)
        : new ChosenTexts(scratch, rows, frame.get(text), empty);
  }

  /** Strings that are empty or start with a constant, without it. */
  public static Operator<Texts> withoutStart(Operator<Texts> text, Operator<Texts> start) {
    return Operator.local(
            "drop the first separator",
            List.of("text"),
            List.of(text, start),
            frame -> {
              int bytes = Slice.of(frame.get(start).get(0)).length();
              return frame
                  .get(text)
                  .map(it -> it.set(it.bytes(), Math.min(it.end(), it.start() + bytes), it.end()));
            })
        .costly();
  }

  /** The characters between two offsets. */
  public static Operator<Texts> characters(Operator<Texts> text, int from, int to) {
    TextChange between = TextChanges.between(from, to);
    return Operator.local(
        "characters " + from + " to " + to,
        List.of("map"),
        List.of(text),
        frame -> frame.get(text).forPrefix(to).map(between));
  }

  /** The number of code points, valid on the rows of the guard. */
  public static Operator<Numbers> length(Operator<long[]> guard, Operator<Texts> text) {
    return toNumbers("string-length", guard, text, Texts::lengths);
  }

  /** Any pure count of something in one string, valid on the rows of the guard. */
  public static Operator<Numbers> count(
      String name, Operator<long[]> guard, Operator<Texts> text, ToIntFunction<Slice> body) {
    return toNumbers("count " + name, guard, text, (texts, rows) -> texts.count(body, rows));
  }

  private static Operator<Numbers> toNumbers(
      String name,
      Operator<long[]> guard,
      Operator<Texts> text,
      BiFunction<Texts, long[], Numbers> body) {
    return new Measure(name, guard, text, body).costly();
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

package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders JSON strings that are timestamps by their clocks, so that {@code 00:00:00.000Z} isn't
 * before {@code 00:00:00Z}. {@link StringChecks} sees to it that the zones agree.
 */
final class ClockOrder {
  private static final int DAY_END = "2024-06-01".length();
  static final int MINUTE_END = "2024-06-01T00:00".length();

  private ClockOrder() {}

  /** A key to sort by. Timestamps that are all written alike need no change. */
  static Atom key(Context context, Atom atom) {
    return StringChecks.forms(atom).mayMixLayouts()
        ? Atoms.apply(context, atom, (_, it) -> it instanceof Textual text ? shortened(text) : it)
        : atom;
  }

  /** Without a timestamp's zone and the zeros that end its seconds, text order is right. */
  static Textual shortened(Textual value) {
    return withStrings(value, "clock", ClockOrder::shorten);
  }

  /** Changes the JSON strings among some nodes' values. */
  static Textual withStrings(Textual value, String name, TextChange change) {
    if (!value.untyped() || !value.types().mayBe(JsonType.STRING)) {
      return value;
    }
    Text.Column whole = value.text().column();
    Operator<Texts> clocks = Strings.map(name, whole.operator(), change);
    Text text =
        Text.choose(
            value.types().is(JsonType.NONE),
            whole,
            new Text.Column(clocks, whole.tooLong(), whole.growth()));
    return new Textual(text, value.present(), true, value.types());
  }

  static boolean isTimestamp(Slice text) {
    return text.length() >= MINUTE_END
        && text.bytes()[text.start() + MINUTE_END - ":00".length()] == ':'
        && StringKind.of(StringKind.formOf(text)) == StringKind.TIMESTAMP;
  }

  static void shorten(Slice text) {
    byte[] bytes = text.bytes();
    if (isTimestamp(text)) {
      int kept = text.start() + MINUTE_END;
      for (int at = kept; at < text.end() && bytes[at] >= '.' && bytes[at] <= ':'; at++) {
        kept = bytes[at] > '0' && bytes[at] <= '9' ? at + 1 : kept;
      }
      text.set(bytes, text.start(), kept);
    }
  }

  /**
   * The rows whose text stands in a relation of order to the literal. Text order is right outside
   * the literal's own minute, so only the values in that are looked at.
   */
  static Mask of(Context context, Text text, Relation relation, Constant<String> literal) {
    Constant<String> first =
        literal.map(
            "first of its minute", it -> it.substring(0, isMidnight(it) ? DAY_END : MINUTE_END));
    Constant<String> past = literal.map("past its minute", it -> it.substring(0, MINUTE_END) + "~");
    Mask fromFirst = Comparisons.texts(context, Relation.GREATER_OR_EQUAL, text, Text.of(first));
    Mask beforePast = Comparisons.texts(context, Relation.LESS, text, Text.of(past));
    Mask fails = Mask.of(text.use(context, failing(relation, literal)));
    return relation.holds(1)
        ? fromFirst.and(beforePast.and(fails).not())
        : beforePast.and(fromFirst.and(fails).not());
  }

  private static boolean isMidnight(String timestamp) {
    return clock(Slice.of(timestamp)) instanceof String clock && clock.length() == DAY_END;
  }

  private static TextUse<Operator<long[]>> failing(Relation relation, Constant<String> literal) {
    Constant<Predicate<Slice>> test =
        literal.map("clock fails " + relation, it -> failing(relation, Slice.of(it)));
    return TextUse.ofHead(
        StringKind.MOST_BYTES,
        texts ->
            Filter.of(
                    "clock fails",
                    List.of(test),
                    List.of(texts),
                    (frame, rows) -> frame.get(texts).retain(test.in(frame), rows))
                .costly());
  }

  private static Predicate<Slice> failing(Relation relation, Slice literal) {
    String bound = Objects.requireNonNull(clock(literal));
    return value ->
        !relation.holds(
            clock(value) instanceof String clock
                ? clock.compareTo(bound)
                : Utf8.compare(value, literal));
  }

  /**
   * The date and then the digits of the time, without the zeros that end them. Null unless it is a
   * timestamp or a date alone.
   */
  private static @Nullable String clock(Slice text) {
    StringKind kind = StringKind.of(StringKind.formOf(text));
    if (kind != StringKind.TIMESTAMP) {
      return kind == StringKind.DATE && text.length() == DAY_END ? text.toString() : null;
    }
    StringBuilder digits = new StringBuilder();
    int kept = DAY_END;
    for (int at = 0; at < text.length(); at++) {
      char next = (char) text.bytes()[text.start() + at];
      if (at < DAY_END || (next >= '0' && next <= '9')) {
        digits.append(next);
        kept = at < DAY_END || next == '0' ? kept : digits.length();
      } else if (at > DAY_END && next != ':' && next != '.') {
        break;
      }
    }
    return digits.substring(0, kept);
  }
}

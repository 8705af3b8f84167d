package io.spinecut.query.operator.sink;

import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.SummarizedTexts;
import io.spinecut.query.operator.sink.Sightings.Sighting;
import io.spinecut.query.operator.text.WordParts;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the values on some rows plainly mean. It shares the pass that uses them, and a
 * column's synopsis spares it the values of regular data: timestamps of one form, and words.
 */
public final class StringSurvey extends Sink<Sightings> {
  /** What has to be found. */
  public enum Aim {
    /** Every kind. But of {@link StringKind#OTHER} any value will do. */
    ANY_KIND,
    /** The same, but once there is one of those nothing else matters. */
    UNTIL_A_WORD,
    /** The values that can't be ordered as text against one date. */
    UNLIKE_A_DATE,
    NUMERALS,
    /** Those that begin as ISO dates, by {@link StringKind#formToEquate}. */
    DATES,
    /** The same, and whether there is any other, which counts as {@link StringKind#OTHER}. */
    DATES_AND_A_WORD,
    /** Amounts and minus infinity, which may belong before a number. */
    AMOUNTS,
    /** Only the earliest of the rows, which counts as a JSON number. */
    NUMBERS
  }

  /** Every numeral and ISO date is in it. */
  private static final TextRange UP_TO_DIGITS = TextRange.below(Slice.of(":"), false);

  private static final int KEPT_BYTES = 200;
  private static final Sighting SOME_OTHER = new Sighting(StringKind.OTHER.form(), -1, "", "");

  private final Aim aim;
  private final Constant<Integer> expected;
  private final Operator<long[]> rows;
  private final Operator<Texts> values;
  private final @Nullable Operator<Texts> names;

  /** Null unless the values' words are surveyed. */
  private final @Nullable Regex separator;

  /**
   * @param expected a form whose values need not be found
   * @param values of which {@link StringKind#MOST_BYTES} will do
   * @param names null unless the rows are the values' own nodes
   */
  public StringSurvey(
      Aim aim,
      Constant<Integer> expected,
      Operator<long[]> rows,
      Operator<Texts> values,
      @Nullable Operator<Texts> names) {
    this(aim, expected, rows, values, names, null);
  }

  /** The same for the words of whole values. */
  public static StringSurvey ofDatesAmongWords(
      Operator<long[]> rows, Operator<Texts> values, Regex separator) {
    return new StringSurvey(
        Aim.DATES_AND_A_WORD, Constant.of(StringKind.BLANK.form()), rows, values, null, separator);
  }

  private StringSurvey(
      Aim aim,
      Constant<Integer> expected,
      Operator<long[]> rows,
      Operator<Texts> values,
      @Nullable Operator<Texts> names,
      @Nullable Regex separator) {
    super(
        separator == null ? "what strings mean" : "what words mean by " + separator,
        List.of(aim, expected),
        names == null ? List.of(rows, values) : List.of(rows, values, names, Nodes.POSITION));
    this.aim = aim;
    this.expected = expected;
    this.rows = rows;
    this.values = values;
    this.names = names;
    this.separator = separator;
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public boolean isSmall() {
    return true;
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    return switch (aim) {
      case NUMERALS -> !SummarizedTexts.mayHave(frame, values, ValueColumn::mayHaveNumbers);
      case UNLIKE_A_DATE ->
          !SummarizedTexts.mayHave(
              frame,
              values,
              column ->
                  !(column.timestamps() instanceof Timestamps stored)
                      || isSought(StringKind.looseFormOf(stored.earliest()), expected.in(frame)));
      default -> false;
    };
  }

  private int formOf(Slice text) {
    if (aim != Aim.DATES && aim != Aim.DATES_AND_A_WORD) {
      return StringKind.looseFormOf(text);
    }
    int form = StringKind.formToEquate(text);
    StringKind kind = StringKind.of(form);
    return kind == StringKind.BLANK || kind.beginsAsIsoDate() ? form : SOME_OTHER.form();
  }

  private boolean isSought(int form, int usual) {
    StringKind kind = StringKind.of(form);
    return kind != StringKind.BLANK
        && form != usual
        && switch (aim) {
          case AMOUNTS ->
              kind == StringKind.AMOUNT
                  || (kind == StringKind.INFINITY && StringKind.isIrregular(form));
          case DATES -> kind.beginsAsIsoDate();
          case NUMERALS -> kind == StringKind.NUMERAL;
          case UNLIKE_A_DATE ->
              kind != StringKind.DATE
                  && (kind != StringKind.TIMESTAMP || StringKind.of(usual) != StringKind.DATE);
          default -> true;
        };
  }

  @Override
  public Sightings start() {
    return new Sightings();
  }

  @Override
  public Sightings collect(Sightings partial, Frame frame) {
    if (separator != null) {
      noteWords(partial, frame, separator);
      return partial;
    }
    long from = names == null ? 0 : frame.origin().start();
    int usual = expected.in(frame);
    if ((aim == Aim.NUMBERS && partial.covers(StringKind.NUMBER.form(), from))
        || (aim == Aim.UNTIL_A_WORD && hasWords(partial))) {
      return partial;
    }
    Texts texts = frame.get(values);
    ValueColumn column = texts instanceof StoredTexts stored ? stored.column() : null;
    Timestamps times = column == null ? null : column.timestamps();
    if (times != null) {
      int form = formOf(times.earliest());
      if (!isSought(form, usual) || partial.covers(form, from)) {
        return partial;
      }
    } else if (column != null && hasWords(partial) && !column.mayHave(UP_TO_DIGITS)) {
      return partial;
    }
    long[] left = frame.among(frame.real(), rows);
    Scratch scratch = frame.scratch();
    int first = scratch.next(left, 0);
    if (first < 0) {
      return partial;
    }
    if (times != null && texts instanceof StoredTexts stored) {
      Bits.and(left, stored.present(), left, scratch.rows());
    }
    if (names != null
        && times == null
        && texts instanceof StoredTexts stored
        && column != null
        && column.zonedTimes() instanceof ZonedTimes zoned
        && frame.tile().isInDocumentOrder()) {
      keepFirstOfEachForm(scratch, zoned, stored.present(), left);
    }
    if (names != null && (times != null || aim == Aim.NUMBERS)) {
      keepEarliest(frame, left);
    } else if (aim != Aim.NUMBERS) {
      Slice text = new Slice();
      texts.read(first, text);
      if (takesAnyWord() && StringKind.looseFormOf(text) == SOME_OTHER.form()) {
        partial.add(SOME_OTHER);
        if (aim == Aim.UNTIL_A_WORD) {
          return partial;
        }
      }
      if (aim == Aim.NUMERALS || aim == Aim.DATES || hasWords(partial)) {
        texts.retain(UP_TO_DIGITS, left);
      }
      texts.retain(
          value -> {
            int form = formOf(value);
            return isSought(form, usual) && !partial.covers(form, from);
          },
          left);
    }
    note(partial, frame, left);
    return partial;
  }

  private void noteWords(Sightings partial, Frame frame, Regex between) {
    long[] chosen = frame.among(frame.real(), rows);
    Scratch scratch = frame.scratch();
    Slice text = new Slice();
    for (int row = scratch.next(chosen, 0); row >= 0; row = scratch.next(chosen, row + 1)) {
      frame.get(values).read(row, text);
      Cancellation.pollIfLong(text.length());
      var _ =
          WordParts.find(
              between,
              text,
              new Slice(),
              (_, word) -> {
                int form = formOf(word);
                if (form == SOME_OTHER.form()) {
                  if (!hasWords(partial)) {
                    partial.add(SOME_OTHER);
                  }
                } else if (isSought(form, expected.in(frame))) {
                  word.set(
                      word.bytes(), word.start(), Math.min(word.end(), word.start() + KEPT_BYTES));
                  partial.add(new Sighting(form, Sightings.NOWHERE, "", word.toString()));
                }
                return false;
              });
    }
  }

  /** Beside words, only numerals and timestamps can still matter. */
  private boolean hasWords(Sightings partial) {
    return takesAnyWord() && partial.covers(SOME_OTHER.form(), 0);
  }

  private boolean takesAnyWord() {
    return aim == Aim.ANY_KIND || aim == Aim.UNTIL_A_WORD || aim == Aim.DATES_AND_A_WORD;
  }

  private static void keepFirstOfEachForm(
      Scratch scratch, ZonedTimes times, long[] present, long[] rows) {
    int[] forms = scratch.ints();
    times.forms(forms);
    int[] seen = new int[times.zones().size()];
    scratch.retain(rows, row -> !Bits.get(present, row) || seen[forms[row]]++ == 0);
  }

  private static void keepEarliest(Frame frame, long[] rows) {
    Scratch scratch = frame.scratch();
    int earliest = scratch.next(rows, 0);
    if (earliest < 0) {
      return;
    }
    if (!frame.tile().isInDocumentOrder()) {
      long[] positions = Nodes.positionsOf(frame);
      for (int row = earliest; row >= 0; row = scratch.next(rows, row + 1)) {
        earliest = positions[row] < positions[earliest] ? row : earliest;
      }
    }
    Bits.clearAll(rows, scratch.rows());
    Bits.set(rows, earliest);
  }

  /** Adds the earliest of these rows of each form. */
  private void note(Sightings partial, Frame frame, long[] chosen) {
    Scratch scratch = frame.scratch();
    if (scratch.isEmpty(chosen)) {
      return;
    }
    Texts texts = frame.get(values);
    IntToLongFunction positions =
        scratch.count(chosen) == 1
            ? row -> Nodes.lonePosition(frame, row)
            : row -> Nodes.positionOf(frame, row);
    Map<Integer, Candidate> earliest = new HashMap<>();
    Slice text = new Slice();
    for (int row = scratch.next(chosen, 0); row >= 0; row = scratch.next(chosen, row + 1)) {
      texts.read(row, text);
      int form = aim == Aim.NUMBERS ? StringKind.NUMBER.form() : formOf(text);
      long position = names == null ? Sightings.NOWHERE : positions.applyAsLong(row);
      text.set(text.bytes(), text.start(), Math.min(text.end(), text.start() + KEPT_BYTES));
      if (!(earliest.get(form) instanceof Candidate best) || best.follows(position, text)) {
        earliest.put(form, new Candidate(row, position, text.toArray()));
      }
    }
    earliest.forEach((form, best) -> {
      Slice name = new Slice();
      if (names != null) {
        frame.get(names).read(best.row, name);
      }
      String start = new Slice().set(best.text, 0, best.text.length).toString();
      partial.add(
          takesAnyWord() && form == SOME_OTHER.form()
              ? SOME_OTHER
              : new Sighting(form, best.position, name.toString(), start));
    });
  }

  private static final class Candidate {
    final int row;
    final long position;
    final byte[] text;

    Candidate(int row, long position, byte[] text) {
      this.row = row;
      this.position = position;
      this.text = text;
    }

    boolean follows(long otherPosition, Slice other) {
      return position != otherPosition
          ? position > otherPosition
          : Arrays.compareUnsigned(text, 0, text.length, other.bytes(), other.start(), other.end())
              > 0;
    }
  }

  @Override
  public Sightings merge(Sightings partial, Sightings other) {
    other.all().forEach(partial::add);
    return partial;
  }

  @Override
  public void write(Sightings found, DataOutput out) throws IOException {
    Wire.writeLong(out, found.all().size());
    for (Sighting sighting : found.all()) {
      out.writeInt(sighting.form());
      out.writeLong(sighting.position());
      Wire.writeString(out, sighting.name());
      Wire.writeString(out, sighting.text());
    }
  }

  @Override
  public Sightings read(DataInput in) throws IOException {
    Sightings found = start();
    for (int left = Wire.readInt(in); left > 0; left--) {
      found.add(
          new Sighting(in.readInt(), in.readLong(), Wire.readString(in), Wire.readString(in)));
    }
    return found;
  }
}

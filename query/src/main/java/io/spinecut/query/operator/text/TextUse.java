package io.spinecut.query.operator.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.operator.scalar.Conversions;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.plan.Constant;
import io.spinecut.query.plan.Operator;
import io.spinecut.tree.Numeral;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A use of a string that needs only a bounded part of it, and so works on a value of any length.
 *
 * <p>Where a value spans tiles, what lies in the others arrives abridged, so the bytes at hand
 * depend on the cut. They never leave this package: each use here pairs an abridgement with a
 * function that can't tell the abridged string from the whole, and only its result is handed out.
 */
public final class TextUse<R> {
  public static final int LONGEST_CHARACTER = 4;

  /** Room for a space at each end and for a character that is cut in two. */
  private static final int SLACK = 6;

  private static final int ROOM_STEP = 8;

  private static final Abridgement NUMERAL = new Abridgement.Head(Numeral.MAX_BYTES + 1);

  /** Whole strings, which are "" on the rows where they are too long. */
  public record Bounded(Operator<Texts> text, Operator<long[]> tooLong) {}

  /** Asked for only if a value may span tiles, since it may tie the plan to a literal. */
  private final Supplier<Abridgement> abridgement;

  private final @Nullable Constant<String> sought;
  private final Function<Operator<Texts>, R> body;

  private TextUse(
      Supplier<Abridgement> abridgement,
      @Nullable Constant<String> sought,
      Function<Operator<Texts>, R> body) {
    this.abridgement = abridgement;
    this.sought = sought;
    this.body = body;
  }

  /** Exactly the first so many bytes, which may end within a character. */
  public static TextUse<Operator<Texts>> head(int bytes) {
    var head = new Abridgement.Head(bytes);
    return new TextUse<>(() -> head, null, text -> Abridging.apply(head, text));
  }

  /** The characters between two offsets. */
  public static TextUse<Operator<Texts>> characters(int from, int to) {
    return new TextUse<>(
        () -> new Abridgement.Head(Math.multiplyExact(LONGEST_CHARACTER, to + 1)),
        null,
        text -> Strings.characters(text, from, to));
  }

  /** The strings of at most so many bytes. Those of the refused rows count as longer. */
  public static TextUse<Bounded> upTo(int bytes, Operator<long[]> refused) {
    return new TextUse<>(
        () -> new Abridgement.Head(bytes + 1),
        null,
        text -> {
          Operator<long[]> tooLong = Logic.or(refused, Strings.longerThan(bytes, text));
          return new Bounded(Strings.choose(tooLong, Strings.EMPTY, text), tooLong);
        });
  }

  /** The numbers that the strings spell, valid within the guard. */
  public static TextUse<Operator<Numbers>> number(Operator<long[]> guard) {
    return new TextUse<>(() -> NUMERAL, null, text -> Conversions.toNumber(guard, text));
  }

  /** At least the rows whose string is neither a number nor blank. */
  public static TextUse<Operator<long[]>> suspectedNonNumeric() {
    return new TextUse<>(() -> NUMERAL, null, Conversions::mayBeNonNumeric);
  }

  public static TextUse<Operator<long[]>> blank() {
    return new TextUse<>(() -> new Abridgement.Squeezed(2), null, Conversions::blank);
  }

  public static TextUse<Operator<long[]>> compare(Relation relation, Constant<String> literal) {
    return new TextUse<>(
        () -> new Abridgement.Head(roomFor(literal)),
        literal,
        text -> Strings.compare(text, relation, Strings.constant(literal)));
  }

  public static TextUse<Operator<long[]>> oneOf(LiteralSet set) {
    return new TextUse<>(
        () -> new Abridgement.Head(set.longest() + 1),
        Constant.of(set.characters()),
        text -> Strings.test(set.name(), text, set::hasString));
  }

  public static TextUse<Operator<long[]>> startsWith(Constant<String> part) {
    return new TextUse<>(
        () -> new Abridgement.Head(roomFor(part)),
        part,
        text -> Strings.startsWith(text, Strings.constant(part)));
  }

  public static TextUse<Operator<long[]>> endsWith(Constant<String> part) {
    return new TextUse<>(
        () -> new Abridgement.Tail(roomFor(part)),
        part,
        text -> Strings.endsWith(text, Strings.constant(part)));
  }

  public static TextUse<Operator<long[]>> contains(Constant<String> part) {
    return new TextUse<>(
        () -> new Abridgement.Around(part.decide()),
        part,
        text -> Strings.contains(text, Strings.constant(part)));
  }

  /** The use of strings that are all there. */
  public R of(Operator<Texts> whole) {
    return body.apply(whole);
  }

  /**
   * The same use of a string whose whitespace is first normalized, or null if that needs it all.
   */
  public @Nullable TextUse<R> afterNormalizing() {
    if (!(abridgement() instanceof Abridgement.Head(int bytes))) {
      return null;
    }
    var squeezed = new Abridgement.Squeezed(bytes + SLACK);
    return new TextUse<>(
        () -> squeezed, null, text -> of(Strings.normalizeSpace(Abridging.apply(squeezed, text))));
  }

  /** Whether this is a test against literals that don't have the character. */
  public boolean isBlindTo(char character) {
    return sought != null
        && sought.map("lacks " + character, it -> it.indexOf(character) < 0).decide();
  }

  Abridgement abridgement() {
    return abridgement.get();
  }

  /**
   * More bytes than a literal has, rounded up so that literals of about one length share a plan.
   */
  private static int roomFor(Constant<String> literal) {
    return literal
        .map("room", it -> (it.getBytes(UTF_8).length / ROOM_STEP + 1) * ROOM_STEP)
        .decide();
  }
}

package io.spinecut.query.operator.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.operator.scalar.Conversions;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Memberships;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Numeral;
import java.util.function.Function;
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

  private static final Abridgement NUMERAL = new Abridgement.Head(Numeral.MAX_BYTES + 1);

  /** Whole strings, which are "" on the rows where they are too long. */
  public record Bounded(Operator<Texts> text, Operator<long[]> tooLong) {}

  private final Constant<Abridgement> abridgement;

  private final @Nullable Constant<String> sought;
  private final Function<Operator<Texts>, R> body;

  private TextUse(
      Constant<Abridgement> abridgement,
      @Nullable Constant<String> sought,
      Function<Operator<Texts>, R> body) {
    this.abridgement = abridgement;
    this.sought = sought;
    this.body = body;
  }

  /** Exactly the first so many bytes, which may end within a character. */
  public static TextUse<Operator<Texts>> head(int bytes) {
    var head = new Abridgement.Head(bytes);
    return new TextUse<>(Constant.of(head), null, text -> Abridging.apply(head, text));
  }

  /** A use that looks at no more than so many bytes, and is given stored strings as they are. */
  public static <R> TextUse<R> ofHead(int bytes, Function<Operator<Texts>, R> body) {
    return new TextUse<>(Constant.of(new Abridgement.Head(bytes)), null, body);
  }

  /** The characters between two offsets. */
  public static TextUse<Operator<Texts>> characters(int from, int to) {
    return new TextUse<>(
        Constant.of(new Abridgement.Head(Math.multiplyExact(LONGEST_CHARACTER, to + 1))),
        null,
        text -> Strings.characters(text, from, to));
  }

  /** The strings of at most so many bytes. Those of the refused rows count as longer. */
  public static TextUse<Bounded> upTo(int bytes, Operator<long[]> refused) {
    return new TextUse<>(
        Constant.of(new Abridgement.Head(bytes + 1)),
        null,
        text -> {
          Operator<long[]> tooLong = Logic.or(refused, Strings.longerThan(bytes, text));
          return new Bounded(Strings.choose(tooLong, Strings.EMPTY, text), tooLong);
        });
  }

  /** The numbers that the strings spell, valid within the guard. */
  public static TextUse<Operator<Numbers>> number(Operator<long[]> guard) {
    return new TextUse<>(Constant.of(NUMERAL), null, text -> Conversions.toNumber(guard, text));
  }

  /** At least the rows whose string is neither a number nor blank. */
  public static TextUse<Operator<long[]>> suspectedNonNumeric() {
    return new TextUse<>(Constant.of(NUMERAL), null, Conversions::mayBeNonNumeric);
  }

  public static TextUse<Operator<long[]>> blank() {
    return new TextUse<>(Constant.of(new Abridgement.Squeezed(2)), null, Conversions::blank);
  }

  public static TextUse<Operator<long[]>> compare(Relation relation, Constant<String> literal) {
    return new TextUse<>(
        literal.map("head and a byte", it -> new Abridgement.Head(bytes(it) + 1)),
        literal,
        text -> Strings.compare(text, relation, Strings.constant(literal)));
  }

  /** See {@link Strings#belowUnlessMissing}. */
  public static TextUse<Operator<long[]>> belowUnlessMissing(
      Relation relation, Constant<String> literal) {
    return new TextUse<>(
        literal.map("head and a byte", it -> new Abridgement.Head(bytes(it) + 1)),
        literal,
        text -> Strings.belowUnlessMissing(text, relation, literal));
  }

  public static TextUse<Operator<long[]>> oneOf(LiteralSet set) {
    return new TextUse<>(
        Constant.of(new Abridgement.Head(set.longest() + 1)),
        Constant.of(set.characters()),
        text -> Memberships.ofStrings(text, set));
  }

  public static TextUse<Operator<long[]>> startsWith(Constant<String> part) {
    return new TextUse<>(
        part.map("head", it -> new Abridgement.Head(bytes(it))),
        part,
        text -> Strings.startsWith(text, Strings.constant(part)));
  }

  public static TextUse<Operator<long[]>> endsWith(Constant<String> part) {
    return new TextUse<>(
        part.map("tail", it -> new Abridgement.Tail(bytes(it))),
        part,
        text -> Strings.endsWith(text, Strings.constant(part)));
  }

  public static TextUse<Operator<long[]>> contains(Constant<String> part) {
    return new TextUse<>(
        part.map("around", Abridgement.Around::new),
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
    int bytes =
        abridgement
            .map("bytes of a head", it -> it instanceof Abridgement.Head head ? head.bytes() : -1)
            .decide();
    if (bytes < 0) {
      return null;
    }
    var squeezed = new Abridgement.Squeezed(bytes + SLACK);
    return new TextUse<>(
        Constant.of(squeezed),
        null,
        text -> of(Strings.normalizeSpace(Abridging.apply(squeezed, text))));
  }

  /** Whether this is a test against literals that don't have the character. */
  public boolean isBlindTo(char character) {
    return sought != null
        && sought.map("lacks " + character, it -> it.indexOf(character) < 0).decide();
  }

  Constant<Abridgement> abridgement() {
    return abridgement;
  }

  private static int bytes(String text) {
    return text.getBytes(UTF_8).length;
  }
}

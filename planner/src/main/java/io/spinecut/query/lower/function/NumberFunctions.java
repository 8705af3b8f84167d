package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Keys;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** Arithmetic, the numeric functions and the casts. */
public final class NumberFunctions {
  /** The most items in {@code a to b}. */
  static final int MAX_RANGE = 200;

  private static final BigDecimal LARGEST_WHOLE_LITERAL = BigDecimal.valueOf(1_000_000_000);

  private static final Regex SPELLED_NUMBER =
      Patterns.compile(
          Text.of("^\\s*[+-]?(INF|([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?)\\s*$"), "");

  private NumberFunctions() {}

  static void register(Library library) {
    library.addOfNumbers("number", 0, 1, (context, atoms) -> number(context, atoms.getFirst()));
    library.addOfNumbers(
        "abs", 1, 1, (context, atoms) -> absolute(Atoms.operand(context, atoms.getFirst())));
    library.addOfNumbers(
        "floor", 1, 1, (context, atoms) -> round(context, atoms, RoundingMode.FLOOR));
    library.addOfNumbers(
        "ceiling", 1, 1, (context, atoms) -> round(context, atoms, RoundingMode.CEILING));
    library.addOfNumbers(
        "round", 1, 2, (context, atoms) -> round(context, atoms, RoundingMode.HALF_UP));
    library.addOfNumbers(
        "round-half-to-even",
        1,
        2,
        (context, atoms) -> round(context, atoms, RoundingMode.HALF_EVEN));
    library.addOfAtoms("hash", 1, 1, (context, atoms) -> hash(context, atoms.getFirst()));
    for (String type : List.of("xs:decimal", "xs:double", "xs:float")) {
      library.addOfNumbers(type, 1, 1, (context, atoms) -> cast(context, atoms.getFirst()));
    }
    for (String type : List.of("xs:integer", "xs:long", "xs:int")) {
      library.addOfNumbers(type, 1, 1, (context, atoms) -> integer(context, atoms.getFirst()));
    }
    library.addOfNumbers(
        "xs:boolean", 1, 1, (context, atoms) -> Atoms.castToTruth(context, atoms.getFirst()));
    library.declare(
        Traits.ofValues(Gives.NUMBER, Flag.KEY),
        "number abs floor ceiling round hash xs:decimal xs:integer xs:long xs:int");
    library.declare(Traits.ofValues(Gives.NUMBER), "round-half-to-even xs:double xs:float");
    library.declare(Traits.ofValues(Gives.BOOLEAN), "xs:boolean");
  }

  public static Atom arithmetic(Context context, Expr.Operator operator, Value left, Value right) {
    Value first = Sequences.atomize(context, left);
    Value second = Sequences.atomize(context, right);
    Singles.requireOperands(context, first, second);
    return Atoms.apply(
        context,
        List.of(operand(context, first), operand(context, second)),
        (there, both) -> {
          List<Numeric> operands =
              both.stream()
                  .map(it -> DateArithmetic.applies(it) ? (Numeric) it : Atoms.operand(there, it))
                  .toList();
          return operands.stream().anyMatch(DateArithmetic::applies)
              ? DateArithmetic.apply(there, operator, operands.getFirst(), operands.getLast())
              : arithmetic(there, operator, operands.getFirst(), operands.getLast());
        });
  }

  /** A node's value is converted on its own row, since a number is far cheaper to carry. */
  public static Atom operand(Context context, Value atoms) {
    return Singles.anyOne(context, Sequences.convertUntyped(context, atoms, Atoms::operand));
  }

  static Numeric arithmetic(Context context, Expr.Operator operator, Numeric left, Numeric right) {
    Amounts a = left.amounts();
    Amounts b = right.amounts();
    Amounts result =
        switch (operator) {
          case ADD -> a.plus(b);
          case SUBTRACT -> a.minus(b);
          case MULTIPLY -> a.times(b);
          case DIVIDE -> a.both(Arithmetic::divide, divisor(context, a, b));
          case INTEGER_DIVIDE -> a.both(Arithmetic::quotient, divisor(context, a, b));
          case MODULO -> a.both(Arithmetic::remainder, divisor(context, a, b));
        };
    Mask nan = left.nan().and(right.present()).or(right.nan().and(left.present()));
    if (operator == Expr.Operator.INTEGER_DIVIDE) {
      context.check(nan, "NOT_A_NUMBER", "idiv gives an integer, so it can't take NaN");
    }
    return new Numeric(result, nan, Unit.NUMBER);
  }

  private static Amounts divisor(Context context, Amounts dividend, Amounts divisor) {
    context.check(
        dividend.valid().and(divisor.equalTo(Amounts.ZERO)),
        "DIVISION_BY_ZERO",
        "division by zero");
    return divisor;
  }

  private static Numeric number(Context context, Atom atom) {
    Numeric number = Atoms.number(context, atom);
    if (atom instanceof Textual text && text.text().mayBeNonNumeric()) {
      refuseUnheld(
          context,
          Coercions.ofType(text, JsonType.NONE, JsonType.STRING, JsonType.NUMBER),
          number.nan());
    }
    return new Numeric(number.amounts(), number.amounts().valid().not(), Unit.NUMBER);
  }

  /** Infinity and numerals past the limits are numbers, which NaN would drop in silence. */
  private static void refuseUnheld(Context context, Textual text, Mask unread) {
    if (text.present().and(unread).isNone()) {
      return;
    }
    Context present = context.where(text.present());
    var start = text.text().use(present, TextUse.head(Numeral.MAX_BYTES + 1));
    // Parquet's infinities are stored as strings, and pandas writes them so in CSV.
    Mask infinite =
        Coercions.ofType(text, JsonType.STRING)
            .present()
            .and(Mask.of(Strings.test("spells infinity", start, NumberFunctions::isInfinity)));
    Atoms.refuseValue(
        present,
        text.text(),
        text.text()
            .suspectedNonNumeric(present)
            .and(unread)
            .and(Mask.of(Strings.test("spells a number", start, SPELLED_NUMBER)).or(infinite)),
        "NOT_A_NUMBER",
        "this number is infinite, or too long to be exact: leave it out first by its text, as in [. != 'INF']");
  }

  private static boolean isInfinity(Slice text) {
    return StringKind.of(StringKind.formOf(text)) == StringKind.INFINITY;
  }

  private static Numeric cast(Context context, Atom atom) {
    if (atom instanceof Textual text && text.untyped()) {
      return Atoms.operand(context, text);
    }
    if (atom instanceof Textual text) {
      Amounts amounts = Coercions.number(context, text);
      Coercions.refuseNonNumber(
          context.where(text.present()), text.text(), amounts.valid().not(), "");
      return Numeric.of(amounts);
    }
    Numeric number = Atoms.number(context, atom);
    context.check(number.nan(), "NOT_A_NUMBER", "NaN can't be cast to a number");
    return Numeric.of(number.amounts());
  }

  /** A number loses its fraction, and so does one of JSON, but a text may not have one. */
  private static Numeric integer(Context context, Atom atom) {
    Numeric number = cast(context, atom);
    Numeric whole = round(context, List.of(number), RoundingMode.DOWN);
    if (atom instanceof Textual text) {
      Atoms.refuseValue(
          context,
          text.text(),
          whole
              .amounts()
              .compare(Relation.NOT_EQUAL, number.amounts())
              .and(Coercions.ofType(text, JsonType.NUMBER).present().not()),
          "NOT_A_NUMBER",
          "a value has to be a whole number here: use floor(), round() or xs:decimal()");
    }
    return whole;
  }

  private static Numeric absolute(Numeric number) {
    Amounts amounts = number.amounts();
    return new Numeric(
        Gathers.MAXIMUM.join(amounts, Amounts.ZERO.minus(amounts)), number.nan(), Unit.NUMBER);
  }

  /** With HALF_UP a half goes toward positive infinity, as in XPath. */
  private static Numeric round(Context context, List<Atom> atoms, RoundingMode mode) {
    Numeric number = Atoms.operand(context, atoms.getFirst());
    int places = atoms.size() > 1 ? wholeLiteral(atoms.getLast(), "rounding") : 0;
    if (Math.abs(places) > Parser.MAX_DIGITS) {
      throw new Refusal(
          "TOO_MANY_DIGITS", "rounding takes at most " + Parser.MAX_DIGITS + " places");
    }
    Amounts amounts = number.amounts();
    Mask rows = context.candidates(amounts.isConstant());
    var rounded =
        Arithmetic.round(Arithmetic.where(rows.operator(), amounts.operator()), places, mode);
    return new Numeric(new Amounts(rounded, amounts.valid(), null), number.nan(), Unit.NUMBER);
  }

  /** The CRC-32 of a value's text in UTF-8, which most languages can reproduce. */
  private static Numeric hash(Context context, Atom atom) {
    Textual text = Atoms.string(Keys.checked(context, atom));
    Mask rows = context.candidates(text.isConstant()).and(text.present());
    var whole = text.text().whole(context.where(text.present()));
    return Numeric.of(
        Amounts.of(
            RowFunctions.number(
                "hash", rows.operator(), List.of(whole), row -> crc(row.bytes(0)))));
  }

  private static BigDecimal crc(Slice text) {
    CRC32 crc = new CRC32();
    crc.update(text.bytes(), text.start(), text.length());
    return BigDecimal.valueOf(crc.getValue());
  }

  public static Value range(Value from, Value to) {
    int first = wholeLiteral(from, "'to'");
    int last = wholeLiteral(to, "'to'");
    if (last - first >= MAX_RANGE) {
      throw Refusal.unsupported(
          "a range has at most " + MAX_RANGE + " numbers: compare with >= and <= instead");
    }
    return new Value.Items(
        IntStream.rangeClosed(first, last)
            .<Value>mapToObj(at -> Numeric.of(Amounts.of(at)))
            .toList(),
        false);
  }

  public static int wholeLiteral(Value value, String user) {
    if (value instanceof Numeric(Amounts amounts, _, _)
        && amounts.literal() instanceof BigDecimal literal
        && amounts.valid().isAll()
        && literal.stripTrailingZeros().scale() <= 0
        && literal.abs().compareTo(LARGEST_WHOLE_LITERAL) <= 0) {
      return literal.intValue();
    }
    throw Refusal.unsupported(user + " takes whole numbers that are written in the query");
  }
}

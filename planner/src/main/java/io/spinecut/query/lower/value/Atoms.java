package io.spinecut.query.lower.value;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Profile;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Conversions between atomic types, and the application of functions to atoms. */
public final class Atoms {
  /** No value. It is untyped, so it fits wherever it is used. */
  public static final Atom ABSENT = new Textual(Text.of(""), Mask.NONE, true);

  private Atoms() {}

  /** The nodes that have no JSON type. */
  public static Mask xmlNodes(Compilation compilation) {
    return JsonTypes.ofRows(Labels.NODES, compilation.profile()).is(JsonType.NONE);
  }

  /** The untyped value of the node on the row in hand. */
  public static Textual valueOf(Context context, Nodes self) {
    Profile profile = context.wanted().narrow(context.compilation().profile());
    Text text =
        self.attribute() != null && !self.isOwnText()
            ? new Text.Attribute(
                self.attribute(), profile.mayBeNonNumeric(context.labelsOf(self).toTest()))
            : new Text.StringValue(
                context.wanted(),
                context.searched(),
                profile,
                context.focus().isApart(),
                /* ofScalars= */ false,
                context.compilation().takesLongStrings() ? context.essential() : null);
    JsonTypes types =
        text instanceof Text.Attribute
            ? JsonTypes.NONE
            : JsonTypes.ofRows(context.wanted().labels(), profile);
    return new Textual(context.wanted().isNone() ? Text.of("") : text, Mask.ALL, true, types);
  }

  /**
   * Applies a function. If one argument is on other rows and the rest are constant, the function
   * goes to those rows, where it can use the stored column, and its result stays there for now.
   */
  public static Atom apply(
      Context context, List<Atom> arguments, BiFunction<Context, List<Atom>, Atom> body) {
    context.compilation().spend();
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i) instanceof Remote(Nodes node, Atom there, Atom otherwise)
          && othersAreConstant(arguments, i)) {
        List<Atom> sent = new ArrayList<>(arguments.stream().map(Atom::here).toList());
        sent.set(i, there);
        Atom found = apply(context.enter(node), sent, body);
        sent.set(i, otherwise);
        Context missing = context.where(node.route().exists().not());
        return new Remote(node, found, apply(missing, sent, body));
      }
    }
    return body.apply(context, arguments.stream().map(Atom::here).toList());
  }

  public static Atom apply(Context context, Atom argument, BiFunction<Context, Atom, Atom> body) {
    return apply(context, List.of(argument), (there, atoms) -> body.apply(there, atoms.getFirst()));
  }

  private static boolean othersAreConstant(List<Atom> arguments, int index) {
    for (int i = 0; i < arguments.size(); i++) {
      if (i != index && !arguments.get(i).isConstant()) {
        return false;
      }
    }
    return true;
  }

  /** The first where it is present, and otherwise the second. At most one is, on any row. */
  static Atom orElse(Atom first, Atom second) {
    if (first.present().isNone() || second.present().isNone()) {
      return second.present().isNone() ? first : second;
    }
    Mask present = first.present().or(second.present());
    if (first instanceof Truth a && second instanceof Truth b) {
      return new Truth(a.value().or(b.value()), present);
    }
    if (first instanceof Numeric a && second instanceof Numeric b && a.unit() == b.unit()) {
      return new Numeric(a.amounts().orElse(b.amounts()), a.nan().or(b.nan()), a.unit());
    }
    if (first instanceof Textual a && second instanceof Textual b) {
      return new Textual(
          Text.choose(a.present(), a.text(), b.text()),
          present,
          a.untyped() || b.untyped(),
          JsonTypes.choose(a.present(), a.types(), b.types()));
    }
    throw Refusal.unsupported(
        ("this may be " + first.type() + " or " + second.type())
            + ", and has to be one of them: convert with string() or number()");
  }

  static boolean isNumber(Atom atom) {
    return atom instanceof Numeric number && number.unit() == Unit.NUMBER;
  }

  static boolean isString(Atom atom) {
    return atom instanceof Textual text && !text.untyped();
  }

  /** The same atom, given that it is known to be present on every row that matters. */
  static Atom alwaysPresent(Atom atom) {
    return switch (atom) {
      case Truth truth -> Truth.of(truth.value());
      case Textual text -> new Textual(text.text(), Mask.ALL, text.untyped(), text.types());
      case Numeric number when number.nan().isNone() ->
          new Numeric(
              new Amounts(number.amounts().operator(), Mask.ALL, null), Mask.NONE, number.unit());
      case Numeric _, Remote _ -> atom;
    };
  }

  /** What {@code number()} makes of an atom on the rows in hand, where it is present. */
  public static Numeric number(Context context, Atom atom) {
    return switch (atom.here()) {
      case Numeric number when number.unit() == Unit.NUMBER -> number;
      case Truth truth -> Numeric.of(truth.value().indicator().orZero().where(truth.present()));
      case Textual text -> {
        Coercions.refuseArrays(context, text);
        Amounts amounts = Coercions.number(context, text);
        yield new Numeric(amounts, text.present().and(amounts.valid().not()), Unit.NUMBER);
      }
      case Numeric duration when duration.unit().isDuration() ->
          throw Refusal.type(
              "a duration is not a number: divide it by another, such as xs:dayTimeDuration('PT1S')");
      default -> throw Refusal.type("a date is not a number: to-unix-time() gives its seconds");
    };
  }

  /** An atom as an operand of arithmetic. A node's blank value is missing. */
  public static Numeric operand(Context context, Atom atom) {
    if (atom instanceof Truth || (atom instanceof Textual text && !text.untyped())) {
      throw Refusal.type(
          "expected a number but found " + atom.type() + ": convert it with number()");
    }
    return atom instanceof Textual text
        ? Coercions.operand(context, text, Coercions.NUMBER_ADVICE)
        : number(context, atom);
  }

  /** Fails the query on the first live row of the mask, quoting its text. */
  public static void refuseValue(
      Context context, Text text, Mask failing, String code, String message) {
    if (!failing.isNone()) {
      var head = TextUse.head(TextUse.LONGEST_CHARACTER * (Compilation.QUOTED_CHARACTERS + 1));
      context
          .compilation()
          .check(context.live().and(failing), code, message, text.use(context, head));
    }
  }

  /** An atom on the rows in hand as a string, where it is present. */
  public static Textual string(Atom atom) {
    Text text =
        switch (atom.here()) {
          case Textual textual -> textual.text();
          case Truth truth -> Text.choose(truth.value(), Text.of("true"), Text.of("false"));
          case Numeric number when number.unit().isDate() -> Dates.print(number);
          case Numeric number when number.unit().isDuration() -> Durations.print(number);
          case Numeric(Amounts(_, Mask valid, Constant<BigDecimal> known), Mask nan, _)
              when known != null && valid.isAll() && nan.isNone() ->
              Text.of(known.map("print", Numbers::print));
          case Numeric number ->
              Text.choose(
                  number.nan(),
                  Text.of("NaN"),
                  Text.of(Strings.fromNumber(number.amounts().operator())));
          case Remote _ -> throw new IllegalStateException("the value was brought here");
        };
    return new Textual(text, atom.present(), false);
  }

  /** As a function's string argument, which is "" where the atom is absent. */
  public static Text text(Atom atom) {
    Textual string = string(atom);
    return Text.choose(string.present(), string.text(), Text.of(""));
  }

  /** The effective Boolean value. */
  public static Mask truth(Context context, Atom atom) {
    return ((Truth) apply(context, atom, Atoms::truthHere).here()).value();
  }

  private static Atom truthHere(Context context, Atom atom) {
    return Truth.of(
        switch (atom) {
          case Truth truth -> truth.value();
          case Textual text -> Coercions.effectiveTruth(context, text);
          default -> number(context, atom).amounts().compare(Relation.NOT_EQUAL, Amounts.ZERO);
        });
  }

  /** A cast to a Boolean. */
  public static Truth castToTruth(Context context, Atom atom) {
    if (!(atom instanceof Textual text)) {
      return new Truth(truth(context, atom), atom.present());
    }
    Textual number = Coercions.ofType(text, JsonType.NUMBER);
    Truth others = Coercions.truth(context, text.where(number.present().not()));
    return number.present().isNone()
        ? others
        : (Truth) orElse(others, new Truth(truth(context, number), number.present()));
  }
}

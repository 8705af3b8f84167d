package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Value.Nodes;

/** At most one atomic value for every row, of a type that is known before the query runs. */
public sealed interface Atom extends Value {
  Mask present();

  @Override
  Atom where(Mask rows);

  @Override
  Atom via(Route route);

  /** The same value as columns on the rows in hand. */
  default Atom here() {
    return this;
  }

  /** The type's name, for messages. */
  String type();

  /** The value is false where it isn't present. */
  record Truth(Mask value, Mask present) implements Atom {
    public static Truth of(Mask value) {
      return new Truth(value, Mask.ALL);
    }

    @Override
    public Truth where(Mask rows) {
      return new Truth(value.and(rows), present.and(rows));
    }

    @Override
    public boolean isConstant() {
      return value.isConstant() && present.isConstant();
    }

    @Override
    public Truth via(Route route) {
      return new Truth(route.backward(Gathers.ANY, value), route.backward(Gathers.ANY, present));
    }

    @Override
    public String type() {
      return "a Boolean";
    }
  }

  /** A number where the amounts are valid, and NaN on the rows of the mask, where they aren't. */
  record Numeric(Amounts amounts, Mask nan, Unit unit) implements Atom {
    public static Numeric of(Amounts amounts) {
      return new Numeric(amounts, Mask.NONE, Unit.NUMBER);
    }

    @Override
    public Mask present() {
      return amounts.valid().or(nan);
    }

    @Override
    public Numeric where(Mask rows) {
      return new Numeric(amounts.where(rows), nan.and(rows), unit);
    }

    @Override
    public boolean isConstant() {
      return amounts.isConstant() && nan.isConstant();
    }

    @Override
    public Numeric via(Route route) {
      Amounts carried = route.backward(Gathers.MAXIMUM, amounts);
      if (unit.isDate() && route.hasJoin() && !carried.isConstant()) {
        // A date with its zone is too long for a join's table to hold cheaply, and is seldom read.
        Mask valid = route.backward(Gathers.MAXIMUM, Dates.instants(amounts, unit)).valid();
        carried = new Amounts(carried.operator(), valid, null);
      }
      return new Numeric(carried, route.backward(Gathers.ANY, nan), unit);
    }

    @Override
    public String type() {
      return unit.type();
    }
  }

  /** What a number stands for. {@link Dates} and {@link Durations} say how it holds those. */
  enum Unit {
    NUMBER,
    DATE,
    DATE_TIME,
    /** An {@code xs:dayTimeDuration}. */
    SECONDS,
    /** An {@code xs:yearMonthDuration}. */
    MONTHS;

    public boolean isDate() {
      return this == DATE || this == DATE_TIME;
    }

    public boolean isDuration() {
      return this == SECONDS || this == MONTHS;
    }

    public String type() {
      return switch (this) {
        case NUMBER -> "a number";
        case DATE, DATE_TIME -> "a date";
        case SECONDS -> "a duration of days and time";
        case MONTHS -> "a duration of months";
      };
    }
  }

  /**
   * A string, or a node's untyped value, which is the spelling of a JSON value. The text and the
   * types are arbitrary where it isn't present.
   */
  record Textual(Text text, Mask present, boolean untyped, JsonTypes types) implements Atom {
    /** A value that doesn't come from JSON. */
    public Textual(Text text, Mask present, boolean untyped) {
      this(text, present, untyped, JsonTypes.NONE);
    }

    public static Textual of(Text text) {
      return new Textual(text, Mask.ALL, false);
    }

    Textual from(Origins origins) {
      return new Textual(text, present, untyped, types.from(origins));
    }

    @Override
    public Textual where(Mask rows) {
      return new Textual(text, present.and(rows), untyped, types);
    }

    @Override
    public boolean isConstant() {
      return present.isConstant() && text.isConstant() && types.isConstant();
    }

    @Override
    public Textual via(Route route) {
      Route found = route.keep(present);
      return new Textual(
          text.via(found), route.backward(Gathers.ANY, present), untyped, types.via(found));
    }

    @Override
    public String type() {
      return untyped ? "a node's value" : "a string";
    }
  }

  /**
   * The value on the row of at most one node, or another where there is no node. It stays there as
   * long as it can, so that functions run where the data is and only their result is carried.
   */
  record Remote(Nodes node, Atom there, Atom otherwise) implements Atom {
    @Override
    public Mask present() {
      return isAlwaysPresent(this) ? Mask.ALL : here().present();
    }

    /** Whether that shows without bringing any value of a chain to the rows in hand. */
    private static boolean isAlwaysPresent(Atom atom) {
      return atom instanceof Remote(_, Atom there, Atom otherwise)
          ? isAlwaysPresent(there) && isAlwaysPresent(otherwise)
          : atom.present().isAll();
    }

    @Override
    public Atom here() {
      Route route = node.route();
      Atom found = there.here();
      Atom other = otherwise.here();
      Atom either = Atoms.orElse(found.via(route), other.where(route.exists().not()));
      return (isAlwaysPresent(there) || found.present().isAll())
              && (isAlwaysPresent(otherwise) || other.present().isAll())
          ? Atoms.alwaysPresent(either)
          : either;
    }

    @Override
    public Atom where(Mask rows) {
      return new Remote(node.where(rows), there, otherwise.where(rows));
    }

    @Override
    public boolean isConstant() {
      return node.isConstant() && otherwise.isConstant();
    }

    @Override
    public Atom via(Route route) {
      return new Remote(node.via(route), there, otherwise.via(route));
    }

    @Override
    public String type() {
      return there.type();
    }
  }
}

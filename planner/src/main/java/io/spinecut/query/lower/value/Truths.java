package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.tree.JsonType;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** What a sequence is as a condition. */
public final class Truths {
  private Truths() {}

  /** The effective Boolean value. */
  public static Mask truth(Context context, Value value) {
    return decide(context, value, Atoms::truth);
  }

  /**
   * A number in a predicate asks for that position, and so does a JSON number.
   *
   * @param asking is told of the rows that ask for one
   */
  public static Mask verdict(Context context, Value value, BiConsumer<Context, Mask> asking) {
    return decide(
        context,
        value,
        (inner, atom) ->
            switch (atom.here()) {
              case Atom.Numeric number when Atoms.isNumber(number) -> {
                asking.accept(inner, number.amounts().valid());
                yield position(inner).equalTo(number.amounts());
              }
              case Atom.Textual text when text.types().mayBe(JsonType.NUMBER) -> {
                asking.accept(inner, Coercions.ofType(text, JsonType.NUMBER).present());
                yield ofJson(inner, text);
              }
              default -> Atoms.truth(inner, atom);
            });
  }

  private static Amounts position(Context context) {
    return Atoms.number(context, Singles.single(context, context.position(false))).amounts();
  }

  private static Mask ofJson(Context context, Atom.Textual value) {
    Atom.Textual number = Coercions.ofType(value, JsonType.NUMBER);
    Mask others = Atoms.truth(context, value.where(value.types().is(JsonType.NUMBER).not()));
    Amounts position;
    try {
      position = position(context);
    } catch (Refusal _) {
      // Only the document tells whether the predicate asks for a position.
      Atoms.refuseValue(
          context,
          number.text(),
          number.present(),
          "TYPE_ERROR",
          "a number asks for a position, which here has to be a constant: to test it, write != 0");
      return others;
    }
    return others.or(position.equalTo(Coercions.operand(context, number, "").amounts()));
  }

  private static Mask decide(Context context, Value value, BiFunction<Context, Atom, Mask> ofAtom) {
    if (ItemTypes.isNodes(value)) {
      return Sequences.exists(context, value);
    }
    if (value instanceof Value.Row) {
      throw Refusal.type("an array is neither true nor false");
    }
    if (!(value instanceof Items(List<Value> items, boolean exclusive))) {
      if (!ItemTypes.isAtoms(value)) {
        throw Refusal.unsupported(
            "this is neither all nodes nor all values: test it with exists()");
      }
      Mask matched = startsWithMatch(context, value);
      Context others = context.where(matched.not());
      return matched.or(ofAtom.apply(others, Singles.single(others, value)));
    }
    Mask truth = Mask.NONE;
    Mask started = Mask.NONE;
    Mask startedWithAtom = Mask.NONE;
    for (Value item : items) {
      Mask present = Sequences.exists(context, item);
      context.check(
          startedWithAtom.and(present),
          "MORE_THAN_ONE",
          "several values are neither true nor false");
      truth = truth.or(started.not().and(decide(context.where(started.not()), item, ofAtom)));
      if (!exclusive) {
        Mask atom =
            ItemTypes.isNodes(item) ? Mask.NONE : present.and(startsWithMatch(context, item).not());
        startedWithAtom = startedWithAtom.or(started.not().and(atom));
        started = started.or(present);
      }
    }
    return truth;
  }

  /** The rows whose first item is a match of {@code analyze-string}, which counts as a node. */
  private static Mask startsWithMatch(Context context, Value value) {
    if (!Origins.hasMatches(value)) {
      return Mask.NONE;
    }
    if (Origins.gathered(Origins.of(value)).ofMatch().isAll()) {
      return Sequences.exists(context, value);
    }
    return Sequences.total(
        context,
        Selection.select(context, value, PositionRange.FIRST, false),
        Gathers.ANY,
        (_, item) ->
            item instanceof Atom atom && atom.here() instanceof Atom.Textual text
                ? text.present().and(text.types().origins().ofMatch())
                : Mask.NONE);
  }
}

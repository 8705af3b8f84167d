package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.ARRAY;
import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NULL;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.OBJECT;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.PlainNumerals;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Makes JSON values fit to be sorted, grouped, made distinct or shown. Only a scalar is, and null
 * counts as the empty sequence. {@link Fields#key} then gives each its own type.
 */
public final class Keys {
  private Keys() {}

  /** The same value, failing the query where it is an array, an object or too long a number. */
  public static Atom checked(Context context, Atom atom) {
    Set<JsonType> possible = possibleTypes(atom);
    Atom scalar =
        possible.contains(ARRAY) || possible.contains(OBJECT)
            ? Atoms.apply(context, atom, Keys::refuseContainers)
            : atom;
    // A group's key was checked on its members.
    if (possible.contains(NUMBER) && context.grouping() == null) {
      refuseUnreadable(context, scalar);
    }
    return scalar;
  }

  /** Failing on the row in hand takes no pass to learn which nodes it leads to. */
  private static void refuseUnreadable(Context context, Atom atom) {
    context.check(
        Atoms.truth(context, Atoms.apply(context, atom, Keys::isUnreadable)),
        "NOT_A_NUMBER",
        "a JSON number has more than %d characters or an exponent past %d: use string() on it"
            .formatted(Numeral.MAX_BYTES, Numeral.MAX_EXPONENT));
  }

  private static Atom refuseContainers(Context context, Atom atom) {
    return atom instanceof Textual text ? Coercions.scalar(context, text) : atom;
  }

  private static Atom isUnreadable(Context context, Atom atom) {
    return Truth.of(
        atom instanceof Textual text && text.types().mayBe(NUMBER)
            ? Coercions.nonNumeric(context, Coercions.ofType(text, NUMBER))
            : Mask.NONE);
  }

  /**
   * The checked keys for a value that is given as one atom for each type. Beside JSON values a
   * number or a Boolean becomes one of them, so that the 0 of {@code (n, 0)[1]} joins their 0.
   */
  public static List<Atom> toGroupBy(Context context, List<Atom> alternatives) {
    List<Atom> keys = alternatives.stream().map(atom -> checked(context, atom)).toList();
    StringChecks.ofKey(context, new Items(List.copyOf(keys), true), false);
    Set<JsonType> possible = possibleTypes(keys.getFirst());
    if (keys.size() == 1 || !(possible.contains(NUMBER) || possible.contains(BOOLEAN))) {
      return keys;
    }
    Atom merged = keys.getFirst().here();
    for (Atom key : keys.subList(1, keys.size())) {
      Atom other = key.here();
      if (!(other instanceof Truth) && !Atoms.isNumber(other)) {
        return List.of(merged, other);
      }
      merged = Atoms.orElse(merged, asJson(context, other));
    }
    return List.of(merged);
  }

  /**
   * The only item of a sequence, checked. If it may be a number or a string, it sorts as JSON does.
   */
  public static Atom toSortBy(Context context, Value value) {
    List<Atom> each =
        Singles.singleOfEachType(context, value).stream()
            .map(atom -> checked(context, atom))
            .toList();
    StringChecks.ofSortKey(context, new Items(List.copyOf(each), true));
    each = each.stream().map(atom -> ClockOrder.key(context, atom)).toList();
    if (each.size() == 1) {
      return each.getFirst();
    }
    List<Atom> types = each.stream().map(Atom::here).toList();
    return types.size() == 2 && Atoms.isString(types.getFirst()) && Atoms.isNumber(types.getLast())
        ? Atoms.orElse(types.getFirst(), asJson(context, types.getLast()))
        : types.stream().reduce(Atoms::orElse).orElseThrow();
  }

  /** Whether distinct values are to be sorted in the order in which they come. */
  public static boolean sortAsSpelled(Value distinct) {
    return !StringChecks.forms(distinct).mayMixLayouts();
  }

  private static Textual asJson(Context context, Atom atom) {
    Text printed = Atoms.string(atom).text();
    if (!(atom instanceof Atom.Numeric number)) {
      return new Textual(printed, atom.present(), true, JsonTypes.only(BOOLEAN));
    }
    Text spelled = Text.of(Strings.map("spelling", printed.whole(context), Numbers::respell));
    Textual json = new Textual(spelled, atom.present(), true, JsonTypes.only(NUMBER));
    refuseUnreadable(context.where(number.nan().not()), json);
    return json;
  }

  /**
   * The checked items of an atomized sequence, without nulls.
   *
   * @param respelled whether equal numbers have to be spelled alike, as grouping would leave them
   */
  static Value toTellApart(Context context, Value atoms, boolean respelled) {
    if (atoms instanceof Items(List<Value> items, boolean exclusive)) {
      return new Items(
          items.stream().map(item -> toTellApart(context, item, respelled)).toList(), exclusive);
    }
    boolean done = atoms instanceof Arranged arranged && arranged.kind() == Arranged.Kind.DISTINCT;
    if (done || Set.of(JsonType.NONE, JsonType.STRING, BOOLEAN).containsAll(possibleTypes(atoms))) {
      return atoms;
    }
    return Mapping.map(
        context,
        atoms,
        (inner, item, _) -> {
          if (!(checked(inner, (Atom) item).here() instanceof Textual text)) {
            return item;
          }
          Textual value = text.where(text.types().is(NULL).not());
          return respelled ? respelled(inner, value) : value;
        });
  }

  static Textual respelled(Context context, Textual value) {
    if (!value.types().mayBe(NUMBER)) {
      return value;
    }
    Mask numbers = value.types().is(NUMBER);
    var spelling = value.text().whole(context.where(value.present()).where(numbers));
    Text plain = value.text().derived(Strings.map("plain notation", spelling, new PlainNotation()));
    return new Textual(
        Text.choose(numbers, plain, value.text()), value.present(), value.untyped(), value.types());
  }

  private record PlainNotation() implements TextChange {
    @Override
    public void apply(Slice text) {
      respell(text);
    }

    @Override
    public boolean keepsNumbers() {
      return true;
    }
  }

  private static void respell(Slice text) {
    if (PlainNumerals.precision(text) == 0 && Numeral.parse(text) instanceof BigDecimal number) {
      Slice plain = Slice.of(Numbers.spell(number));
      text.set(plain.bytes(), plain.start(), plain.end());
    }
  }

  /** A typical item of an atomized sequence of one type, which may have any item's JSON type. */
  static Atom model(Context context, Value atoms) {
    Atom model = ItemTypes.oneType(context, atoms);
    Set<JsonType> possible = possibleTypes(atoms);
    if (!(model instanceof Textual text)) {
      return model;
    }
    Textual any =
        Set.of(JsonType.NONE).containsAll(possible)
            ? text
            : new Textual(
                text.text(),
                text.present(),
                true,
                JsonTypes.of(possible, _ -> Mask.NONE).having(StringFacts.among(atoms)));
    return any.from(Origins.gathered(Origins.of(atoms)));
  }

  private static Set<JsonType> possibleTypes(Value atoms) {
    Set<JsonType> types = EnumSet.noneOf(JsonType.class);
    switch (atoms) {
      case Textual text ->
          types.addAll(text.present().isNone() ? Set.of() : text.types().possible());
      case Atom.Remote(_, Atom there, Atom otherwise) -> {
        types.addAll(possibleTypes(there));
        types.addAll(possibleTypes(otherwise));
      }
      case Atom _, Words _ -> types.add(JsonType.NONE);
      default -> atoms.sources().forEach(source -> types.addAll(possibleTypes(source)));
    }
    return types;
  }
}

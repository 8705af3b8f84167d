package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the query alone shows of the types of a sequence's items. */
public final class ItemTypes {
  private ItemTypes() {}

  /** Whether every item is sure to be a node. */
  public static boolean isNodes(Value value) {
    return leaves(value).allMatch(Nodes.class::isInstance);
  }

  /** Whether every item is sure to be an atom. */
  public static boolean isAtoms(Value value) {
    return leaves(value).allMatch(leaf -> leaf instanceof Atom || leaf instanceof Words);
  }

  static Stream<Value> leaves(Value value) {
    return value.sources().isEmpty() && !(value instanceof Items)
        ? Stream.of(value)
        : value.sources().stream().flatMap(ItemTypes::leaves);
  }

  /** A typical item of an atomized sequence, which tells the type. */
  public static Atom sample(Value atoms) {
    return switch (atoms) {
      case Items(List<Value> items, _) ->
          items.stream()
              .map(ItemTypes::sample)
              .filter(atom -> !(atom instanceof Textual text && text.untyped()))
              .findFirst()
              .orElse(Atoms.ABSENT);
      case Atom atom -> atom.here();
      case Words words -> words.source();
      default -> sample(atoms.sources().getFirst());
    };
  }

  /** A typical item of an atomized sequence whose items all have to be of one type. */
  public static Atom oneType(Context context, Value atoms) {
    Atom model = sample(atoms);
    var _ =
        Sequences.total(
            context,
            atoms,
            Gathers.ANY,
            (_, item) -> {
              Atom atom = ((Atom) item).here();
              if (!atom.present().isNone()) {
                Comparisons.requireSameType(atom, model);
              }
              return Mask.NONE;
            });
    return model;
  }

  /**
   * The items for a function that converts its argument to a string or a date. Where some are
   * numbers and some texts, as in {@code (@w, 0)[1]}, the numbers become untyped.
   */
  public static Value convertible(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    if (!mixesNumbersWithTexts(atoms)) {
      return atoms;
    }
    return Mapping.map(
        context,
        atoms,
        (_, item, _) -> {
          Atom atom = ((Atom) item).here();
          return Atoms.isNumber(atom)
              ? new Textual(Atoms.string(atom).text(), atom.present(), true)
              : atom;
        });
  }

  static boolean mixesNumbersWithTexts(Value atoms) {
    return only(atoms, Atoms::isNumber) != null && ofType(atoms, Textual.class) != null;
  }

  public static boolean hasUntyped(Value atoms) {
    return anyUntyped(atoms, _ -> true);
  }

  /** Whether the sequence has nodes' values that pass a test of what is known about them. */
  static boolean anyUntyped(Value atoms, Predicate<Textual> test) {
    return untyped(atoms).anyMatch(test);
  }

  /** The nodes' values in a sequence, as they are on their own rows. */
  static Stream<Textual> untyped(Value atoms) {
    return leaves(atoms)
        .flatMap(leaf ->
            model(leaf) instanceof Textual text && text.untyped()
                ? Stream.of(text)
                : Stream.empty());
  }

  /** A leaf of an atomized sequence, as it is on its own rows. */
  private static Atom model(Value leaf) {
    return leaf instanceof Remote remote ? model(remote.there()) : sample(leaf);
  }

  /** The items of each type in turn. Nodes' values are one type. */
  static List<Value> byType(Value atoms) {
    return split(atoms, leaves(atoms), Atom::type);
  }

  /** The items in sets that {@code min} and {@code max} can compare. Nodes' values are numbers. */
  public static List<Value> byOrder(Value atoms) {
    return split(
        atoms,
        leaves(atoms).filter(leaf -> !leaf.equals(Atoms.ABSENT)),
        atom ->
            switch (atom) {
              case Textual text when text.untyped() -> Atom.Unit.NUMBER;
              case Atom.Numeric number -> number.unit();
              default -> atom.type();
            });
  }

  private static List<Value> split(Value atoms, Stream<Value> leaves, Function<Atom, ?> kind) {
    return leaves
        .<Object>map(leaf -> kind.apply(model(leaf)))
        .distinct()
        .map(one -> Objects.requireNonNull(only(atoms, atom -> kind.apply(atom).equals(one))))
        .toList();
  }

  /** The items that are of a type, or null if none can be. */
  static @Nullable Value ofType(Value atoms, Class<?> type) {
    return only(atoms, type::isInstance);
  }

  /** The items that pass a test of their type, or null if none can. */
  static @Nullable Value only(Value atoms, Predicate<Atom> test) {
    return onlyLeaves(atoms, leaf -> test.test(model(leaf)));
  }

  /** The atoms and words that pass a test, or null if none do. */
  static @Nullable Value onlyLeaves(Value atoms, Predicate<Value> test) {
    List<Value> kept =
        atoms.sources().stream()
            .map(item -> onlyLeaves(item, test))
            .filter(Objects::nonNull)
            .toList();
    if (kept.isEmpty()) {
      boolean leaf = atoms instanceof Atom || atoms instanceof Words;
      return leaf && test.test(atoms) ? atoms : null;
    }
    return atoms instanceof Items && kept.size() == 1 ? kept.getFirst() : atoms.withSources(kept);
  }
}

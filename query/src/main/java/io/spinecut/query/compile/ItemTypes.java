package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Remote;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Items;
import io.spinecut.query.compile.Value.Nodes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the query alone shows of the types of a sequence's items. */
final class ItemTypes {
  private ItemTypes() {}

  /** Whether every item is sure to be a node. */
  static boolean isNodes(Value value) {
    return leaves(value).allMatch(Nodes.class::isInstance);
  }

  /** Whether every item is sure to be an atom. */
  static boolean isAtoms(Value value) {
    return leaves(value).allMatch(leaf -> leaf instanceof Atom || leaf instanceof Words);
  }

  private static Stream<Value> leaves(Value value) {
    return value.sources().isEmpty() && !(value instanceof Items)
        ? Stream.of(value)
        : value.sources().stream().flatMap(ItemTypes::leaves);
  }

  /** A typical item of an atomized sequence, which tells the type. */
  static Atom sample(Value atoms) {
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
  static Atom oneType(Context context, Value atoms) {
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
   * The items for a function that converts its argument to a type of its own. Where some are
   * numbers and some untyped, as in {@code (@w, 0)[1]}, the numbers become untyped too.
   */
  static Value convertible(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    if (!hasUntyped(atoms) || !Atoms.isNumber(sample(atoms))) {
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

  private static boolean hasUntyped(Value atoms) {
    return leaves(atoms).anyMatch(leaf -> leaf instanceof Textual text && text.untyped());
  }

  /** The items that are of a type, or null if none can be. */
  static @Nullable Value ofType(Value atoms, Class<?> type) {
    return switch (atoms) {
      case Each(Nodes over, Value body) ->
          ofType(body, type) instanceof Value kept ? new Each(over, kept) : null;
      case Items(List<Value> items, boolean exclusive) -> {
        List<Value> kept =
            items.stream().map(item -> ofType(item, type)).filter(Objects::nonNull).toList();
        yield kept.isEmpty() ? null : new Items(kept, exclusive);
      }
      case Remote remote -> ofType(remote.there(), type) == null ? null : remote;
      default -> type.isInstance(sample(atoms)) ? atoms : null;
    };
  }
}

package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.StringKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * JSON strings have {@linkplain StringChecks rules of their own} where they are ordered against a
 * literal. Those hold however it gets there: in a list, out of an {@code if}, or in parts.
 */
final class ChosenLiterals {
  /** The most strings that are made of the choices for some parts. */
  private static final int MOST_JOINED = 256;

  private ChosenLiterals() {}

  /** The same strings in any order and number, with each literal as a value of its own. */
  static List<Value> apart(Context context, Value strings) {
    if (strings instanceof Textual text && text.text().constant() != null) {
      return List.of(strings);
    }
    List<Constant<String>> literals =
        ItemTypes.leaves(strings)
            .flatMap(ChosenLiterals::of)
            .distinct()
            .filter(StringChecks::hasRules)
            .toList();
    if (literals.isEmpty()) {
      return List.of(strings);
    }
    if (strings instanceof Value.Items list) {
      return list.items().stream().flatMap(item -> apart(context, item).stream()).toList();
    }
    List<Value> parts = new ArrayList<>();
    for (Constant<String> literal : literals) {
      Mask chosen =
          Comparisons.any(context, strings, (rows, item) -> isAny(rows, item, List.of(literal)));
      parts.add(Textual.of(Text.of(literal)).where(chosen));
    }
    parts.add(
        Mapping.map(
            context,
            strings,
            (rows, item, _) -> item.where(isAny(rows, (Atom) item, literals).not())));
    return List.copyOf(parts);
  }

  private static Mask isAny(Context rows, Atom string, List<Constant<String>> literals) {
    return literals.stream()
        .map(it -> Comparisons.atoms(rows, Relation.EQUAL, string, Textual.of(Text.of(it))))
        .reduce(Mask.NONE, Mask::or);
  }

  private static Stream<Constant<String>> of(Value item) {
    return switch (item) {
      case Textual text -> text.text().literals().stream();
      case Atom.Remote remote -> Stream.concat(of(remote.there()), of(remote.otherwise()));
      default -> Stream.empty();
    };
  }

  /** What some parts may be one after another, where each is a literal. */
  static List<Constant<String>> joined(List<Atom> parts) {
    List<Constant<String>> wholes = List.of(Constant.of(""));
    for (Atom part : parts) {
      // A string that is absent shows as the empty one, which the query hasn't written.
      boolean isWritten = part instanceof Textual text && text.text().constant() != null;
      List<Constant<String>> ends =
          of(part).filter(it -> isWritten || !it.equals(Constant.of(""))).toList();
      wholes =
          wholes.stream()
              .flatMap(start ->
                  ends.stream().map(end -> start.combine("then", end, ChosenLiterals::join)))
              .limit(MOST_JOINED)
              .toList();
    }
    return wholes;
  }

  /** It stops growing once it is too long for a date. */
  private static String join(String start, String end) {
    return start.length() + end.length() > StringKind.MOST_BYTES ? "~" : start + end;
  }
}

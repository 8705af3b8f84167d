package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Truth;
import io.spinecut.query.compile.Value.Items;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.Abridgement;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code x = (a, b, c, ...)} as one look-up, where a comparison for each would be too many. */
final class Literals {
  private static final int SHORTEST_LIST = 9;

  private Literals() {}

  /** Whether this is many numbers or many strings, all written in the query. */
  static boolean isLongList(Value value) {
    return value instanceof Items(List<Value> items, _)
        && items.size() >= SHORTEST_LIST
        && items.stream()
            .allMatch(item -> key(item) != null && item.getClass() == items.getFirst().getClass());
  }

  /** A string that two literals of one type share just when they are equal. */
  private static @Nullable String key(Value item) {
    return switch (item) {
      case Textual text when text.present().isAll() && !text.untyped() -> text.text().literal();
      case Numeric number when number.amounts().valid().isAll() -> key(number.amounts().literal());
      default -> null;
    };
  }

  private static @Nullable String key(@Nullable BigDecimal number) {
    return number == null ? null : number.stripTrailingZeros().toString();
  }

  /** The rows whose value is in a long list. */
  static Mask contain(Context context, Items list, Atom value) {
    List<String> keys =
        list.items().stream().map(item -> Objects.requireNonNull(key(item))).toList();
    Atom model = (Atom) list.items().getFirst();
    return Atoms.truth(
        context,
        Atoms.apply(context, value, (there, atom) -> Truth.of(contain(there, keys, model, atom))));
  }

  private static Mask contain(Context context, List<String> keys, Atom model, Atom value) {
    Atom typed = Comparisons.typedLike(value, model);
    Comparisons.requireSameType(typed, model);
    Set<String> set = keys.stream().collect(Collectors.toSet());
    String name =
        keys.stream()
            .map(key -> "'" + key.replace("'", "''") + "'")
            .collect(Collectors.joining(", ", "one of ", ""));
    if (typed instanceof Textual text) {
      int longest =
          keys.stream()
              .mapToInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
              .max()
              .orElse(0);
      var start =
          text.text()
              .against(context.where(text.present()), new Abridgement.Head(longest + 1), name);
      return text.present()
          .and(
              Mask.of(
                  Strings.test(
                      name,
                      start,
                      found -> found.length() <= longest && set.contains(found.toString()))));
    }
    var numbers = ((Numeric) typed).amounts().operator();
    return Mask.of(
        RowFunctions.test(name, List.of(numbers), row -> set.contains(key(row.number(0)))));
  }
}

package io.spinecut.query.logical;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What follows {@code as}. An atomic type converts a value, so that two nodes declared as numbers
 * don't compare as strings. Nothing else about a type changes an answer, and it isn't checked.
 *
 * @param cast the function that converts an item, if any does
 * @param many whether it allows several items
 */
public record DeclaredType(@Nullable String cast, boolean many) {
  public static final DeclaredType ANY = new DeclaredType(null, true);

  private static final Set<String> CASTS =
      Set.of(
          "xs:string",
          "xs:boolean",
          "xs:date",
          "xs:dateTime",
          "xs:dayTimeDuration",
          "xs:yearMonthDuration");
  private static final String NUMBERS =
      "xs:(decimal|double|float|numeric|(?i:.*(integer|long|int|short|byte)))";

  public static DeclaredType of(String name, boolean many) {
    return new DeclaredType(
        CASTS.contains(name) ? name : name.matches(NUMBERS) ? "xs:decimal" : null, many);
  }

  /** The type of a sequence of such items. */
  public DeclaredType ofEach() {
    return new DeclaredType(cast, true);
  }

  public Expr convert(Expr value) {
    int position = value.position();
    if (cast == null) {
      return value;
    }
    return many
        ? new Expr.SimpleMap(
            position, value, new Expr.Call(position, cast, List.of(new Expr.ContextItem(position))))
        : new Expr.Call(position, cast, List.of(value));
  }
}

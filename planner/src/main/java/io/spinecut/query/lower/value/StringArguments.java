package io.spinecut.query.lower.value;

import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.tree.JsonType;

/** What a function may read as strings. Only {@code string()} takes a JSON array or object. */
public final class StringArguments {
  private static final String ARRAY =
      ("an array is not one value: for its items write %1$s/_, as in %1$s/_[contains(., 'a')]"
              + " or string-join(%1$s/_, ',')")
          .formatted(Compilation.NODE_NAME);
  private static final String OBJECT =
      ("an object is not one value: name a member, as in %1$s/key,"
              + " or write string(%1$s) for all its values run together")
          .formatted(Compilation.NODE_NAME);

  private StringArguments() {}

  /** The atomized items, failing the query on the row of each array or object. */
  public static Value checked(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    if (ItemTypes.anyUntyped(atoms, it -> it.types().mayBe(JsonType.ARRAY, JsonType.OBJECT))) {
      var _ = Sequences.convertUntyped(context, atoms, StringArguments::checkedItem);
    }
    return atoms;
  }

  /** The same for a sequence of at most one item, as its text. */
  public static Text text(Context context, Value value) {
    return Atoms.text(Singles.single(context, checked(context, value)));
  }

  private static Atom checkedItem(Context rows, Textual item) {
    rows.check(Coercions.ofType(item, JsonType.ARRAY).present(), "TYPE_ERROR", ARRAY);
    rows.check(Coercions.ofType(item, JsonType.OBJECT).present(), "TYPE_ERROR", OBJECT);
    return item;
  }
}

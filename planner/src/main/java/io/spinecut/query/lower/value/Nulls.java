package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.tree.JsonType;

/** Finds the JSON nulls among items, by their labels alone. */
public final class Nulls {
  private Nulls() {}

  /** The rows on which some item is null. */
  public static Mask among(Context context, Value items) {
    return Sequences.total(context, items, Gathers.ANY, Nulls::isNull);
  }

  /** Fails the query on the row of each null. */
  public static void refuse(Context context, Value items, String message) {
    var _ =
        Sequences.convertUntyped(
            context,
            Sequences.atomize(context, items),
            (rows, item) -> {
              rows.check(isNull(rows, item), "TYPE_ERROR", message);
              return item;
            });
  }

  private static Mask isNull(Context context, Value item) {
    return switch (item) {
      case Nodes self -> isNull(context, Atoms.valueOf(context, self));
      case Textual text -> Coercions.ofType(text, JsonType.NULL).present();
      case Atom.Remote remote ->
          Atoms.truth(context, Atoms.apply(context, remote, (at, it) -> Truth.of(isNull(at, it))));
      default -> Mask.NONE;
    };
  }
}

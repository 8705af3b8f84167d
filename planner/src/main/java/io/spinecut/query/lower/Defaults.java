package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Nulls;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Value;
import io.spinecut.tree.JsonType;
import java.util.List;

/** {@code (x, 0)[1]} gives a default for a missing member, which is ambiguous where it is null. */
final class Defaults {
  private static final String MESSAGE =
      ("the first item is null, and would be taken in place of the default: write (%1$s otherwise 0)"
              + " to pass over null, or if (exists(%1$s)) then %1$s else 0 to keep it")
          .formatted(Compilation.NODE_NAME);

  private Defaults() {}

  /** For a sequence of which only the first item is taken. */
  static void check(Context context, Expr written, Value value) {
    if (!(written instanceof Expr.Sequence(_, List<Expr> parts))
        || !(value instanceof Value.Items(List<Value> values, _))
        || !context.compilation().profile().mayHaveType(Labels.ELEMENTS.toTest(), JsonType.NULL)) {
      return;
    }
    Mask found = Mask.NONE;
    for (int at = 0; at < parts.size() - 1; at++) {
      if (!Exprs.isAnyChild(parts.get(at))) {
        Value first = Selection.select(context, values.get(at), PositionRange.FIRST, false);
        Nulls.refuse(context.liveOnly(found.not()), first, MESSAGE);
      }
      found = found.or(Sequences.exists(context, values.get(at)));
    }
  }
}

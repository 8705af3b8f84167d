package io.spinecut.query.lower.function;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.rewrite.RandomCalls;
import io.spinecut.tree.DocumentList;
import java.math.BigDecimal;
import java.util.List;

/** {@code random()}, once {@link RandomCalls} has given it its arguments. */
final class RandomNumbers {
  private static final int PLACES = 15;
  private static final long STEPS = 1_000_000_000_000_000L;

  private RandomNumbers() {}

  static Value draw(Context context, List<Value> arguments) {
    Amounts state = Amounts.of(mix(NumberFunctions.wholeLiteral(arguments.getFirst(), "random")));
    for (Value node : arguments.subList(1, arguments.size())) {
      Value places = Mapping.map(context, node, (rows, item, _) -> place(rows, item));
      Amounts place = Atoms.operand(context, Singles.anyOne(context, places).here()).amounts();
      state = state.plus(place).ofFloor("random", STEPS, RandomNumbers::mix);
    }
    return Atom.Numeric.of(state.times(Amounts.of(BigDecimal.valueOf(1, PLACES))));
  }

  private static Atom place(Context rows, Value item) {
    Mask elements =
        item instanceof Value.Nodes self && self.attribute() == null
            ? Mask.of(Labels.ELEMENTS)
            : Mask.NONE;
    rows.check(
        elements.not(),
        "TYPE_ERROR",
        "random() draws a number for each element. To sample other items, write hash(.) mod 100 = 0");
    return Atom.Numeric.of(
        Amounts.RANK
            .ofFloor("within its document", STEPS, DocumentList::withinDocument)
            .where(elements));
  }

  /** One step of SplitMix64. */
  private static long mix(long state) {
    long bits = (state + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL;
    return Long.remainderUnsigned(bits ^ bits >>> 31, STEPS);
  }
}

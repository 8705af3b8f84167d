package io.spinecut.query.lower.function;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.rewrite.RandomCalls;
import io.spinecut.tree.DocumentList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** {@code random()}, once {@link RandomCalls} has given it its arguments. */
final class RandomNumbers {
  private static final int PLACES = 15;
  private static final long STEPS = 1_000_000_000_000_000L;

  private RandomNumbers() {}

  static Value draw(Context context, List<Value> arguments) {
    Amounts state = Amounts.of(mix(number(arguments.getFirst())));
    for (Value node : arguments.subList(1, arguments.size())) {
      Value places = Mapping.map(context, node, (rows, item, _) -> place(rows, item));
      Amounts place = Atoms.operand(context, Singles.anyOne(context, places).here()).amounts();
      state = state.plus(place).ofFloor("random", STEPS, RandomNumbers::mix);
    }
    return Atom.Numeric.of(state.times(Amounts.of(BigDecimal.valueOf(1, PLACES))));
  }

  /** One number for a function's callers and a call in it. The first caller, 0, changes nothing. */
  static Value through(List<Value> numbers) {
    long callers = number(numbers.getFirst());
    return Atom.Numeric.of(
        Amounts.of((callers == 0 ? 0 : mix(callers)) + number(numbers.getLast())));
  }

  private static long number(Value constant) {
    return Objects.requireNonNull(((Atom.Numeric) constant).amounts().literal()).longValueExact();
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
    long[] offsets = offsets(rows.compilation());
    return Atom.Numeric.of(
        Amounts.RANK
            .ofFloor(
                "within its document, offset by "
                    + Arrays.stream(offsets).reduce(0, (all, it) -> mix(all + it)),
                2 * STEPS,
                at -> offsets[DocumentList.documentAt(at)] + DocumentList.withinDocument(at))
            .where(elements));
  }

  /** Each follows from its document's name alone. */
  private static long[] offsets(Compilation compilation) {
    return compilation.profile().documents().entries().stream()
        .map(DocumentList.Entry::name)
        .mapToLong(name -> name.chars().asLongStream().reduce(0, (all, it) -> mix(all + it)))
        .toArray();
  }

  /** One step of SplitMix64. */
  private static long mix(long state) {
    long bits = (state + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ bits >>> 30) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ bits >>> 27) * 0x94d049bb133111ebL;
    return Long.remainderUnsigned(bits ^ bits >>> 31, STEPS);
  }
}

package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.operator.sink.Rankings;
import java.util.List;

/** The least or greatest of values of any type. */
public final class Extremes {
  private Extremes() {}

  /** The least or greatest of some strings or Booleans. */
  public static Atom extremeOfAll(Context context, Value atoms, boolean greatest) {
    List<Tables.Flat> parts =
        atoms.isConstant() ? DistinctValues.distinctRows(context.detach(), atoms) : List.of();
    return parts.size() == 1
        ? extreme(parts.getFirst().rows(), ((Atom) parts.getFirst().item()).here(), greatest)
        : ItemSets.extreme(context, atoms, greatest);
  }

  /** The least or greatest of an atom over the live rows, as a constant. NaN wins. */
  static Atom extreme(Context context, Atom atom, boolean greatest) {
    Context rows = context.where(atom.present());
    Mask any = rows.wanted().any();
    return switch (atom) {
      case Numeric(Amounts amounts, Mask nan, Atom.Unit unit) -> {
        Mask anyNan = rows.wanted().and(nan).any();
        Gather<Amounts> gather = greatest ? Gathers.MAXIMUM : Gathers.MINIMUM;
        yield new Numeric(
            gather.whole(amounts.where(rows.wanted())).where(anyNan.not()), anyNan, unit);
      }
      case Truth(Mask value, _) ->
          new Truth(
              greatest
                  ? rows.wanted().and(value).any()
                  : any.and(rows.wanted().and(value.not()).any().not()),
              any);
      case Textual text -> {
        Tables.Flat sorted =
            new Tables.Flat(
                rows,
                SortKey.then(
                    List.of(new SortKey(text, greatest, false)), Origins.othersFirst(text)),
                text);
        Tagging tagging = new Tagging(text);
        var first =
            Rankings.first(sorted.part(List.of(Fields.key(rows, tagging.tagged(rows, text)))));
        yield tagging.untagged(new Textual(text.text().derived(first), any, text.untyped()));
      }
      case Remote remote -> extreme(context, remote.here(), greatest);
    };
  }
}

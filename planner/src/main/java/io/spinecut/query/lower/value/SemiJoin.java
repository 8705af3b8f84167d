package io.spinecut.query.lower.value;

import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.SmallSide;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;

/**
 * Whether a row's value is in a document-wide set. The set becomes a table, and as in an {@link
 * Equijoin}, whichever side turns out smaller narrows the other.
 */
final class SemiJoin {
  private SemiJoin() {}

  /** The value and the item have one type. The result holds on the context's wanted rows. */
  static Mask of(Context context, Atom value, Context set, Atom item) {
    Mask comparable = KeyedRows.comparable(value);
    Context members = set.where(KeyedRows.comparable(item));
    Operator<long[]> asking = context.wanted().and(comparable).operator();
    Operator<long[]> all = members.wanted().operator();
    List<Field> sought = List.of(Fields.key(context, value));
    List<Field> keys = List.of(Fields.key(members, item));
    if (!areNarrowed(asking, all) || !haveOneForm(sought.getFirst(), keys.getFirst())) {
      return comparable.and(Mask.of(new Grouping(all, keys, List.of()).contains(sought)));
    }
    SmallSide askers = new SmallSide(asking, asking, sought, all);
    Operator<long[]> asked =
        askers.mayMatch(Logic.and(all, askers.mayOccur(keys.getFirst())), keys);
    // The set's own filter is made in the same pass as its table.
    SmallSide own = SmallSide.onceNarrowed(all, asked, keys, asking);
    return comparable.and(
        Mask.of(own.occursIn(new Grouping(asked, keys, List.of()), asking, sought.getFirst())));
  }

  private static boolean haveOneForm(Field one, Field other) {
    return one.cases().size() == 1
        && other.cases().size() == 1
        && one.cases().getFirst().getClass() == other.cases().getFirst().getClass();
  }

  /** In a series of such tests, each set would otherwise wait for the one before. */
  private static boolean areNarrowed(Operator<long[]> asking, Operator<long[]> members) {
    return asking.scope() == Operator.Scope.DOCUMENT
        && members.scope() == Operator.Scope.DOCUMENT
        && !Mask.of(asking).isTall()
        && !Mask.of(members).isTall()
        && !Operators.needsAny(asking, Partitioned.class::isInstance);
  }
}

package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.NumberCombiner;
import java.util.List;

/** Numbers the members of a JSON object that share a key. An object may have any number of keys. */
public final class RepeatedKeys {
  private RepeatedKeys() {}

  /** On the wanted rows that are among some members, their position if their key is repeated. */
  public static Amounts positions(Context rows, Mask members) {
    Mask siblings =
        Route.move(Reach.PARENT)
            .then(Route.move(Reach.CHILD))
            .forward(rows.wanted().and(members))
            .and(members);
    if (siblings.isNone()) {
      return Amounts.NONE;
    }
    Context all = rows.detach().enter(new Value.Nodes(Route.jump(siblings, false), null));
    List<Atom> keys =
        List.of(
            Atom.Numeric.of(Amounts.RANK).via(Route.move(Reach.PARENT)),
            Atom.Textual.of(new Text.Name(false)));
    Mask repeated = new Groups(all, keys).onMembers(NumberCombiner.SUM, Amounts.ONE).atLeast(2);
    return Ordinal.of(all.where(repeated), keys, List.of(), false);
  }
}

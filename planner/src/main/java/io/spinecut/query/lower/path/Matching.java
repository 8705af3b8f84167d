package io.spinecut.query.lower.path;

import io.spinecut.query.column.Texts;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.physical.Operator;

/** A relation between rows by their values, and not by where they lie: a part of a join. */
public interface Matching extends Membership {
  /** Whether no row has two targets. */
  boolean isFunctional();

  /** Whether no target has two starts. */
  boolean leadsBack();

  /** Whether no target is above another. */
  boolean liesApart();

  /** All targets and perhaps more, known without joining. */
  Mask candidates();

  /** From the targets to their starts. */
  Matching reversed();

  /** The rows that have a target among some. */
  default Mask any(Mask targets) {
    return total(NumberCombiner.MAX, targets.indicator()).valid();
  }

  /** The string on a row's target among some, where it has at most one. */
  default Operator<Texts> text(Mask targets, Operator<Texts> text) {
    return AsBytes.texts(carry(AsBytes.BYTES, AsBytes.bytes(targets.operator(), text)));
  }

  /** As a route. */
  default Route route() {
    return Route.SELF.then(new Link.Joined(this));
  }
}

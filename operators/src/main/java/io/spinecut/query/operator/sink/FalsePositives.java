package io.spinecut.query.operator.sink;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.Matches;
import io.spinecut.query.physical.Frame;
import java.util.List;

/** The keys that have passed a set's filter and aren't in the set. */
final class FalsePositives extends Partitioned implements ByPartition {
  private final Grouping passed;
  private final Grouping set;

  FalsePositives(Grouping passed, Grouping set) {
    super("keys not in the set", List.of(), List.of(passed, set));
    this.passed = passed;
    this.set = set;
    passed.preferToStay();
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(passed, set);
  }

  @Override
  public GroupTable start() {
    return new GroupTable(1, new int[0]);
  }

  @Override
  public GroupTable collect(GroupTable falsePositives, Frame frame) {
    Matches.addUnmatched(frame.get(passed), frame.get(set), falsePositives);
    return falsePositives;
  }
}

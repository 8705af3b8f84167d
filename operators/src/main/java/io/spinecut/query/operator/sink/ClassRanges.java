package io.spinecut.query.operator.sink;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.RangeTotals;
import io.spinecut.query.group.RangeTotals.Edge;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Frame;
import java.util.List;

/**
 * Totals over ranges of a number, such as a position. A class's items and its ranges meet in one
 * partition, and each row then looks its own range up. After the class, an item's key is its
 * number, and a range's are its ends.
 */
public final class ClassRanges extends Partitioned implements ByPartition {
  private final ClassRows items;
  private final ClassRows ranges;
  private final List<Edge> edges;
  private final List<NumberCombiner> kinds;

  private ClassRanges(
      ClassRows items, ClassRows ranges, List<Edge> edges, List<NumberCombiner> kinds) {
    super("totals by range", List.of(edges, kinds), tables(items, ranges, kinds));
    this.items = items;
    this.ranges = ranges;
    this.edges = edges;
    this.kinds = kinds;
  }

  /** A group for each range, with a total of some kind for each of the items' numbers. */
  public static ClassRanges totals(
      ClassRows items, ClassRows ranges, List<Edge> edges, List<NumberCombiner> kinds) {
    return new ClassRanges(items, ranges, edges, kinds);
  }

  /** A group for each item, whose total is how many ranges it is in. */
  public static ClassRanges cover(ClassRows items, ClassRows ranges, List<Edge> edges) {
    return new ClassRanges(items, ranges, edges, List.of());
  }

  private static List<Partitioned> tables(
      ClassRows items, ClassRows ranges, List<NumberCombiner> kinds) {
    return kinds.isEmpty() ? List.of(items, ranges) : List.of(ranges, items);
  }

  @Override
  public List<Partitioned> tables() {
    return tables(items, ranges, kinds);
  }

  @Override
  public GroupTable start() {
    return kinds.isEmpty()
        ? RangeTotals.results(items.width() + 1, 1)
        : RangeTotals.results(items.width() + 2, kinds.size());
  }

  @Override
  public GroupTable collect(GroupTable partial, Frame frame) {
    var totals =
        new RangeTotals(
            frame.get(items), frame.get(ranges), items.width(), edges.getFirst(), edges.getLast());
    return kinds.isEmpty() ? totals.cover() : totals.of(kinds);
  }
}

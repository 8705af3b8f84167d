package io.spinecut.query.engine;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.Grouping.Detail;
import io.spinecut.query.operator.sink.ListedKeys;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.RowSource;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.query.physical.Sink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Detail tables} that a page of groups needs only for what it shows, such as a
 * median beside the count that ranks them. Where the groups are many, a plan that first finds the
 * page's keys fills those tables for these alone, in one more pass. See journal/late-columns.md.
 *
 * @param keep how many groups there are up to the end of the page
 */
record LateColumns(Output.Part part, int keep, Grouping groups, List<Detail> tables) {
  /** The plan that ranks first is less than so many times as large and as high. */
  private static final int GROWTH = 3;

  /** Null if a plan, which has these checks, has no such table. */
  static @Nullable LateColumns of(Output.Part part, int keep, Graph graph, List<Listing> checks) {
    if (part.rows().scope() != Operator.Scope.GROUPS
        || !(RowSource.under(part.rows()) instanceof Grouping groups)
        || groups.details().isEmpty()
        || groups.scope() != Operator.Scope.DOCUMENT
        || !graph.mayGrow(GROWTH)) {
      return null;
    }
    List<Operator<?>> forAll = new ArrayList<>(checks);
    forAll.add(part.rows());
    part.order().forEach(order -> forAll.addAll(order.key().operators()));
    Set<Operator<?>> shown = Collections.newSetFromMap(new IdentityHashMap<>());
    FieldReader.inputs(part.fields()).forEach(it -> visit(it, groups, shown, forAll));
    BitSet needed = graph.neededFor(forAll);
    List<Detail> tables =
        groups.details().stream()
            .filter(it -> shown.contains(it.table()) && !needed.get(graph.id(it.table())))
            .filter(it -> it.table().scope() == Operator.Scope.DOCUMENT)
            .toList();
    return tables.isEmpty() ? null : new LateColumns(part, keep, groups, tables);
  }

  /** Finds what a group's own columns are made of, down to the sinks that may mix groups. */
  private static void visit(
      Operator<?> operator, Grouping groups, Set<Operator<?>> shown, List<Operator<?>> forAll) {
    if (!shown.add(operator)) {
      return;
    }
    if (operator instanceof Sink && !keepsGroupsApart(operator, groups)) {
      forAll.add(operator);
    } else {
      operator.inputs().forEach(input -> visit(input, groups, shown, forAll));
    }
  }

  private static boolean keepsGroupsApart(Operator<?> sink, Grouping groups) {
    return groups.details().stream().anyMatch(it -> it.table().equals(sink))
        || (sink instanceof ByPartition derived && derived.tables().size() == sink.inputs().size());
  }

  static boolean mayFollow(List<Pass> passes) {
    return GROWTH * passes.size() <= Schedule.MAX_PASSES;
  }

  /** Leaves the tables only the members of the page's groups, and returns the listing of those. */
  Listing narrow() {
    List<Field> keys = groups.ownKeys();
    Listing ranking = new Listing(new Output.Part(part.rows(), keys, part.order()), keep);
    ListedKeys winners = new ListedKeys(ranking, keys.size());
    tables.forEach(it -> it.table().takeOnly(winners.contains(it.keys())));
    return ranking;
  }
}

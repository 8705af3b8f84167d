package io.spinecut.query.lower.function;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.List;

/** {@code has-position}, which finds an element again by the position that a result showed. */
final class Positioned {
  private Positioned() {}

  static Value test(Context context, List<Value> arguments) {
    Value.Nodes nodes = NodeSets.nodes(context, arguments.getFirst());
    if (!arguments.getLast().isConstant()) {
      throw Refusal.unsupported("has-position takes a position that is the same for all nodes");
    }
    Atom given = Singles.single(context, arguments.getLast());
    Mask elements = Mask.of(Labels.ELEMENTS).and(at(Atoms.operand(context, given).amounts()));
    return Atom.Truth.of(
        nodes.attribute() != null ? Mask.NONE : nodes.route().keep(elements).exists());
  }

  /** Only the tile that holds the position is read. No element is at 0. */
  private static Mask at(Amounts position) {
    Operator<Numbers> wanted = position.orZero().operator();
    return Mask.of(
        Filter.of(
            "at a position",
            List.of(),
            List.of(wanted, Nodes.POSITION),
            Support.ANYWHERE,
            frame -> !holds(frame, inDocumentOf(frame, frame.get(wanted).get(0))),
            (frame, rows) -> {
              long at = inDocumentOf(frame, frame.get(wanted).get(0));
              long[] found = frame.scratch().emptyMask();
              int row = holds(frame, at) ? Nodes.rowAt(frame, at) : -1;
              if (row >= 0) {
                Bits.set(found, row);
              }
              Bits.and(rows, found, rows, frame.scratch().rows());
            }));
  }

  /** As the positions of all the query's documents count, or -1 if there can be none. */
  private static long inDocumentOf(Frame frame, BigDecimal number) {
    long own = number.longValue();
    return BigDecimal.valueOf(own).compareTo(number) == 0 && own > 0
        ? DocumentList.firstPosition(DocumentList.documentAt(frame.origin().start())) + own
        : -1;
  }

  private static boolean holds(Frame frame, long position) {
    long hole = frame.origin().start() + frame.extent().before();
    long resumed = hole + frame.origin().skipped();
    return (position >= frame.origin().start() && position < hole)
        || (position >= resumed && position < resumed + frame.extent().after());
  }
}

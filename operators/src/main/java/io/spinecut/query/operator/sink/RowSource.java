package io.spinecut.query.operator.sink;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.List;

/** What makes rows of the groups' scope: a {@link Grouping}, or a join's {@link Pairs}. */
public interface RowSource {
  /** What orders a row among those of other frames. A frame's own are in that order. */
  List<Datum> tieBreak(Frame frame, int row);

  /** The source of the rows of an operator of that scope. */
  static RowSource under(Operator<?> operator) {
    for (Operator<?> input : operator.inputs()) {
      if (!(input instanceof Sink) && input.scope() == Operator.Scope.GROUPS) {
        return under(input);
      }
    }
    return (RowSource) (operator instanceof Pairs ? operator : operator.inputs().getFirst());
  }

  /** A group's value for one key. */
  static Datum key(GroupTable groups, int key, int group) {
    if (groups.number(key, group) instanceof BigDecimal number) {
      return new Datum.Decimal(number);
    }
    KeyList values = groups.values(key);
    int id = groups.value(key, group);
    Slice text = new Slice();
    values.text(id, text);
    return new Datum.Plain(values.type(id), text.toString());
  }
}

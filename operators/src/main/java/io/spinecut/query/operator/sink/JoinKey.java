package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;

/** What the rows of one side of a join are matched by. */
public sealed interface JoinKey {
  /** One value of each field. */
  record Single(List<Field> fields) implements JoinKey {}

  /** Any of some strings, which are distinct and ascending. */
  record Several(Operator<Cells<List<String>>> lists) implements JoinKey {}

  /** How many of a table's keys it takes. */
  default int width() {
    return this instanceof Single single ? single.fields.size() : 1;
  }

  default List<Operator<?>> inputs() {
    return switch (this) {
      case Single single -> FieldReader.inputs(single.fields);
      case Several several -> List.of(several.lists);
    };
  }
}

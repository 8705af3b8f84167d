package io.spinecut.query.operator.item;

import io.spinecut.query.column.Members;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import java.util.List;

/** The members of cells that are made of the fields of a row: their own rows. */
public record FieldMembers(Frame frame, List<Field> fields) implements Members {
  @Override
  public boolean find(long[] rows, int[] owners, Search into) {
    return frame.scratch().isEmpty(rows) || into.found().add(new Found(this, rows, owners));
  }

  /**
   * True only if the first field has at most so many characters on each of some rows. That is no
   * fewer than a long has digits.
   */
  public boolean areShort(long[] among, int characters) {
    for (Field.Case each : fields.getFirst().cases()) {
      long[] rows = frame.among(among, each.when());
      if (frame.scratch().isEmpty(rows) || frame.get(each.column()) instanceof Narrow) {
        continue;
      }
      if (frame.get(each.column()) instanceof Texts texts) {
        texts.retainLongerThan(characters, rows);
      }
      if (!frame.scratch().isEmpty(rows) && !(each instanceof Field.BooleanCase)) {
        return false;
      }
    }
    return true;
  }
}

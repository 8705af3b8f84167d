package io.spinecut.query.operator.item;

import io.spinecut.query.column.Members;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import java.util.List;

/** The members of cells that are made of the fields of a row: their own rows. */
public record FieldMembers(Frame frame, List<Field> fields) implements Members {
  @Override
  public boolean find(long[] rows, int[] owners, Search into) {
    return frame.scratch().isEmpty(rows) || into.found().add(new Found(this, rows, owners));
  }
}

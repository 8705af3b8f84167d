package io.spinecut.query.operator.item;

import io.spinecut.query.column.Members;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import java.util.List;

/** The members of cells that are made of one field each: their own rows. */
public record FieldMembers(Frame frame, Field field) implements Members {
  @Override
  public boolean find(long[] rows, int[] owners, List<Found> into) {
    return frame.scratch().isEmpty(rows) || into.add(new Found(this, rows, owners));
  }
}

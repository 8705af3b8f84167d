package io.spinecut.formats.input;

import io.spinecut.formats.source.Compression;
import io.spinecut.tree.ColumnType;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What the cells of some sources show of their columns' types. So far it looks at none. */
public final class ColumnSurvey {
  public static final ColumnSurvey NONE = new ColumnSurvey();

  private ColumnSurvey() {}

  public static ColumnSurvey of(
      Inputs inputs, Reading reading, Compression.@Nullable Budget budget, LongConsumer heap)
      throws IOException {
    return NONE;
  }

  public ColumnSurvey plus(ColumnSurvey later) {
    return this;
  }

  Map<String, ColumnType> types(Reading reading) {
    return reading.table().types();
  }

  public byte[] toBytes() {
    return new byte[0];
  }

  public static ColumnSurvey fromBytes(byte[] bytes) {
    return NONE;
  }
}

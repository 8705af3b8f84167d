package io.spinecut.formats.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.jr.ob.JSON;
import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.ValueBuffer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** An index of evenly spaced integers, which pandas writes only into a Parquet file's metadata. */
record PandasIndex(String name, long start, long step) {
  /**
   * Empty if it has no name, and so only numbers the rows. So it is if the file has some other
   * number of rows, since then another program has kept the metadata of the rows that it read.
   */
  static Optional<PandasIndex> of(Map<String, String> metadata, long rows) {
    if (metadata.get("pandas") instanceof String json
        && read(json).get("index_columns") instanceof List<?> levels
        && levels.size() == 1
        && levels.getFirst() instanceof Map<?, ?> range
        && range.get("name") instanceof Object name
        && range.get("start") instanceof Number start
        && range.get("stop") instanceof Number stop
        && range.get("step") instanceof Number step
        && step.longValue() != 0
        && Math.ceilDiv(stop.longValue() - start.longValue(), step.longValue()) == rows) {
      return Optional.of(new PandasIndex(name.toString(), start.longValue(), step.longValue()));
    }
    return Optional.empty();
  }

  /** Python writes NaN, as it may in a frame's attributes. What isn't JSON says nothing. */
  private static Map<String, Object> read(String json) {
    var factory = JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();
    try {
      return Objects.requireNonNullElse(JSON.builder(factory).build().mapFrom(json), Map.of());
    } catch (IOException _) {
      return Map.of();
    }
  }

  /** Adds it to the object that ends the text, as the last member. */
  void addTo(ValueBuffer object, String key, long row) {
    object.truncate(object.length() - "}".length());
    JsonText.ascii(object.length() > "{".length() ? "," : "", object);
    var _ = JsonText.string(key.toCharArray(), 0, key.length(), object);
    JsonText.ascii(":" + (start + row * step) + "}", object);
  }
}

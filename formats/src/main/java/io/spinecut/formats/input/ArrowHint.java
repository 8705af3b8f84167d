package io.spinecut.formats.input;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * What Arrow's schema in a Parquet file says of a column. Durations and periods are written as
 * plain integers, and wide integers as bytes, with their meaning only there.
 *
 * @param placesOfSeconds for a duration, the decimals of a second that it counts; otherwise -1
 * @param isInteger whether it has integers of any width, and {@code isSigned} whether with a sign
 */
record ArrowHint(
    int placesOfSeconds,
    boolean isPeriod,
    boolean isInteger,
    boolean isSigned,
    int width,
    IntFunction<Field> children) {
  private static final ArrowHint NONE = new ArrowHint(-1, false, false, false, 0, _ -> new Field());
  private static final int CONTINUATION = -1;

  /** That of the root, from the file's metadata. */
  static ArrowHint of(Map<String, String> metadata) {
    if (!(metadata.get("ARROW:schema") instanceof String encoded)) {
      return NONE;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getMimeDecoder().decode(encoded));
    bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    return new ArrowHint(-1, false, false, false, schema.fieldsLength(), schema::fields);
  }

  /** Whether it is a duration, or has one at any depth. */
  boolean hasDurations() {
    return placesOfSeconds >= 0
        || IntStream.range(0, width).anyMatch(at -> child(at).hasDurations());
  }

  ArrowHint child(int index) {
    if (index >= width) {
      return NONE;
    }
    Field field = children.apply(index);
    int places =
        field.typeType() == Type.Duration ? 3 * ((Duration) field.type(new Duration())).unit() : -1;
    boolean period =
        IntStream.range(0, field.customMetadataLength())
            .anyMatch(at -> "pandas.period".equals(field.customMetadata(at).value()));
    boolean integer = field.typeType() == Type.Int;
    boolean signed = integer && ((Int) field.type(new Int())).isSigned();
    return new ArrowHint(places, period, integer, signed, field.childrenLength(), field::children);
  }
}

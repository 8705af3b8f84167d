package io.spinecut.formats.input;

import static io.spinecut.formats.json.JsonText.ascii;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parquet's types as JSON. */
final class ParquetValues {
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};
  private static final float LAST_OF_ALL_WHOLE_FLOATS = 1 << 24;
  private static final int TYPED_DIGITS = 6;
  private static final Instant FIRST_TIME = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59.999999Z");

  interface Writer {
    void write(Object value, ValueBuffer text);

    /** {@code raw} gives the value as it is stored. */
    default void writeOrNull(@Nullable Object value, Supplier<Object> raw, ValueBuffer text) {
      if (value == null) {
        text.append(NULL, 0, NULL.length);
      } else if (value instanceof String string && hasLostBytes(string, raw)) {
        throw SpinecutException.invalid(
            "BAD_ENCODING",
            "a string has bytes that aren't valid UTF-8; write it in UTF-8, or as a binary value");
      } else {
        write(value, text);
      }
    }
  }

  private ParquetValues() {}

  /** The library puts the replacement character for whatever isn't UTF-8. */
  private static boolean hasLostBytes(String decoded, Supplier<Object> raw) {
    return decoded.indexOf(0xFFFD) >= 0
        && !Arrays.equals(decoded.getBytes(UTF_8), (byte[]) raw.get());
  }

  static Writer writer(SchemaNode node, ArrowHint hint) {
    return switch (node) {
      case SchemaNode.PrimitiveNode leaf -> scalar(leaf, hint);
      case SchemaNode.GroupNode group when group.isList() ->
          list(writer(group.getListElement(), hint.child(0)));
      case SchemaNode.GroupNode group when group.isMap() ->
          map(
              writer(group.getMapKey(), hint.child(0).child(0)),
              writer(group.getMapValue(), hint.child(0).child(1)));
      case SchemaNode.GroupNode group when group.isVariant() || group.isFile() ->
          throw unsupported(group);
      case SchemaNode.GroupNode group -> object(group.children(), hint);
    };
  }

  private static Writer object(List<SchemaNode> fields, ArrowHint hint) {
    Writer[] writers = new Writer[fields.size()];
    Arrays.setAll(writers, index -> field(fields.get(index), hint.child(index)));
    List<String> names = ColumnNames.distinct(fields.stream().map(SchemaNode::name).toList());
    byte[][] keys = new byte[writers.length][];
    Arrays.setAll(
        keys,
        index -> {
          var key = new ValueBuffer();
          ascii(index == 0 ? "" : ",", key);
          string(names.get(index), key);
          key.appendCodePoint(':');
          return Arrays.copyOf(key.bytes(), key.length());
        });
    return (value, text) -> {
      StructAccessor struct = (StructAccessor) value;
      text.appendCodePoint('{');
      for (int index = 0; index < keys.length; index++) {
        text.append(keys[index], 0, keys[index].length);
        int at = index;
        writers[at].writeOrNull(struct.getValue(at), () -> struct.getRawValue(at), text);
      }
      text.appendCodePoint('}');
    };
  }

  /** Older writers repeat a field with no list around it. */
  private static Writer field(SchemaNode node, ArrowHint hint) {
    Writer one = writer(node, hint);
    return node.repetitionType() == RepetitionType.REPEATED ? list(one) : one;
  }

  private static Writer list(Writer item) {
    return (value, text) -> {
      PqList items = (PqList) value;
      text.appendCodePoint('[');
      for (int index = 0; index < items.size(); index++) {
        if (index > 0) {
          text.appendCodePoint(',');
        }
        int at = index;
        item.writeOrNull(items.get(at), () -> items.getRaw(at), text);
      }
      text.appendCodePoint(']');
    };
  }

  private static Writer map(Writer key, Writer item) {
    return (value, text) -> {
      text.appendCodePoint('{');
      String before = "";
      for (PqMap.Entry entry : ((PqMap) value).getEntries()) {
        ascii(before, text);
        before = ",";
        int start = text.length();
        key.writeOrNull(entry.getKey(), entry::getRawKey, text);
        if (text.bytes()[start] != '"') {
          String spelling = new String(text.bytes(), start, text.length() - start, UTF_8);
          text.truncate(start);
          string(spelling, text);
        }
        text.appendCodePoint(':');
        item.writeOrNull(entry.getValue(), entry::getRawValue, text);
      }
      text.appendCodePoint('}');
    };
  }

  private static Writer scalar(SchemaNode.PrimitiveNode leaf, ArrowHint hint) {
    if (hint.isPeriod()) {
      throw SpinecutException.invalid(
          "MALFORMED_PARQUET",
          "the column '%s' has periods of pandas, as bare counters; write it with astype(str)"
              .formatted(leaf.name()));
    }
    if (hint.placesOfSeconds() >= 0) {
      return (value, text) ->
          ascii(
              BigDecimal.valueOf(((Number) value).longValue(), hint.placesOfSeconds())
                  .stripTrailingZeros()
                  .toPlainString(),
              text);
    }
    if (leaf.logicalType() instanceof LogicalType.IntType type && !type.isSigned()) {
      return (value, text) ->
          ascii(
              value instanceof Long wide
                  ? Long.toUnsignedString(wide)
                  : Integer.toUnsignedString(((Number) value).intValue()),
              text);
    }
    return (value, text) -> {
      switch (value) {
        case String string -> string(string, text);
        case Long _, Integer _, Short _, Byte _, Boolean _ -> ascii(value.toString(), text);
        case BigDecimal exact -> ascii(exact.toPlainString(), text);
        case Float real when Float.isFinite(real) ->
            ascii(
                leaf.logicalType() instanceof LogicalType.Float16Type ? half(real) : single(real),
                text);
        case Number real when Double.isFinite(real.doubleValue()) -> ascii(real.toString(), text);
        case Number _, UUID _ -> string(value.toString(), text);
        case LocalDate day -> string(finite(day).toString(), text);
        case Instant time -> string(finite(time).toString(), text);
        case LocalDateTime time ->
            string(
                DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                    finite(time.toInstant(UTC)).atOffset(UTC)),
                text);
        case LocalTime time -> string(DateTimeFormatter.ISO_LOCAL_TIME.format(time), text);
        case byte[] bytes when hint.isInteger() ->
            ascii(littleEndian(bytes, hint.isSigned()).toString(), text);
        case byte[] bytes -> string(Base64.getEncoder().encodeToString(bytes), text);
        default -> throw unsupported(leaf);
      }
    };
  }

  /**
   * Its shortest digits may round a whole number, which is then written exactly. Up to six digits
   * are as somebody typed them, since the type always keeps those.
   */
  private static String single(float value) {
    String shortest = Float.toString(value);
    if (Math.abs(value) <= LAST_OF_ALL_WHOLE_FLOATS) {
      return shortest;
    }
    BigDecimal printed = new BigDecimal(shortest).stripTrailingZeros();
    BigDecimal exact = new BigDecimal(value);
    return printed.precision() <= TYPED_DIGITS || printed.compareTo(exact) == 0
        ? shortest
        : exact.toPlainString();
  }

  /** The library has widened it from 16 bits, which made 0.1 into 0.099975586. */
  private static String half(float value) {
    for (int digits = 1; value != Math.rint(value); digits++) {
      BigDecimal rounded =
          new BigDecimal(value).round(new MathContext(digits, RoundingMode.HALF_EVEN));
      if (Float.floatToFloat16(rounded.floatValue()) == Float.floatToFloat16(value)) {
        return rounded.toPlainString();
      }
    }
    return Float.toString(value);
  }

  private static BigInteger littleEndian(byte[] bytes, boolean isSigned) {
    byte[] reversed = new byte[bytes.length];
    for (int at = 0; at < bytes.length; at++) {
      reversed[at] = bytes[bytes.length - 1 - at];
    }
    return isSigned ? new BigInteger(reversed) : new BigInteger(1, reversed);
  }

  /**
   * Writers store an infinity as the end of the type's range, whose year is in no order as text.
   */
  private static LocalDate finite(LocalDate day) {
    long days = day.toEpochDay();
    return Math.abs(days) < Integer.MAX_VALUE ? day : LocalDate.ofInstant(end(days), UTC);
  }

  private static Instant finite(Instant time) {
    long seconds = time.getEpochSecond();
    return Math.abs(seconds) < Long.MAX_VALUE / 1_000_000 ? time : end(seconds);
  }

  private static Instant end(long sign) {
    return sign < 0 ? FIRST_TIME : LAST_TIME;
  }

  /** It was decoded from UTF-8, so it has no half of a character. */
  private static void string(String value, ValueBuffer text) {
    text.reserve(value.length()); // A long one is refused before it is copied.
    var _ = JsonText.string(value.toCharArray(), 0, value.length(), text);
  }

  private static SpinecutException unsupported(SchemaNode column) {
    return SpinecutException.invalid(
        "MALFORMED_PARQUET",
        "the type of the column '" + column.name() + "' isn't supported; write it as a string");
  }
}

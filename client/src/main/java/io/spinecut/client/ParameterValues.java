package io.spinecut.client;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.BaseStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the parameters that JSON would carry as something else. The cluster sees only the JSON,
 * and would compare with "Infinity" as with any string.
 */
final class ParameterValues {
  /** How many digits a float always keeps. */
  private static final int FLOAT_DIGITS = 6;

  private ParameterValues() {}

  /** The values to send. An iterable is read only once, since it may have nothing to give again. */
  static Map<String, @Nullable Object> checked(Map<String, ?> parameters) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(parameters);
    values.replaceAll(ParameterValues::checked);
    return values;
  }

  private static @Nullable Object checked(String name, @Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Double number when !Double.isFinite(number) -> throw refusal(name, number);
      case Float number when !Float.isFinite(number) -> throw refusal(name, number);
      case Float number -> asMeant(number);
      case Date _, Calendar _, byte[] _ ->
          throw refusal(name, "a " + value.getClass().getSimpleName());
      case BaseStream<?, ?> _, Iterator<?> _ ->
          throw refusal(name, "a stream or an iterator: collect its items in a list");
      case ZonedDateTime _, OffsetDateTime _ ->
          ISO_OFFSET_DATE_TIME.format((TemporalAccessor) value);
      case LocalDateTime time -> ISO_LOCAL_DATE_TIME.format(time);
      case Instant _, LocalDate _ -> value.toString();
      case Path _ -> value;
      case Iterable<?> items -> each(name, StreamSupport.stream(items.spliterator(), false));
      case Object[] items -> each(name, Arrays.stream(items));
      case double[] items -> each(name, Arrays.stream(items).boxed());
      case float[] items -> each(name, IntStream.range(0, items.length).mapToObj(at -> items[at]));
      default -> value;
    };
  }

  private static List<@Nullable Object> each(String name, Stream<?> items) {
    return items.<@Nullable Object>map(item -> checked(name, item)).toList();
  }

  /** A whole float may print rounded, so it goes exactly, unless it prints in a few digits. */
  private static BigDecimal asMeant(float number) {
    var printed = new BigDecimal(Float.toString(number));
    return number == Math.rint(number) && printed.stripTrailingZeros().precision() > FLOAT_DIGITS
        ? new BigDecimal(number)
        : printed;
  }

  private static ApiException refusal(String name, Object what) {
    return new ApiException(0, "BAD_PARAMETER", "$" + name + " can't be " + what, false, null);
  }
}

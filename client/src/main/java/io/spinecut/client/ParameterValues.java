package io.spinecut.client;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.BaseStream;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the parameters that JSON would carry as something else. The cluster sees only the JSON,
 * and would compare with "Infinity" as with any string.
 */
final class ParameterValues {
  private ParameterValues() {}

  /** The values to send. An iterable is read only once, since it may have nothing to give again. */
  static Map<String, @Nullable Object> checked(Map<String, ?> parameters) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(parameters);
    values.replaceAll((_, value) -> listed(value));
    values.forEach(ParameterValues::check);
    return values;
  }

  private static @Nullable Object listed(@Nullable Object value) {
    return value instanceof Iterable<?> items && !(value instanceof Path)
        ? StreamSupport.stream(items.spliterator(), false).toList()
        : value;
  }

  private static void check(String name, @Nullable Object value) {
    if (value == null) {
      return;
    }
    switch (value) {
      case Double number when !Double.isFinite(number) -> throw refusal(name, number);
      case Float number when !Float.isFinite(number) -> throw refusal(name, number);
      case Date _, Calendar _, byte[] _ ->
          throw refusal(name, "a " + value.getClass().getSimpleName());
      case BaseStream<?, ?> _, Iterator<?> _ ->
          throw refusal(name, "a stream or an iterator: collect its items in a list");
      case Collection<?> items -> items.forEach(item -> check(name, item));
      case Object[] items -> check(name, Arrays.asList(items));
      case double[] items -> Arrays.stream(items).forEach(item -> check(name, item));
      case float[] items -> IntStream.range(0, items.length).forEach(at -> check(name, items[at]));
      default -> {}
    }
  }

  private static ApiException refusal(String name, Object what) {
    return new ApiException(0, "BAD_PARAMETER", "$" + name + " can't be " + what, false, null);
  }
}

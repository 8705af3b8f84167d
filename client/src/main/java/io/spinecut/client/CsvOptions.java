package io.spinecut.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How to read the CSV files of an {@link Upload}. The cluster checks the values. */
public final class CsvOptions {
  public static final CsvOptions NONE = new CsvOptions(Map.of());

  /** By their names in the API. A list stands for an option that is repeated. */
  private final Map<String, Object> values;

  private CsvOptions(Map<String, Object> values) {
    this.values = values;
  }

  /** Whether each file's first line names the columns. */
  public CsvOptions withHeader(boolean header) {
    return with("header", header);
  }

  /** Leaves out so many lines at the start of each file. */
  public CsvOptions withSkip(int lines) {
    return with("skip", lines);
  }

  /** The same at its end. 0 says that the last line is a row, though it looks like totals. */
  public CsvOptions withSkipLast(int lines) {
    return with("skipLast", lines);
  }

  /** One character, or {@code tab}. */
  public CsvOptions withDelimiter(String delimiter) {
    return with("delimiter", delimiter);
  }

  /** A point or a comma. */
  public CsvOptions withDecimal(String decimal) {
    return with("decimal", decimal);
  }

  /** Adds a word that stands for null. */
  public CsvOptions withNull(String word) {
    return adding("null", word);
  }

  /** Gives a column the type {@code string}, {@code number} or {@code boolean}. */
  public CsvOptions withType(String column, String type) {
    return adding("type", column + "=" + type);
  }

  private CsvOptions adding(String name, String value) {
    List<Object> all = new ArrayList<>(each(values.getOrDefault(name, List.of())));
    all.add(value);
    return with(name, all);
  }

  private CsvOptions with(String name, Object value) {
    Map<String, Object> more = new LinkedHashMap<>(values);
    more.put(name, value);
    return new CsvOptions(more);
  }

  private static List<?> each(Object value) {
    return value instanceof List<?> list ? list : List.of(value);
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  void addTo(Map<String, Object> body) {
    body.putAll(values);
  }

  void addTo(Request request) {
    values.forEach((name, value) -> each(value).forEach(it -> request.parameter(name, it)));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CsvOptions options && values.equals(options.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }
}

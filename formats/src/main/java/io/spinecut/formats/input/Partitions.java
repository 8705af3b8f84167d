package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.input.CsvColumn.Cell;
import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.CsvColumns;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a table's rows the columns that are only in its folders' names, as in {@code year=2024/}.
 */
final class Partitions implements TableRows {
  private static final Pattern FOLDER = Pattern.compile("(?:^|(?<=/))([^/=]+)=([^/]*)/");
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private final TableRows table;
  private final Map<String, String> values;
  private final Reading reading;

  /** What ends each row, once the table's own names are known. */
  private @Nullable ValueBuffer ending;

  private Partitions(TableRows table, Map<String, String> values, Reading reading) {
    this.table = table;
    this.values = values;
    this.reading = reading;
  }

  static TableRows addTo(TableRows table, Inputs.Input source, Reading reading) {
    Map<String, String> values = of(source);
    return values.isEmpty() ? table : new Partitions(table, values, reading);
  }

  /** Notes what a source's folders spell, but for the columns that its file has. */
  static void survey(
      Inputs.Input source,
      List<String> own,
      Reading reading,
      Function<String, ColumnFindings> findings) {
    Map<String, String> values = of(source);
    own.forEach(values::remove);
    values.forEach((name, value) -> {
      char[] chars = value.toCharArray();
      Cell cell = new CsvColumn(name, reading).read(chars, 0, chars.length, 0, new ValueBuffer());
      // No program names a folder 3.10 for the number 3.1.
      boolean isText = cell == Cell.NUMBER && CsvNumbers.endsInZero(chars, 0, chars.length);
      findings.apply(name).add(isText ? Cell.TEXT : cell);
    });
  }

  /** The cells in a source's path, by column. */
  static Map<String, String> of(Inputs.Input source) {
    String path =
        source.file() != null
            ? source.file().toAbsolutePath().normalize().toString()
            : source.path().matches("(?s)https?://.*") ? decoded(source.path()) : source.path();
    Map<String, String> values = new LinkedHashMap<>();
    for (Matcher folder = FOLDER.matcher(path); folder.find(); ) {
      String value = decoded(folder.group(2));
      values.put(decoded(folder.group(1)), value.equals(NULL) ? "" : value);
    }
    return values;
  }

  /** A plus, and a percent sign that begins no escape, stand for themselves. */
  private static String decoded(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  @Override
  public boolean step(ValueBuffer text) throws IOException {
    int start = text.length();
    boolean more = table.step(text);
    if (text.length() - start > "\n".length()) {
      ending = ending != null ? ending : ending();
      text.truncate(text.length() - "}\n".length());
      text.append(ending.bytes(), 0, ending.length());
    }
    return more;
  }

  private ValueBuffer ending() {
    var text = new ValueBuffer();
    table.names().forEach(values::remove);
    values.forEach((name, value) -> {
      JsonText.ascii(text.length() > 0 || !table.names().isEmpty() ? "," : "", text);
      new CsvColumn(name, reading).write(value.toCharArray(), 0, value.length(), 0, text);
    });
    JsonText.ascii("}\n", text);
    return text;
  }

  @Override
  public List<String> names() {
    return table.names();
  }

  @Override
  public CsvColumns untypedColumns() {
    Set<String> added = ending == null ? Set.of() : values.keySet();
    return table.untypedColumns().plus(CsvColumn.forManifest(added, reading));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}

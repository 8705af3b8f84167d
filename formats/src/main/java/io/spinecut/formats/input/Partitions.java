package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.json.JsonText;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.CsvColumns;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
  private final Map<String, CsvColumns.Content> contents = new HashMap<>();

  /** The folders' names that the file has for numbers too. Codes go by name, at any depth. */
  private final Set<String> typed = new HashSet<>();

  /** What ends each row, once the table's own names are known. */
  private @Nullable ValueBuffer ending;

  private Partitions(TableRows table, Map<String, String> values) {
    this.table = table;
    this.values = values;
    table.onTypedMember(name -> {
      if (values.containsKey(name)) {
        typed.add(name);
      }
    });
  }

  static TableRows addTo(TableRows table, Inputs.Input source) {
    String path =
        source.file() != null
            ? source.file().toAbsolutePath().normalize().toString()
            : source.name().matches("(?s)https?://.*") ? decoded(source.name()) : source.name();
    Map<String, String> values = new LinkedHashMap<>();
    for (Matcher folder = FOLDER.matcher(path); folder.find(); ) {
      values.put(decoded(folder.group(1)), decoded(folder.group(2)));
    }
    return values.isEmpty() ? table : new Partitions(table, values);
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
      var _ = JsonText.string(name.toCharArray(), 0, name.length(), text);
      text.appendCodePoint(':');
      contents.put(name, write(name, value, text));
    });
    JsonText.ascii("}\n", text);
    return text;
  }

  private static CsvColumns.Content write(String name, String value, ValueBuffer text) {
    var column = new CsvColumn(name, true);
    int start = text.length();
    if (value.isEmpty() || value.equals(NULL)) {
      JsonText.ascii("null", text);
    } else {
      var _ = JsonText.string(value.toCharArray(), 0, value.length(), text);
      JsonText.unquoteScalar(start, text);
      column.add(text.bytes(), start, text.length());
    }
    return column.content();
  }

  @Override
  public List<String> names() {
    return table.names();
  }

  @Override
  public CsvColumns untypedColumns() {
    typed.forEach(name -> contents.replace(name, CsvColumns.Content.TYPED));
    return table.untypedColumns().plus(new CsvColumns(contents));
  }

  @Override
  public void close() throws IOException {
    table.close();
  }
}

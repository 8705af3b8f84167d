package io.spinecut.formats.input;

import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A format of tables whose log says which of a folder's files count. The others hold rows that have
 * been deleted or replaced, or were never committed. This is for an object store's keys. The
 * clients have the same rules for local files.
 */
public enum TableLog {
  DELTA("a Delta table", "_delta_log", ".*", ".*\\.parquet|([^/=]++=[^/]*+/)*+[^/]*"),
  HUDI("a Hudi table", ".hoodie", ".*", ".*\\.parquet|([^/=]++=[^/]*+/)*+[^/]*"),
  ICEBERG(
      "an Iceberg table",
      "metadata",
      "(v\\d+|\\d+-[\\da-f-]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?",
      "(data/.*|([^/=]++=[^/]*+/)*+[^/]*)\\.parquet"),
  STREAMING("the output of a Spark stream", "_spark_metadata", ".*", "([^/=]++=[^/]*+/)*+[^/]*");

  /** A table, by its folder with a slash at the end. */
  public record Table(String folder, TableLog log) {
    /** Whether a path is that of one of its data files, by where it lies and how it ends. */
    public boolean holds(String path) {
      return path.startsWith(folder) && log.data.matcher(path.substring(folder.length())).matches();
    }

    public String logFolder() {
      return folder + log.folder + "/";
    }

    public SpinecutException refusal() {
      return SpinecutException.invalid(
          "UNKNOWN_FORMAT",
          "%s is %s. Only its log says which files count, and the others have deleted or doubled rows. Write its rows to plain Parquet files outside that folder, and ingest those"
              .formatted(folder, log.description));
    }
  }

  private final String description;
  private final String folder;
  private final Pattern entry;
  private final Pattern data;

  TableLog(String description, String folder, String files, String data) {
    this.data = Pattern.compile(data, Pattern.DOTALL);
    this.description = description;
    this.folder = folder;
    this.entry = Pattern.compile("(?s)(?:^|(?<=/))" + Pattern.quote(folder) + "/" + files + "$");
  }

  /** The table to whose log a path belongs. */
  public static Optional<Table> tableOf(String path) {
    for (TableLog log : values()) {
      Matcher found = log.entry.matcher(path);
      if (path.contains(log.folder) && found.find()) {
        return Optional.of(new Table(path.substring(0, found.start()), log));
      }
    }
    return Optional.empty();
  }

  /** The tables that a URL's folders would be, if they had a log. */
  public static List<Table> possibleAbove(String url) {
    List<Table> tables = new ArrayList<>();
    int host = url.indexOf("//") + 2;
    for (int at = url.indexOf('/', host); at >= 0; at = url.indexOf('/', at + 1)) {
      for (TableLog log : values()) {
        tables.add(new Table(url.substring(0, at + 1), log));
      }
    }
    return tables;
  }
}

package io.spinecut.formats.input;

import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A format of tables whose log says which of a folder's files count. The others hold rows that have
 * been deleted or replaced, or were never committed.
 */
public enum TableLog {
  DELTA("a Delta table", "_delta_log", ".*"),
  HUDI("a Hudi table", ".hoodie", ".*"),
  ICEBERG("an Iceberg table", "metadata", "[^/]*\\.metadata\\.json(\\.gz)?"),
  STREAMING("the output of a Spark stream", "_spark_metadata", ".*");

  /** A table, by its folder with a slash at the end, or empty for the top. */
  public record Table(String folder, TableLog log) {
    public SpinecutException refusal(String place) {
      return SpinecutException.invalid(
          "UNKNOWN_FORMAT",
          "%s%s is %s. Only its log says which files count, and the others have deleted or doubled rows. Write its rows to a folder of plain Parquet files, and ingest that"
              .formatted(place, folder, log.description));
    }
  }

  private final String description;
  private final String folder;
  private final Pattern entry;

  TableLog(String description, String folder, String files) {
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

  /** Where a log would be if a folder, which ends with a slash, held data files of its table. */
  public static List<String> placesAround(String folder) {
    String table = folder.replaceFirst("(?<=/)([^/=]++=[^/]*+/)++$", "");
    return Stream.of(values())
        .map(log ->
            (log == ICEBERG ? table.replaceFirst("(?<=/)data/$", "") : table) + log.folder + "/")
        .toList();
  }

  /** Refuses several data files of such a table, as a shell's glob gives them. */
  public static void requireNone(List<Path> files) throws IOException {
    if (files.size() < 2) {
      return;
    }
    for (Path table : files.stream().map(TableLog::tableFolder).distinct().toList()) {
      for (TableLog log : values()) {
        if (log.isIn(table)) {
          throw new Table("", log).refusal(table.toString());
        }
      }
    }
  }

  /** The folder above the partitions that a file lies in. */
  private static Path tableFolder(Path file) {
    Path folder = file.toAbsolutePath().normalize().resolve("..").normalize();
    while (String.valueOf(folder.getFileName()).matches("(?s).*=.*")) {
      folder = folder.resolve("..").normalize();
    }
    return folder;
  }

  private boolean isIn(Path table) throws IOException {
    Path log =
        this == ICEBERG && table.endsWith("data")
            ? table.resolveSibling(folder)
            : table.resolve(folder);
    if (!Files.isDirectory(log)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(log)) {
      return entries.anyMatch(it -> entry.matcher(folder + "/" + it.getFileName()).find());
    }
  }
}

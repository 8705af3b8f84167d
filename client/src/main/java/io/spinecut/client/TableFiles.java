package io.spinecut.client;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells a table's rows from what else a glob finds in the folders of Spark, Hive and the like. */
public final class TableFiles {
  private static final Pattern MARKER =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\\d+|\\..+\\.crc|.*_\\$folder\\$");

  /** Only as those tools spell them, since the user has named the files. */
  private static final Pattern STAGING =
      Pattern.compile(
          "(^|/)(_temporary/(\\d+|_?attempt_[^/]*)|\\.(spark|hive)-staging[^/]*|__magic(_job-[^/]*)?"
              + "|_(task_)?tmp\\.(-ext-\\d+|\\d+_\\d+|(base|delta)_[\\d_]+))/");

  private static final String IN_PARTITIONS = "([^/=]++=[^/]*+/)*+[^/]*";

  /** A log says which files count. The others hold deleted, replaced or uncommitted rows. */
  private enum Log {
    DELTA("a Delta table", "_delta_log", ".*", ".*\\.parquet|" + IN_PARTITIONS),
    HUDI("a Hudi table", ".hoodie", ".*", ".*\\.parquet|" + IN_PARTITIONS),
    ICEBERG(
        "an Iceberg table",
        "metadata",
        "(v\\d+|\\d+-[\\da-f-]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?",
        "(data/.*|" + IN_PARTITIONS + ")\\.parquet"),
    STREAMING("the output of a Spark stream", "_spark_metadata", ".*", IN_PARTITIONS);

    private final String description;
    private final String folder;
    private final Pattern entry;
    private final Pattern data;

    Log(String description, String folder, String entry, String data) {
      this.description = description;
      this.folder = folder;
      this.entry = Pattern.compile(entry, Pattern.DOTALL);
      this.data = Pattern.compile(data, Pattern.DOTALL);
    }

    boolean isAt(Path place) throws IOException {
      if (!Files.isDirectory(place) || !Files.isReadable(place)) {
        return false;
      }
      try (Stream<Path> entries = Files.list(place)) {
        return entries.anyMatch(it -> entry.matcher(String.valueOf(it.getFileName())).matches());
      }
    }
  }

  private TableFiles() {}

  /**
   * Leaves out markers such as {@code _SUCCESS}, and the output of uncommitted attempts. A folder
   * that all of the files lie in is meant, whatever its name, and so are markers that are all there
   * is.
   */
  public static List<Path> withoutMarkers(List<Path> files) {
    Path shared = sharedFolder(files);
    List<Path> data =
        files.stream()
            .filter(it -> !MARKER.matcher(String.valueOf(it.getFileName())).matches())
            .filter(it -> !STAGING.matcher(below(shared, it)).find())
            .toList();
    return data.isEmpty() ? files : data;
  }

  /**
   * Refuses several data files of a Delta, Hudi or Iceberg table, or of a Spark stream's output.
   *
   * @throws ApiException with the code {@code UNKNOWN_FORMAT}
   */
  public static void requireNoLog(List<Path> files) throws IOException {
    if (files.size() < 2) {
      return;
    }
    Map<Path, Boolean> isLog = new HashMap<>();
    for (Path file : files) {
      for (Path table = absolute(file).getParent(); table != null; table = table.getParent()) {
        for (Log log : Log.values()) {
          Path place = table.resolve(log.folder);
          if (!isLog.containsKey(place)) {
            isLog.put(place, log.isAt(place));
          }
          if (isLog.getOrDefault(place, false) && log.data.matcher(below(table, file)).matches()) {
            String message =
                "%s is %s. Only its log says which files count, and the others have deleted or doubled rows. Write its rows to plain Parquet files outside that folder, and ingest those"
                    .formatted(table, log.description);
            throw new ApiException(0, "UNKNOWN_FORMAT", message, false, null);
          }
        }
      }
    }
  }

  /** It is empty if there is none. */
  private static Path sharedFolder(List<Path> files) {
    Path folder = files.isEmpty() ? null : absolute(files.getFirst()).getParent();
    for (Path file : files) {
      while (folder != null && !absolute(file).startsWith(folder)) {
        folder = folder.getParent();
      }
    }
    return folder == null ? Path.of("") : folder;
  }

  private static String below(Path folder, Path file) {
    Path path = folder.isAbsolute() ? folder.relativize(absolute(file)) : absolute(file);
    return path.toString().replace(File.separatorChar, '/');
  }

  private static Path absolute(Path file) {
    return file.toAbsolutePath().normalize();
  }
}

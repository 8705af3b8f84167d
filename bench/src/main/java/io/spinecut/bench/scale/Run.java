package io.spinecut.bench.scale;

import io.spinecut.cli.option.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One cell of {@code bench shapes} on some cluster, or one query of a busy hour.
 *
 * @param use what the model may take from it
 * @param shape with its format, as in {@code chain.xml}
 * @param coldMegabytes the size of one stored copy if none of it was in memory, or else 0
 * @param taskMillis the running times of its tasks, added up
 */
record Run(
    Use use,
    int workers,
    int cores,
    String shape,
    double gigabytes,
    int chunks,
    String query,
    int supersteps,
    double coldMegabytes,
    double taskMillis,
    double millis) {
  static final String HEADING =
      "use,workers,cores,shape,gigabytes,chunks,query,supersteps,coldMegabytes,taskMillis,millis";

  enum Use {
    /** A document so small that the wait is all overhead. */
    OVERHEAD,
    /** The wait is mostly work. */
    WORK,
    /** The first query on a document that is only on the disks. */
    DISK,
    /** A query of a busy hour. */
    QUEUE,
    /** Nothing: the model is checked against it. */
    CHECK
  }

  static List<Run> read(Path file) throws IOException {
    return read(file, HEADING, Run::parse);
  }

  static <T> List<T> read(Path file, String heading, Function<List<String>, T> parser)
      throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.isEmpty() || !lines.getFirst().equals(heading)) {
      throw new UsageException(file + " must start with " + heading);
    }
    List<T> rows = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      try {
        rows.add(parser.apply(List.of(line.split(",", -1))));
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new UsageException("not a run: " + line);
      }
    }
    return rows;
  }

  static Run parse(List<String> cells) {
    return new Run(
        Use.valueOf(cells.get(0)),
        Integer.parseInt(cells.get(1)),
        Integer.parseInt(cells.get(2)),
        cells.get(3),
        Double.parseDouble(cells.get(4)),
        Integer.parseInt(cells.get(5)),
        cells.get(6),
        Integer.parseInt(cells.get(7)),
        Double.parseDouble(cells.get(8)),
        Double.parseDouble(cells.get(9)),
        Double.parseDouble(cells.get(10)));
  }

  static List<Run> usedFor(Use use, List<Run> runs) {
    return runs.stream().filter(run -> run.use == use).toList();
  }

  static Map<String, List<Run>> grouped(List<Run> runs, Function<Run, String> key) {
    return runs.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
  }

  /** A pass is a superstep on the workers and one in the driver. */
  int passes() {
    return supersteps / 2;
  }

  boolean isCrowded() {
    return workers > cores;
  }

  /** One task, as a share of a core's work. */
  double lastTaskShare() {
    return Math.min(1, (double) cores / chunks);
  }

  double coldMegabytesEach() {
    return coldMegabytes / workers;
  }

  /** Runs of one kind cost the same for a gigabyte. */
  String kind() {
    return query + " on " + shape + (isCrowded() ? ", crowded" : "");
  }

  String setting() {
    return workers + " workers, " + cores + " cores" + (coldMegabytes > 0 ? ", cold" : "");
  }
}

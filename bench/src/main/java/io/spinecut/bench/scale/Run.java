package io.spinecut.bench.scale;

import io.spinecut.cli.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One cell of {@code bench shapes} on some cluster.
 *
 * @param use what the model may take from it
 * @param shape with its format, as in {@code chain.xml}
 * @param coldMegabytes the size of one stored copy if none of it was in memory, or else 0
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
    double millis) {
  private static final String HEADING =
      "use,workers,cores,shape,gigabytes,chunks,query,supersteps,coldMegabytes,millis";

  enum Use {
    /** A document so small that the wait is all overhead. */
    OVERHEAD,
    /** The wait is mostly work. The same query and shape on two clusters also gives the lag. */
    WORK,
    /** The first query on a document that is only on the disks. */
    DISK,
    /** Nothing: the model is checked against it. */
    CHECK
  }

  static List<Run> read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.isEmpty() || !lines.getFirst().equals(HEADING)) {
      throw new UsageException(file + " must start with " + HEADING);
    }
    return lines.stream().skip(1).map(Run::parse).toList();
  }

  static List<Run> usedFor(Use use, List<Run> runs) {
    return runs.stream().filter(run -> run.use == use).toList();
  }

  private static Run parse(String line) {
    String[] cells = line.split(",", -1);
    try {
      return new Run(
          Use.valueOf(cells[0]),
          Integer.parseInt(cells[1]),
          Integer.parseInt(cells[2]),
          cells[3],
          Double.parseDouble(cells[4]),
          Integer.parseInt(cells[5]),
          cells[6],
          Integer.parseInt(cells[7]),
          Double.parseDouble(cells[8]),
          Double.parseDouble(cells[9]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new UsageException("not a run: " + line);
    }
  }

  /** A pass is a superstep on the workers and one in the driver. */
  int passes() {
    return supersteps / 2;
  }

  /** Each pass calls each worker. */
  int calls() {
    return passes() * workers;
  }
}

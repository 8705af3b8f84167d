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
    double millis) {
  private static final String HEADING =
      "use,workers,cores,shape,gigabytes,chunks,query,supersteps,millis";

  enum Use {
    /** A document so small that the wait is all overhead. */
    OVERHEAD,
    /** A cluster so small that the wait is nearly all work. */
    WORK,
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
          Double.parseDouble(cells[8]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new UsageException("not a run: " + line);
    }
  }

  /** A pass is a superstep on the workers and one in the driver. */
  int passes() {
    return supersteps / 2;
  }
}

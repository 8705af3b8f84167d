package io.spinecut.bench.engine;

import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.LocalDocument;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The matrix of classes of query by shape and format, which any of these options asks for. */
final class ShapeMatrix {
  @Option(
      names = "--plain",
      description = "Time the shapes, and not the schemas. The next four imply it.")
  private boolean plain;

  @Option(names = "--shapes", split = ",", paramLabel = "SHAPE", description = "Default: all.")
  private @Nullable List<Shape> shapes;

  @Option(
      names = "--formats",
      split = ",",
      paramLabel = "FORMAT",
      description = "Default: xml,json.")
  private @Nullable List<Notation> notations;

  @Mixin private ClassOptions classes = new ClassOptions();

  boolean isAskedFor() {
    return plain || shapes != null || notations != null || classes.isGiven();
  }

  void run(Terminal terminal, int megabytes, int runs, long seed) throws IOException {
    terminal.println(
        "Median CPU milliseconds a GB of source, and supersteps. Every answer is checked.");
    terminal.println(
        " ".repeat(17)
            + classes.chosen().stream().map("%11.10s"::formatted).collect(Collectors.joining()));
    for (Notation notation :
        Objects.requireNonNullElse(notations, List.of(Notation.XML, Notation.JSON))) {
      for (Shape shape : Objects.requireNonNullElse(shapes, List.of(Shape.values()))) {
        if (shape.supports(notation)) {
          var source = SyntheticDocument.ofSize(shape, notation, megabytes * 1_000_000L, 0, seed);
          terminal.println(row(source, megabytes, runs));
        }
      }
    }
  }

  private String row(SyntheticDocument source, int megabytes, int runs) throws IOException {
    Workload workload = Workload.of(source);
    StringBuilder line =
        new StringBuilder("%-12s%-5s".formatted(source.shape(), source.notation()));
    try (LocalDocument document = Documents.onDisk(source)) {
      OneCore core = new OneCore(document);
      for (QueryClass queryClass : classes.chosen()) {
        line.append(
            workload.has(queryClass)
                ? cell(
                    IntStream.range(0, runs)
                        .mapToObj(run -> core.run(workload.query(queryClass, run)))
                        .toList(),
                    megabytes)
                : " ".repeat(11));
      }
    }
    return line.toString().stripTrailing();
  }

  private static String cell(List<OneCore.Run> runs, int megabytes) {
    double median = new Waits(runs.stream().mapToDouble(OneCore.Run::millis)).median();
    return String.format(
        Locale.ROOT, "%8.1f/%-2d", median * 1000 / megabytes, runs.getLast().supersteps());
  }
}

package io.spinecut.bench.engine;

import io.spinecut.bench.load.Waits;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.formats.LocalDocument;
import io.spinecut.query.Page;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench matrix}. */
@Command(
    description = "Time every query class on every shape and format, on one core with no cluster.",
    footer = "  spinecut bench matrix --formats json --shapes balanced,chain --queries Q3,Q6")
public final class MatrixCommand extends BaseCommand {

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 256.")
  private int megabytes = 256;

  @Option(names = "--shapes", split = ",", paramLabel = "SHAPE", description = "Default: all.")
  private List<Shape> shapes = List.of(Shape.values());

  @Option(
      names = "--formats",
      split = ",",
      paramLabel = "FORMAT",
      description = "Default: xml,json.")
  private List<Notation> notations = List.of(Notation.XML, Notation.JSON);

  @Mixin private ClassOptions classes = new ClassOptions();

  @Mixin private RunsOption runs = new RunsOption(9);

  @Mixin private SeedOption seed = new SeedOption();

  public MatrixCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(
        "Median CPU milliseconds a GB of source, and supersteps. Every answer is checked.");
    terminal.println(
        " ".repeat(17)
            + classes.chosen().stream().map("%11.10s"::formatted).collect(Collectors.joining()));
    for (Notation notation : notations) {
      for (Shape shape : shapes) {
        if (shape.supports(notation)) {
          measure(
              SyntheticDocument.ofSize(shape, notation, megabytes * 1_000_000L, 0, seed.value()));
        }
      }
    }
  }

  private void measure(SyntheticDocument source) throws IOException {
    Workload workload = Workload.of(source);

    StringBuilder line =
        new StringBuilder("%-12s%-5s".formatted(source.shape(), source.notation()));
    try (LocalDocument document = Documents.onDisk(source)) {
      SerialExecutor oneCore = new SerialExecutor(document.chunks());
      for (QueryClass queryClass : classes.chosen()) {
        line.append(
            workload.has(queryClass)
                ? cell(document, oneCore, workload, queryClass)
                : " ".repeat(11));
      }
    }
    terminal.println(line.toString().stripTrailing());
  }

  private String cell(
      LocalDocument document, SerialExecutor oneCore, Workload workload, QueryClass queryClass) {
    double[] millis = new double[runs.count()];
    int supersteps = 0;
    for (int run = 0; run < millis.length; run++) {
      CheckedQuery query = workload.query(queryClass, run);
      double start = Cpu.millis();
      Query.Result result =
          Query.parse(query.text())
              .run(document.manifest(), new Page(0, CheckedQuery.ROWS), oneCore);
      millis[run] = Cpu.millis() - start;
      supersteps = result.supersteps();
      Answers.check(query, result.answer());
    }

    return String.format(
        Locale.ROOT,
        "%8.1f/%-2d",
        new Waits(Arrays.stream(millis)).median() * 1000 / megabytes,
        supersteps);
  }
}

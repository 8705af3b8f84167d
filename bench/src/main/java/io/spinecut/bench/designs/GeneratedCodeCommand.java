package io.spinecut.bench.designs;

import io.spinecut.bench.engine.Answers;
import io.spinecut.bench.engine.Cpu;
import io.spinecut.bench.engine.Documents;
import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.engine.SeedOption;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.LocalDocument;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench designs generated-code}. */
@Command(
    description = "Compare column kernels with a fused loop that is generated for each query.",
    footer = "  spinecut bench designs generated-code --megabytes 1000,32")
final class GeneratedCodeCommand extends BaseCommand {
  private static final int WARM_UPS = 4;

  private final CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  @Option(
      names = "--megabytes",
      split = ",",
      paramLabel = "N",
      description = "Of each document. Default: 256,32.")
  private List<Integer> sizes = List.of(256, 32);

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description = "Of the first six. Default: balanced,random,caterpillar.")
  private List<Shape> shapes = List.of(Shape.BALANCED, Shape.RANDOM, Shape.CATERPILLAR);

  @Mixin private RunsOption runs = new RunsOption(9);

  @Mixin private SeedOption seed = new SeedOption();

  GeneratedCodeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(
        "Median CPU milliseconds on one thread. Every text is new and every answer is checked.");
    terminal.println(
        "JIT is the compiler threads' elapsed time during a first run. Seed " + seed.value() + ".");
    terminal.println("shape           MB     kernels  first run     JIT  second run  reused class");
    for (int megabytes : sizes) {
      for (Shape shape : shapes) {
        SyntheticDocument source =
            SyntheticDocument.ofSize(shape, Notation.XML, megabytes * 1_000_000L, 0, seed.value());
        Workload workload = Workload.of(source);
        try (LocalDocument document = Documents.onDisk(source)) {
          for (QueryClass queryClass : List.of(QueryClass.Q1, QueryClass.Q3, QueryClass.Q5)) {
            terminal.println(
                "%-12s %5d %s".formatted(shape, megabytes, queryClass)
                    + measure(document, workload, queryClass));
          }
        }
      }
    }
  }

  private String measure(LocalDocument document, Workload workload, QueryClass queryClass)
      throws IOException {
    Engine engine = new Engine(document.manifest(), document.chunks());
    TileLayout tiles = new TileLayout(document.manifest(), document.chunks());
    Generator generator = new Generator(queryClass);
    double[][] columns = new double[5][WARM_UPS + runs.count()];
    for (int run = 0; run < WARM_UPS + runs.count(); run++) {
      CheckedQuery query = workload.query(queryClass, run);
      columns[0][run] = engine.measure(query).millis();
      long compiled = compiler.getTotalCompilationTime();
      double start = Cpu.millis();
      FusedQuery generated = generator.generate(query);
      columns[1][run] = Cpu.millis() - start + millis(() -> generated, tiles, query);
      columns[2][run] = (double) (compiler.getTotalCompilationTime() - compiled);
      columns[3][run] = millis(() -> generated, tiles, query);
      columns[4][run] = millis(() -> generator.reuse(query), tiles, query);
    }
    Object[] medians =
        Arrays.stream(columns)
            .map(column -> new Waits(Arrays.stream(column).skip(WARM_UPS)).median())
            .toArray();
    return String.format(Locale.ROOT, " %8.1f %10.1f %7.0f %11.1f %13.1f", medians);
  }

  private static double millis(Supplier<FusedQuery> code, TileLayout tiles, CheckedQuery query) {
    double start = Cpu.millis();
    Answers.check(query, Long.toString(code.get().run(tiles)));
    return Cpu.millis() - start;
  }
}

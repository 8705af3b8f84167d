package io.spinecut.bench.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import jdk.jfr.Recording;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench matrix}. */
@Command(
    description = "Time every form of query on the realistic schemas, on one core with no cluster.",
    footer = {
      "  spinecut bench matrix --cache sources --schemas threads,wiki",
      "  spinecut bench matrix --cache sources --forms C6 --seconds 30 --record c6.jfr",
      "  spinecut bench matrix --formats json --shapes balanced,chain --queries Q3,Q6"
    })
public final class MatrixCommand extends BaseCommand {
  private static final int INGESTS_AT_ONCE = 4;
  private static final int WARM_UP_MEGABYTES = 24;

  /** The compiler needs about this long in all, however few the forms. */
  private static final int LEAST_WARM_UP_MILLIS = 5_000;

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 256.")
  private int megabytes = 256;

  @Mixin private FormOptions forms = new FormOptions();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Of CPU for each form, half to warm up; more if the forms are few. Default: 1.")
  private double seconds = 1;

  @Option(
      names = "--cache",
      paramLabel = "DIR",
      description = "Keep sources and answers there for later runs. The seed is then 1 by default.")
  private @Nullable Path cache;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Profile the queries, and not the ingest, with Flight Recorder.")
  private @Nullable Path profile;

  @Option(names = "--list", description = "Print a query of each form, and time nothing.")
  private boolean list;

  @Mixin private FormReport report = new FormReport();

  @Mixin private SeedOption seed = new SeedOption();

  @Mixin private ShapeMatrix shapes = new ShapeMatrix();

  @Mixin private RunsOption runs = new RunsOption(9);

  private final List<String> failures = new ArrayList<>();

  public MatrixCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (megabytes < 1 || !(seconds >= 0)) {
      throw new UsageException("--megabytes is at least 1, and --seconds at least 0");
    }
    if (shapes.isAskedFor()) {
      shapes.run(terminal, megabytes, runs.count(), seed.value());
    } else if (list) {
      list();
    } else {
      measure(forms.chosen());
    }
  }

  private void list() throws IOException {
    for (var schema : forms.chosen().entrySet()) {
      var workload = new DumpWorkload(new Dump(schema.getKey(), 10_000, 1), null);
      for (DumpForm form : schema.getValue()) {
        terminal.println(form + "\t" + form.schema() + "\t" + workload.query(form, 0).text());
      }
    }
  }

  private void measure(Map<DumpSchema, List<DumpForm>> chosen) throws IOException {
    long dumpSeed = cache == null ? seed.value() : seed.orElse(1);
    ingest(chosen.keySet(), Math.min(megabytes, WARM_UP_MEGABYTES), dumpSeed)
        .forEach(IngestedDump::close);
    List<IngestedDump> dumps = ingest(chosen.keySet(), megabytes, dumpSeed);
    try {
      describe(dumps);
      Map<DumpForm, IngestedDump> work = new LinkedHashMap<>();
      for (IngestedDump dump : dumps) {
        requireNonNull(chosen.get(dump.dump().schema())).forEach(form -> work.put(form, dump));
      }
      measureInTwoRounds(work);
    } finally {
      dumps.forEach(IngestedDump::close);
    }
    if (!failures.isEmpty()) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          Specimen.WRONG_ANSWER,
          "these forms failed: " + failures);
    }
    report.finish(terminal);
  }

  private List<IngestedDump> ingest(Set<DumpSchema> schemas, int sourceMegabytes, long dumpSeed) {
    return schemas.stream()
        .map(schema -> Dump.ofSize(schema, sourceMegabytes * 1_000_000L, dumpSeed))
        .gather(Gatherers.windowFixed(INGESTS_AT_ONCE))
        .flatMap(some ->
            some.parallelStream().map(dump -> IngestedDump.of(dump, cache)).toList().stream())
        .toList();
  }

  /** Every form warms up before any is timed, so the code is compiled for all, as on a worker. */
  private void measureInTwoRounds(Map<DumpForm, IngestedDump> work) throws IOException {
    report.start(terminal, "driver ms");
    double warmUpMillis = seconds * Math.max(500, LEAST_WARM_UP_MILLIS / work.size());
    for (var entry : List.copyOf(work.entrySet())) {
      if (repeat(entry.getKey(), entry.getValue(), 0, warmUpMillis).isEmpty()) {
        work.remove(entry.getKey());
      }
    }
    try (Recording _ = profile == null ? null : record(profile)) {
      for (var entry : work.entrySet()) {
        add(
            entry.getKey(),
            entry.getValue(),
            repeat(entry.getKey(), entry.getValue(), 1, 500 * seconds));
      }
    }
  }

  private static Recording record(Path file) throws IOException {
    Recording recording = new Recording();
    recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(2));
    recording.enable("jdk.ObjectAllocationSample").with("throttle", "300/s");
    recording.setDestination(file);
    recording.start();
    return recording;
  }

  private void describe(List<IngestedDump> dumps) throws IOException {
    var table =
        new TextTable("document", "source bytes", "stored bytes", "stored", "ingest MB/s a core");
    for (IngestedDump dump : dumps) {
      long stored = dump.document().manifest().storedBytes();
      table.row(
          dump.dump().kind(),
          dump.sourceBytes(),
          stored,
          FormReport.figure(100.0 * stored / dump.sourceBytes()) + "%",
          FormReport.figure(dump.sourceBytes() / 1e3 / dump.cpuMillis()));
    }
    table.print(terminal);
    terminal.println("");
  }

  /** Runs a round's own texts, again if they run out. A failure is printed, and gives no runs. */
  private List<OneCore.Run> repeat(DumpForm form, IngestedDump dump, int round, double millis)
      throws IOException {
    int texts = dump.workload().variants(form) / 2;
    List<OneCore.Run> done = new ArrayList<>();
    try {
      for (double spent = 0; done.isEmpty() || spent < millis; spent += done.getLast().millis()) {
        done.add(dump.core().run(dump.workload().query(form, 2 * (done.size() % texts) + round)));
      }
      return List.copyOf(done);
    } catch (RuntimeException e) {
      failures.add(form.name());
      terminal.println(form + " FAILED: " + e);
      e.printStackTrace(terminal.err());
      return List.of();
    }
  }

  private void add(DumpForm form, IngestedDump dump, List<OneCore.Run> warm) throws IOException {
    if (warm.isEmpty()) {
      return;
    }
    report.add(
        terminal,
        new FormReport.Cost(
            form,
            new Waits(warm.stream().mapToDouble(OneCore.Run::taskMillis)).median()
                * 1e9
                / dump.sourceBytes(),
            new Waits(warm.stream().mapToDouble(run -> run.millis() - run.taskMillis())).median(),
            warm.stream().mapToInt(OneCore.Run::supersteps).max().orElseThrow(),
            warm.size()));
  }
}

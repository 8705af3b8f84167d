package io.spinecut.bench.load;

import io.spinecut.bench.engine.FormOptions;
import io.spinecut.bench.engine.FormReport;
import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.synthetic.dump.Dump;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench forms}. */
@Command(
    description =
        "Time each form of query on the realistic schemas through the API, one at a time.",
    footer = {
      "  spinecut bench forms --size 1GB --seed 5 --spinecut ../old/spinecut --save old.txt",
      "  spinecut bench forms --size 1GB --seed 5 --against old.txt"
    })
public final class FormsCommand extends BaseCommand {
  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each document. Default: 100MB a core, at most 1GB.")
  private @Nullable Long bytes;

  @Mixin private FormOptions forms = new FormOptions();

  @Mixin private RunsOption runs = new RunsOption(7);

  @Option(
      names = "--warmups",
      paramLabel = "N",
      description = "Untimed rounds of every form, before any is timed. Default: 5.")
  private int warmups = 5;

  @Mixin private FormReport report = new FormReport();

  @Mixin private TestbedOptions cluster = new TestbedOptions();

  public FormsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    List<DumpForm> chosen = forms.chosen().values().stream().flatMap(List::stream).toList();
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      long size = bytes != null ? bytes : testbed.defaultBytes();
      List<Dump> dumps =
          forms.chosen().keySet().stream()
              .map(schema -> Dump.ofSize(schema, size, testbed.seed()))
              .toList();
      List<Specimen> specimens = testbed.store(dumps);
      if (!testbed.ingestOnly()) {
        measure(testbed, specimens, chosen);
      }
    }
  }

  private void measure(Testbed testbed, List<Specimen> specimens, List<DumpForm> chosen)
      throws IOException {
    QuerySupply supply = testbed.newSupply();
    terminal.err().println("Warming up...");
    for (int round = 0; round < warmups; round++) {
      for (DumpForm form : chosen) {
        Specimen specimen = holding(form, specimens);
        specimen.ask(testbed.client(), supply.next(specimen, form));
      }
    }
    terminal.println("");
    report.start(terminal, "wait ms");
    for (DumpForm form : chosen) {
      Specimen specimen = holding(form, specimens);
      List<Specimen.Reply> replies =
          Stream.generate(() -> specimen.ask(testbed.client(), supply.next(specimen, form)))
              .limit(runs.count())
              .toList();
      List<Work> work =
          replies.stream().map(reply -> testbed.work(specimen, reply.result())).toList();
      report.add(
          terminal,
          new FormReport.Cost(
              form,
              new Waits(work.stream().mapToDouble(Work::millisPerGigabyte)).median(),
              new Waits(replies.stream().mapToDouble(Specimen.Reply::millis)).median(),
              work.stream().reduce(Work.NONE, Work::plus).supersteps(),
              replies.size()));
    }
    report.finish(terminal);
  }

  private static Specimen holding(DumpForm form, List<Specimen> specimens) {
    return specimens.stream()
        .filter(specimen -> specimen.workload().has(form))
        .findFirst()
        .orElseThrow();
  }
}

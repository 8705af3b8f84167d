package io.spinecut.bench.load;

import io.spinecut.bench.analysts.AskedDocument;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Measure analysts' waits under open-loop load, with a re-ingest running.",
    footer = {
      "  spinecut bench busy-hour --size 8GB --seconds 300",
      "  spinecut bench busy-hour --sets 3,4,5 --burst",
      "  spinecut bench busy-hour --burst --seconds 120",
      "  spinecut bench busy-hour --fault kill-worker,pause-leader"
    })
public final class BusyHourCommand extends BaseCommand {
  @Mixin BusyHourOptions busyHour;
  @Mixin TestbedOptions cluster;

  @Option(
      names = "--prepare",
      description =
          "Use no cluster: write the answers and offsets of --sets, or of their --document, to --answers.")
  boolean prepare;

  public BusyHourCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    busyHour.check();
    if (prepare) {
      prepare();
      return;
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      new BusyHour(testbed, busyHour, terminal).run();
    }
  }

  private void prepare() throws IOException {
    if (busyHour.sets.isEmpty() || busyHour.bytes == null || cluster.answers == null) {
      throw new UsageException("--prepare needs --sets, --size and --answers");
    }
    for (AskedDocument document :
        cluster.chosen(
            AskedDocument.of(
                busyHour.sets, busyHour.bytes, cluster.seed, !busyHour.noJoins, cluster.answers))) {
      terminal.println(
          "%s: %d bytes, %d questions"
              .formatted(
                  document.label(), document.seekable().size(), document.queries().mix().size()));
    }
  }
}

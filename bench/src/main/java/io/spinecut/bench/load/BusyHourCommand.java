package io.spinecut.bench.load;

import io.spinecut.bench.analysts.AskedDocument;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  @Option(names = "--shares", paramLabel = "N", description = "Split --prepare among N machines.")
  int shares = 1;

  @Option(names = "--share", paramLabel = "K", description = "This machine's, from 1 to --shares.")
  int share = 1;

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
    if (share < 1 || share > shares) {
      throw new UsageException("--share is from 1 to --shares");
    }
    List<AskedDocument> documents =
        cluster.chosen(
            AskedDocument.of(
                busyHour.sets, busyHour.bytes, cluster.seed, !busyHour.noJoins, cluster.answers));
    List<Runnable> passes = new ArrayList<>();
    documents.forEach(document -> passes.add(document::seekable));
    documents.forEach(document -> passes.addAll(document.passes()));
    for (int i = 0; i < passes.size(); i++) {
      if (i % shares == share - 1) {
        passes.get(i).run();
        terminal.println("pass %d of %d is done".formatted(i + 1, passes.size()));
      }
    }
  }
}

package io.spinecut.bench.load;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    description = "Measure analysts' waits under open-loop load, with a re-ingest running.",
    footer = {
      "  spinecut bench busy-hour --size 8GB --seconds 300",
      "  spinecut bench busy-hour --burst --seconds 120",
      "  spinecut bench busy-hour --fault kill-worker,pause-leader"
    })
public final class BusyHourCommand extends BaseCommand {
  @Mixin BusyHourOptions busyHour;
  @Mixin TestbedOptions cluster;

  public BusyHourCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    busyHour.check();
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      new BusyHour(testbed, busyHour, terminal).run();
    }
  }
}

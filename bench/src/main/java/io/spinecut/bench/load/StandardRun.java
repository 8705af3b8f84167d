package io.spinecut.bench.load;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "spinecut bench",
    description = {
      "Run 'shapes' and then 'busy-hour' on one cluster, or run one benchmark.",
      "Every answer is checked, and the headline figure is printed last."
    },
    footer = {"  spinecut bench", "  spinecut bench --size 2GB --workers 8"})
public final class StandardRun extends BaseCommand {
  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each shape, and of the busy hour's largest document.")
  @Nullable Long bytes;

  @Option(names = "--seconds", paramLabel = "N", description = "Of the busy hour. Default: 60.")
  int seconds = BusyHourOptions.DEFAULT_SECONDS;

  @Mixin TestbedOptions cluster;

  public StandardRun(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    var shapes = new ShapesOptions();
    shapes.bytes = bytes;
    var busyHour = new BusyHourOptions();
    busyHour.bytes = bytes;
    busyHour.seconds = seconds;
    busyHour.check();
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      shapes.run(testbed, terminal);
      testbed.removeStored();
      new BusyHour(testbed, busyHour, terminal).run();
    }
  }
}

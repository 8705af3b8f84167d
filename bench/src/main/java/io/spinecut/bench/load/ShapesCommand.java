package io.spinecut.bench.load;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    description = "Time the reference queries on each shape, one at a time.",
    footer = {
      "  spinecut bench shapes --size 20GB --shapes balanced,chain,caterpillar --workers 64",
      "  spinecut bench shapes --items 300000000 --queries q1,q2,q3,q4 --formats xml,json"
    })
public final class ShapesCommand extends BaseCommand {
  @Mixin ShapesOptions shapes;
  @Mixin TestbedOptions cluster;

  public ShapesCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      shapes.run(testbed, terminal);
    }
  }
}

package io.spinecut.bench.scale;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.synthetic.Shape;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spinecut bench healer}. */
@Command(
    description = {
      "Measure the healer's passes over terabyte documents: at rest, after a loss, and with a new worker.",
      "The healer and the catalog's state are real. The disks are lists, and there is no network."
    },
    footer = "  spinecut bench healer --workers 1000 --documents 40")
public final class HealerCommand extends BaseCommand {
  @Option(names = "--workers", paramLabel = "N", description = "Default: 1000.")
  private int workers = 1_000;

  @Option(names = "--documents", paramLabel = "N", description = "Default: 40.")
  private int documents = 40;

  @Option(names = "--chunks", paramLabel = "N", description = "Of each. Default: 32000.")
  private int chunks = 32_000;

  public HealerCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (documents < 1 || chunks < 1 || workers < 4) {
      throw new UsageException("counts must be positive, with 4 workers at least");
    }
    Archive archive = new Archive(workers);
    Miniature miniature = new Miniature(Shape.BALANCED, chunks, System.nanoTime());
    for (int document = 0; document < documents; document++) {
      archive.add(miniature);
    }
    HealerTrial trial = new HealerTrial(archive);
    var table = new TextTable("a pass", "CPU ms", "MB allocated", "KB received", "groups copied");
    trial.settle();
    report(table, "at rest", trial);
    trial.lose(archive.view().members().getFirst());
    report(table, "a worker is lost", trial);
    report(table, "its copies are made", trial);
    if (trial.chunksAtRisk() > 0) {
      throw new IllegalStateException("The healer left chunks short of copies");
    }
    archive.register(workers + 1);
    report(table, "a worker is added", trial);
    report(table, "it is being filled", trial);
    trial.settle();
    archive.view().members().stream().limit(Math.max(1, workers / 50)).forEach(trial::callDead);
    trial.settle();
    report(table, "one in 50 is rebooting", trial);
    table.print(terminal);
  }

  private static void report(TextTable table, String when, HealerTrial trial) {
    HealerTrial.Cost cost = trial.pass();
    table.row(
        when,
        cost.cpuNanos() / 1_000_000,
        cost.allocatedBytes() >> 20,
        cost.receivedBytes() >> 10,
        cost.fills());
  }
}

package io.spinecut.bench;

import io.spinecut.bench.catalog.CatalogCommand;
import io.spinecut.bench.designs.DesignsCommand;
import io.spinecut.bench.disk.ColdCommand;
import io.spinecut.bench.disk.ScarceCommand;
import io.spinecut.bench.engine.HuntCommand;
import io.spinecut.bench.engine.MatrixCommand;
import io.spinecut.bench.engine.NumbersCommand;
import io.spinecut.bench.engine.TextCommand;
import io.spinecut.bench.ingest.IngestSpeedCommand;
import io.spinecut.bench.load.AnalystsCommand;
import io.spinecut.bench.load.AppendStreamCommand;
import io.spinecut.bench.load.AppendsCommand;
import io.spinecut.bench.load.BusyHourCommand;
import io.spinecut.bench.load.FloodCommand;
import io.spinecut.bench.load.FormsCommand;
import io.spinecut.bench.load.KeysCommand;
import io.spinecut.bench.load.NestCommand;
import io.spinecut.bench.load.OverloadCommand;
import io.spinecut.bench.load.ReuseCommand;
import io.spinecut.bench.load.ShapesCommand;
import io.spinecut.bench.load.StandardRun;
import io.spinecut.bench.results.RowsCommand;
import io.spinecut.bench.scale.CallsCommand;
import io.spinecut.bench.scale.FullSizeCommand;
import io.spinecut.bench.scale.HealerCommand;
import io.spinecut.bench.scale.ModelCommand;
import io.spinecut.bench.tree.ChunksCommand;
import io.spinecut.cli.command.Execution;
import io.spinecut.cli.output.Terminal;
import picocli.CommandLine;

/** {@code spinecut bench}. Add a benchmark as a subcommand here; don't change existing flags. */
public final class Bench {
  private Bench() {}

  public static void main(String[] arguments) {
    System.exit(run(Terminal.system(), arguments));
  }

  /** Runs one benchmark and returns the exit status. */
  public static int run(Terminal terminal, String... arguments) {
    CommandLine root =
        new CommandLine(new StandardRun(terminal))
            .addSubcommand("ingest", new IngestSpeedCommand(terminal))
            .addSubcommand("catalog", new CatalogCommand(terminal))
            .addSubcommand("shapes", new ShapesCommand(terminal))
            .addSubcommand("forms", new FormsCommand(terminal))
            .addSubcommand("appends", new AppendsCommand(terminal))
            .addSubcommand("append-stream", new AppendStreamCommand(terminal))
            .addSubcommand("nest", new NestCommand(terminal))
            .addSubcommand("keys", new KeysCommand(terminal))
            .addSubcommand("analysts", new AnalystsCommand(terminal))
            .addSubcommand("matrix", new MatrixCommand(terminal))
            .addSubcommand("hunt", new HuntCommand(terminal))
            .addSubcommand("numbers", new NumbersCommand(terminal))
            .addSubcommand("text", new TextCommand(terminal))
            .addSubcommand("full-size", new FullSizeCommand(terminal))
            .addSubcommand("healer", new HealerCommand(terminal))
            .addSubcommand("calls", new CallsCommand(terminal))
            .addSubcommand("flood", new FloodCommand(terminal))
            .addSubcommand("overload", new OverloadCommand(terminal))
            .addSubcommand("reuse", new ReuseCommand(terminal))
            .addSubcommand("rows", new RowsCommand(terminal))
            .addSubcommand("model", new ModelCommand(terminal))
            .addSubcommand("designs", DesignsCommand.of(terminal))
            .addSubcommand("cold", new ColdCommand(terminal))
            .addSubcommand("scarce", new ScarceCommand(terminal))
            .addSubcommand("chunks", new ChunksCommand(terminal))
            .addSubcommand("busy-hour", new BusyHourCommand(terminal));
    return Execution.run(root, terminal, arguments);
  }
}

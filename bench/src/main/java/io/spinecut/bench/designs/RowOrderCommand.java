package io.spinecut.bench.designs;

import io.spinecut.bench.designs.RowOrderTrial.Work;
import io.spinecut.bench.engine.Documents;
import io.spinecut.bench.engine.SeedOption;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.LocalDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench designs row-order}. */
@Command(
    description =
        "Compare scans on rows in preorder with scans on a level order that needs no stack.",
    footer = "  spinecut bench designs row-order --shapes balanced,chain --schemas threads")
final class RowOrderCommand extends BaseCommand {
  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 64.")
  private int megabytes = 64;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description = "Default: the first six.")
  private List<Shape> shapes = List.of(Shape.values()).subList(0, 6);

  @Option(names = "--schemas", split = ",", paramLabel = "SCHEMA", description = "Default: none.")
  private List<DumpSchema> schemas = List.of();

  @Mixin private SeedOption seed = new SeedOption();

  RowOrderCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(
        "Nanoseconds a row on one thread, as preorder/level order, on tiles in the cache. Every row"
            + " is checked. Seed "
            + seed.value()
            + ".");
    terminal.println(
        "Then slots a row, and the time to find the order, move a column into it, and number it in preorder.");
    StringBuilder heading = new StringBuilder("%-12s".formatted("document"));
    for (Work work : Work.values()) {
      heading.append("%12s".formatted(work.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
    }
    terminal.println(heading + "  slots  order   move number");
    long bytes = megabytes * 1_000_000L;
    List<String> names = new ArrayList<>();
    List<LocalDocument> documents = new ArrayList<>();
    try {
      for (Shape shape : shapes) {
        names.add(shape.toString());
        documents.add(
            Documents.onDisk(
                SyntheticDocument.ofSize(shape, Notation.XML, bytes, 0, seed.value())));
      }
      for (DumpSchema schema : schemas) {
        names.add(schema.toString());
        documents.add(Documents.onDisk(Dump.ofSize(schema, bytes, seed.value())));
      }
      // The first round has the code compiled for all documents, as it is on a worker.
      documents.forEach(this::measure);
      for (int i = 0; i < documents.size(); i++) {
        terminal.println(line(names.get(i), measure(documents.get(i))));
      }
    } finally {
      documents.forEach(LocalDocument::close);
    }
  }

  private RowOrderTrial measure(LocalDocument document) {
    RowOrderTrial trial = new RowOrderTrial(seed.value());
    TileLayout tiles = new TileLayout(document.manifest(), document.chunks());
    for (int tile = 0; tile < tiles.chunkCount(); tile++) {
      trial.add(tiles.open(tile));
    }
    return trial;
  }

  private static String line(String name, RowOrderTrial trial) {
    StringBuilder line = new StringBuilder("%-12s".formatted(name));
    double rows = (double) trial.rows;
    boolean isBushy = trial.numberedRows > rows / 2;
    for (Work work : Work.values()) {
      double timed = work == Work.SIBLING ? (double) trial.numberedRows : rows;
      line.append(
          work == Work.SIBLING && !isBushy
              ? " ".repeat(12)
              : String.format(
                  Locale.ROOT,
                  "  %5.2f/%4.2f",
                  trial.preorder[work.ordinal()] / timed,
                  trial.levels[work.ordinal()] / timed));
    }
    line.append(
        String.format(
            Locale.ROOT,
            " %6.2f %6.1f %6.1f",
            trial.slots / rows,
            trial.ordering / rows,
            trial.reordering / rows));
    if (isBushy) {
      line.append(
          String.format(Locale.ROOT, " %6.1f", (double) trial.numbering / trial.numberedRows));
    }
    return line.toString();
  }
}

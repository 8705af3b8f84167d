package io.spinecut.bench.tree;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.ValueColumn;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spinecut bench chunks}. */
@Command(
    description =
        "Measure the chunk format on one core: ingest, size, tiles and each read of a tile.",
    footer = {
      "  spinecut bench chunks --shapes balanced,chain",
      "  spinecut bench chunks --codecs"
    })
public final class ChunksCommand extends BaseCommand {

  private final long[] mask = new long[Tile.MAX_ROWS / 32 + 8];
  private final long[] numbers = new long[Tile.MAX_ROWS + 128];

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each document. Default: 256.")
  private int megabytes = 256;

  @Option(names = "--shapes", split = ",", paramLabel = "SHAPE", description = "Default: all.")
  private List<Shape> shapes = List.of(Shape.values());

  @Option(names = "--json", description = "JSON in place of XML.")
  private boolean json;

  @Option(names = "--tile-rows", paramLabel = "N", description = "The rows that a tile aims at.")
  private int tileRows = TileLimits.DEFAULT.rows();

  @Option(names = "--codecs", description = "Compare bit planes and LZ4 with the codecs that lost.")
  private boolean codecs;

  public ChunksCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (codecs) {
      terminal.println(String.join("\n", CodecComparison.run(megabytes << 18)));
      terminal.println(String.join("\n", TextCodecComparison.run()));
      return;
    }
    terminal.println(
        "Reads are in billions of rows a second, each with opening the tile and its checksums.");
    terminal.println(
        "shape        MB/s  ns/row  stored%  bits/row  tiles  rows/tile  open-ns  parens  select  between    sum  unscaled");
    for (Shape shape : shapes) {
      measure(shape);
    }
  }

  private void measure(Shape shape) throws IOException {
    byte[] source =
        SyntheticDocument.ofSize(
                shape, json ? Notation.JSON : Notation.XML, (long) megabytes << 20, 0, 1)
            .toBytes();
    IngestOptions options =
        IngestOptions.of(json ? Format.JSON : Format.XML).withThreads(1).withTileRows(tileRows);
    double ingestNanos =
        (double) Stopwatch.nanos(() -> LocalIngest.inMemory(source, options).manifest().nodes());
    String field = shape.isRealistic() ? "score" : "w";
    LabelTest valued = LabelTest.named(NodeKind.ELEMENT, field);
    LabelTest selected = LabelTest.named(NodeKind.ELEMENT, shape.isRealistic() ? field : "b");
    boolean inAttribute = !json && !shape.isRealistic();
    List<ToLongFunction<Tile>> reads = new ArrayList<>();
    reads.add(tile -> {
      tile.parentheses(mask);
      return mask[0];
    });
    reads.add(tile -> {
      tile.select(selected, mask);
      return mask[0];
    });
    for (ToLongFunction<ValueColumn> read : columnReads()) {
      reads.add(tile -> {
        ValueColumn column = inAttribute ? tile.attribute(field) : tile.value(valued);
        return column == null || column.limbs().isEmpty() ? 0 : read.applyAsLong(column);
      });
    }
    try (LocalDocument document = LocalIngest.onDisk(new ByteArrayInputStream(source), options)) {
      long tiles = sum(document.chunks(), _ -> 1);
      double rows = (double) sum(document.chunks(), Tile::rows);
      double stored = (double) document.manifest().storedBytes();
      StringBuilder line =
          new StringBuilder(
              String.format(
                  Locale.ROOT,
                  "%-11s %5.0f %7.1f %8.1f %9.1f %6d %10.0f %8d",
                  shape,
                  1e3 * source.length / ingestNanos,
                  ingestNanos / rows,
                  100 * stored / source.length,
                  8 * stored / rows,
                  tiles,
                  rows / (double) tiles,
                  Stopwatch.nanos(() -> sum(document.chunks(), Tile::rows)) / tiles));
      for (ToLongFunction<Tile> read : reads) {
        line.append(
            String.format(
                Locale.ROOT,
                " %7.1f",
                rows / (double) Stopwatch.nanos(() -> sum(document.chunks(), read))));
      }
      terminal.println(line.toString());
    }
  }

  private List<ToLongFunction<ValueColumn>> columnReads() {
    return List.of(
        column -> {
          column.limbs().getFirst().between(501, Long.MAX_VALUE, mask);
          return mask[0];
        },
        column -> {
          column.present(mask);
          return column.limbs().getFirst().sum(mask);
        },
        column -> {
          column.limbs().getFirst().unscaled(numbers);
          return numbers[0];
        });
  }

  static long sum(List<Chunk> chunks, ToLongFunction<Tile> read) {
    long sum = 0;
    for (Chunk chunk : chunks) {
      for (int slot = 0; slot < chunk.pieceCount(); slot++) {
        Piece piece = chunk.piece(slot);
        for (int part = 0; part < piece.skeleton().size(); part++) {
          sum += part == piece.skeleton().hole() ? 0 : read.applyAsLong(piece.tile(part));
        }
      }
    }
    return sum;
  }
}

package io.spinecut.cli.command;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    description = "Write a synthetic document to standard output.",
    footer = {
      "  spinecut generate --shape caterpillar --size 1GB > deep.xml",
      "  spinecut generate --schema wiki --size 100MB --seed 7 > wiki.xml"
    })
final class GenerateCommand extends BaseCommand {
  @ArgGroup(multiplicity = "1")
  Kind kind;

  @ArgGroup(multiplicity = "1")
  Extent extent;

  static final class Kind {
    @Option(
        names = "--shape",
        paramLabel = "SHAPE",
        converter = ShapeName.class,
        description = "One of ${COMPLETION-CANDIDATES}.")
    Shape shape;

    @Option(
        names = "--schema",
        paramLabel = "SCHEMA",
        description = "That of a real dump, in its own format: ${COMPLETION-CANDIDATES}.")
    @Nullable DumpSchema schema;
  }

  static final class ShapeName implements ITypeConverter<Shape> {
    @Override
    public Shape convert(String name) {
      try {
        return Shape.named(name);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class Extent {
    @Option(
        names = "--size",
        paramLabel = "SIZE",
        converter = ByteSize.class,
        description = "About this many bytes, such as 20GB.")
    long bytes;

    @Option(names = "--items", paramLabel = "N", description = "Exactly N elements, or records.")
    @Nullable Long items;
  }

  @Option(names = "--depth", paramLabel = "N", description = "At most N levels.")
  long depth = SyntheticDocument.NATURAL_DEPTH;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Option(
      names = "--format",
      paramLabel = "xml|json|jsonl",
      description = "Default for a shape: xml.")
  @Nullable Notation notation;

  @Option(
      names = "--offset",
      paramLabel = "BYTES",
      converter = ByteSize.class,
      description = "Start at this byte of the document.")
  long offset;

  @Option(
      names = "--padded",
      description = "Add 1%% of spaces to a deep plain shape, so that --offset takes no time.")
  boolean padded;

  GenerateCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    GeneratedDocument document = document();
    if (padded && !(document instanceof SyntheticDocument plain && plain.spines() > 0)) {
      throw new UsageException("--padded is for chain, caterpillar, left-comb and right-comb");
    }
    try (InputStream text =
        padded ? document.seekable().open(offset, threads) : document.open(offset, threads)) {
      text.transferTo(terminal.out());
    }
  }

  private GeneratedDocument document() {
    try {
      return kind.schema != null
          ? dump(kind.schema)
          : shape(Objects.requireNonNullElse(notation, Notation.XML));
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
  }

  private SyntheticDocument shape(Notation format) {
    return extent.items != null
        ? new SyntheticDocument(kind.shape, format, extent.items, depth, seed)
        : SyntheticDocument.ofSize(kind.shape, format, extent.bytes, depth, seed);
  }

  private Dump dump(DumpSchema schema) {
    if (depth != SyntheticDocument.NATURAL_DEPTH
        || (notation != null && notation != schema.notation())) {
      throw new UsageException(
          schema + " comes only as " + schema.notation() + ", and takes no --depth");
    }
    return extent.items != null
        ? new Dump(schema, extent.items, seed)
        : Dump.ofSize(schema, extent.bytes, seed);
  }
}

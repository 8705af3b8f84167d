package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import io.spinecut.client.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a FILE argument. */
final class SourceOptions {
  static final String HELP = "XML, JSON or JSON Lines, compressed or not; - is standard input.";

  /** The values of {@code --format}. */
  enum Format {
    XML,
    JSON,
    JSONL
  }

  @Option(
      names = "--format",
      paramLabel = "xml|json|jsonl",
      description = "Default: by the file's extension, else xml.")
  @Nullable Format format;

  @Option(names = "--dtd", paramLabel = "FILE", description = "An external DTD, for its entities.")
  @Nullable Path dtd;

  static Source open(Path file, Terminal terminal) throws IOException {
    return file.toString().equals("-") ? Source.of(terminal.in()) : Source.of(file);
  }

  String format(Path file) {
    if (format != null) {
      return format.name().toLowerCase(Locale.ROOT);
    }
    String name = file.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.(gz|bz2|xz|zstd?)$", "");
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "json", "geojson" -> "json";
      case "jsonl", "ndjson" -> "jsonl";
      default -> "xml";
    };
  }

  byte @Nullable [] dtd() throws IOException {
    return dtd == null ? null : Files.readAllBytes(dtd);
  }
}

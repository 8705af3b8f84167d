package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import io.spinecut.client.Source;
import io.spinecut.formats.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a FILE argument. */
final class SourceOptions {
  static final String HELP = "XML, JSON or JSON Lines, compressed or not; - is standard input.";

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

  Format format(Path file) {
    return format != null ? format : Format.ofFileName(file.toString());
  }

  byte @Nullable [] dtd() throws IOException {
    return dtd == null ? null : Files.readAllBytes(dtd);
  }
}

package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Source;
import io.spinecut.formats.Format;
import io.spinecut.formats.source.Limits;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to read a FILE argument. */
final class SourceOptions {
  static final String HELP = "XML, JSON or JSON Lines, compressed or not; - is standard input.";
  private static final Pattern ARCHIVE =
      Pattern.compile("(?i)\\.(zip|7z|tgz|tar(\\.(gz|bz2|xz|zst))?)$");

  @Option(
      names = "--format",
      paramLabel = "xml|json|jsonl",
      description = "Default: by the file's extension, else xml.")
  @Nullable Format format;

  @Option(names = "--dtd", paramLabel = "FILE", description = "An external DTD, for its entities.")
  @Nullable Path dtd;

  static Source open(Path file, Terminal terminal) throws IOException {
    if (ARCHIVE.matcher(file.toString()).find()) {
      throw SpinecutException.invalid(
          "ARCHIVE",
          file
              + " is an archive of files: unpack one into standard input, as in 'unzip -p' or 'tar -xOf', and give - as the file");
    }
    return file.toString().equals("-") ? Source.of(terminal.in()) : Source.of(file);
  }

  Format format(Path file) {
    return format != null ? format : Format.ofFileName(file.toString());
  }

  byte @Nullable [] dtd() throws IOException {
    if (dtd == null) {
      return null;
    }
    try (InputStream in = Files.newInputStream(dtd)) {
      byte[] bytes = in.readNBytes(Limits.MARKUP_BYTES + 1);
      if (bytes.length > Limits.MARKUP_BYTES) {
        throw SpinecutException.invalid(
            "TOO_LONG", "a DTD has at most " + (Limits.MARKUP_BYTES >> 20) + " MiB");
      }
      return bytes;
    }
  }
}

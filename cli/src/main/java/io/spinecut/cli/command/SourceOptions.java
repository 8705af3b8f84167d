package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Source;
import io.spinecut.client.TableFiles;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.Limits;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How to read a FILE argument. */
final class SourceOptions {
  static final String HELP =
      "XML, JSON, JSON Lines, CSV or Parquet, compressed or not; - is standard input."
          + " Several make one document.";
  private static final int SNIFFED_BYTES = 1 << 20;
  private static final Pattern OBJECT_LINE = Pattern.compile("\\{[^\\n]*}\\s*\\n\\{");
  private static final Pattern ARCHIVE =
      Pattern.compile("(?i)\\.(zip|7z|tgz|tar(\\.(gz|bz2|xz|zst))?)$");

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "xml, json, jsonl, csv or parquet. Default: by the file's extension, else xml.")
  @Nullable InputFormat format;

  @Option(names = "--dtd", paramLabel = "FILE", description = "An external DTD, for its entities.")
  @Nullable Path dtd;

  @Option(
      names = "--skip-bad-lines",
      description = "Leave out malformed lines of JSON Lines or CSV, and report them.")
  boolean skipBadLines;

  @Option(
      names = "--drop-root-attributes",
      description = "XML: a root that is left out, as a later file's is, may lose its attributes.")
  boolean dropRootAttributes;

  @Mixin TableFlags table = new TableFlags();

  static final Path STANDARD_INPUT = Path.of("-");

  static List<ConvertedSource.Named> open(List<Path> files, Terminal terminal) throws IOException {
    if (Collections.frequency(files, STANDARD_INPUT) > 1) {
      throw new UsageException("only one FILE can be standard input");
    }
    TableFiles.requireNoLog(files);
    List<ConvertedSource.Named> sources = new ArrayList<>();
    for (Path file : files) {
      String name = file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
      Source source = open(file, terminal);
      sources.add(
          new ConvertedSource.Named(
              files.size() == 1 ? "" : name, source, source.repeatable() ? file : null));
    }
    return sources;
  }

  private static Source open(Path file, Terminal terminal) throws IOException {
    if (ARCHIVE.matcher(file.toString()).find()) {
      throw SpinecutException.invalid(
          "ARCHIVE",
          file
              + " is an archive of files: unpack one into standard input, as in 'unzip -p', 'tar -xOf' or '7z x -so', and give - as the file");
    }
    return file.equals(STANDARD_INPUT) ? Source.of(terminal.in()) : Source.of(file);
  }

  Reading reading(List<Path> files) {
    List<String> names =
        files.stream().filter(file -> !file.equals(STANDARD_INPUT)).map(Path::toString).toList();
    return new Reading(
        format != null ? format : formatOf(names),
        skipBadLines,
        table.options(),
        dropRootAttributes);
  }

  /** Dumps are often named like RC_2023-01.zst, so the first lines decide if the name doesn't. */
  private static InputFormat formatOf(List<String> names) {
    InputFormat named = InputFormat.ofFileNames(names);
    if (named != InputFormat.XML
        || names.isEmpty()
        || Format.extension(names.getFirst()).equals("xml")
        || !Files.isRegularFile(Path.of(names.getFirst()))) {
      return named;
    }
    try (InputStream in = Compression.unpack(Files.newInputStream(Path.of(names.getFirst())))) {
      return OBJECT_LINE
              .matcher(new String(in.readNBytes(SNIFFED_BYTES), StandardCharsets.ISO_8859_1))
              .lookingAt()
          ? InputFormat.JSONL
          : named;
    } catch (IOException | SpinecutException _) {
      // Reading it for good will say why.
      return named;
    }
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

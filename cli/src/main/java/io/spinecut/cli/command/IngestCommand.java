package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Ids;
import io.spinecut.client.Parts;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Store a file as a new version of a document, on three machines.",
    footer = {
      "  spinecut ingest forum forum.xml",
      "  spinecut ingest dblp dblp.xml.gz --dtd dblp.dtd --id dblp-january",
      "  spinecut generate --shape chain --size 1GB | spinecut ingest chain -"
    })
final class IngestCommand extends ClientCommand {
  private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(index = "1", paramLabel = "FILE", description = SourceOptions.HELP)
  Path file;

  @Mixin SourceOptions input;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The same ID resumes an upload, and never makes a second version.")
  @Nullable String id;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description = "Store it only if N is still the latest version.")
  @Nullable Long ifVersion;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      description =
          "Be the Kth of N uploaders that run at once, each with the file and the same --id.")
  String part = "1/1";

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Send N ranges of the file at once, through the coordinators in turn."
              + " Default: 1 to 4, by size.")
  @Nullable Integer connections;

  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  IngestCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (!file.toString().equals("-") && Files.notExists(file) && new File(document).isFile()) {
      throw new UsageException("the name comes first: spinecut ingest " + file + " " + document);
    }
    Source source = SourceOptions.open(file, terminal);
    // A pipe may have been read from by the time that its ID is refused.
    boolean mayBeginAgain = id == null && source.repeatable();
    AtomicReference<String> uploadId = new AtomicReference<>();
    boolean unpacks = !source.repeatable() || UnpackedSource.isNeeded(source);
    long whole = source.size().orElse(0);
    Parts parts = parts(unpacks ? 0 : whole);
    long size =
        whole == 0
            ? Meter.UNKNOWN
            : parts.start(parts.connections(), whole) - parts.start(0, whole);
    DocumentVersion saved;
    try (Meter meter = Meter.ofBytes(terminal)) {
      LongConsumer progress = sent -> meter.update(sent, size, "");
      if (unpacks) {
        source = new UnpackedSource(source, progress);
        progress = _ -> {};
      }
      String format = input.format(file).toString();
      SpinecutClient client = client();
      byte[] dtd = input.dtd();
      Source sent = source;
      LongConsumer shown = progress;
      Function<String, DocumentVersion> send =
          key -> {
            uploadId.set(key);
            return client.ingest(
                new Upload(key, document, format, sent, dtd, ifVersion, parts), shown);
          };
      saved = mayBeginAgain ? Ids.underNew(send) : send.apply(id != null ? id : Ids.next());
    } catch (ApiException e) {
      if (e.retryable() && id == null) {
        terminal.err().println("spinecut: to resume, run this again with --id " + uploadId.get());
      }
      throw e;
    }
    terminal.println(json ? saved.json().toString() : summary(saved));
  }

  private Parts parts(long bytes) {
    Matcher numbers = PART.matcher(part);
    if (!numbers.matches()) {
      throw new UsageException("--part is written K/N, such as 2/4");
    }
    int uploaders = Integer.parseInt(numbers.group(2));
    if (uploaders > 1 && id == null) {
      throw new UsageException("--part needs the same --id on every uploader");
    }
    try {
      int count =
          connections != null ? connections : Parts.connectionsFor(bytes / Math.max(1, uploaders));
      return new Parts(Integer.parseInt(numbers.group(1)) - 1, uploaders, count);
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
  }

  private static String summary(DocumentVersion saved) {
    return "%s version %d: %d nodes, depth %d, %s"
        .formatted(
            saved.document(),
            saved.version(),
            saved.nodes(),
            saved.depth(),
            Counts.of(saved.chunks(), "chunk"));
  }
}

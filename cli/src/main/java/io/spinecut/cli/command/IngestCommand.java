package io.spinecut.cli.command;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Printable;
import io.spinecut.cli.output.SkippedReport;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.CsvOptions;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Ids;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Parts;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.TableFiles;
import io.spinecut.client.Upload;
import io.spinecut.cluster.api.SkippedJson;
import io.spinecut.formats.input.Reading;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Store files as a new version of a document, on three machines.",
    footer = {
      "  spinecut ingest forum forum.xml",
      "  spinecut ingest dblp dblp.xml.gz --dtd dblp.dtd --id dblp-january",
      "  spinecut ingest sales sales.csv --skip 2 --decimal , --type zip=string",
      "  spinecut ingest events day-*.jsonl.gz --skip-bad-lines",
      "  spinecut ingest events 's3://dumps/2026/*.jsonl.gz'",
      "  spinecut ingest forum replies.xml --append --under '//post[@id = 7]'",
      "  spinecut generate --shape chain --size 1GB | spinecut ingest chain -"
    })
final class IngestCommand extends ClientCommand {
  private static final Pattern URL = Pattern.compile("^[A-Za-z][A-Za-z0-9]+://");
  private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          SourceOptions.HELP + " The workers fetch s3://BUCKET/GLOB and https:// themselves.")
  List<String> given = List.of();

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
      names = "--append",
      description =
          "Add what is in the files' root to the end of the latest version's root, or store a first version.")
  boolean append;

  @Option(
      names = "--under",
      paramLabel = "QUERY",
      description = "With --append: add it to the one element or array that this selects.")
  @Nullable String under;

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
    if (under != null && (!append || under.isEmpty())) {
      throw new UsageException(append ? "--under needs a query" : "--under needs --append");
    }
    DocumentVersion saved;
    try (Meter meter = Meter.ofBytes(terminal)) {
      saved = isFetched() ? fetch(meter) : sendFiles(meter);
    }
    SkippedReport.of(saved.skippedLines()).forEach(terminal.err()::println);
    if (!saved.columns().isEmpty()) {
      terminal.err().println(Printable.of(types(saved.columns())));
    }
    terminal.println(json ? saved.json().toString() : summary(saved));
  }

  private static String types(Map<String, String> columns) {
    return columns.entrySet().stream()
        .map(it -> it.getKey() + "=" + it.getValue())
        .collect(Collectors.joining(", ", "column types: ", ""));
  }

  private boolean isFetched() {
    return given.stream().anyMatch(URL.asPredicate());
  }

  private DocumentVersion fetch(Meter meter) throws IOException {
    if (!given.stream().allMatch(URL.asPredicate())) {
      throw new UsageException("give either files or URLs, and add the others with --append");
    }
    if (!parts(0).equals(Parts.WHOLE)) {
      throw new UsageException("the workers share out URLs, so leave out --part and --connections");
    }
    Source source = Source.at(given.toArray(String[]::new));
    return send(
        source,
        Objects.toString(input.format, ""),
        input.dtd(),
        Parts.WHOLE,
        fetched -> meter.update(fetched, source.size().orElse(Meter.UNKNOWN), ""));
  }

  private DocumentVersion sendFiles(Meter meter) throws IOException {
    List<Path> files = TableFiles.withoutMarkers(given.stream().map(Path::of).toList());
    Path file = files.getLast();
    if (!file.equals(SourceOptions.STANDARD_INPUT)
        && Files.notExists(file)
        && new File(document).isFile()) {
      throw new UsageException("the name comes first: spinecut ingest " + file + " " + document);
    }
    List<ConvertedSource.Named> sources = SourceOptions.open(files, terminal);
    Reading reading = input.reading(files);
    return files.size() == 1 && !reading.converts()
        ? sendFile(sources.getFirst().source(), reading, meter)
        : sendConverted(sources, reading, meter);
  }

  private DocumentVersion sendFile(Source file, Reading reading, Meter meter) throws IOException {
    boolean unpacks = !file.repeatable() || UnpackedSource.isNeeded(file);
    long whole = file.size().orElse(0);
    Parts parts = parts(unpacks ? 0 : whole);
    long size =
        whole == 0
            ? Meter.UNKNOWN
            : parts.start(parts.connections(), whole) - parts.start(0, whole);
    LongConsumer progress = sent -> meter.update(sent, size, "");
    String format = reading.stored().toString();
    return unpacks
        ? send(new UnpackedSource(file, progress), format, input.dtd(), parts, _ -> {})
        : send(file, format, input.dtd(), parts, progress);
  }

  private DocumentVersion sendConverted(
      List<ConvertedSource.Named> sources, Reading reading, Meter meter) throws IOException {
    long size =
        sources.stream().allMatch(each -> each.source().size().isPresent())
            ? sources.stream().mapToLong(each -> each.source().size().getAsLong()).sum()
            : Meter.UNKNOWN;
    byte[] dtd = input.dtd();
    Parts parts = parts(0);
    var converted =
        new ConvertedSource(
            sources, withStoredTypes(reading), dtd, read -> meter.update(read, size, ""));
    try {
      DocumentVersion saved = send(converted, reading.stored().toString(), dtd, parts, _ -> {});
      return withColumns(saved, converted.columnTypes());
    } catch (ApiException e) {
      throw e.status() == HTTP_BAD_REQUEST
          ? converted.explain(SpinecutException.invalid(e.code(), String.valueOf(e.getMessage())))
          : e;
    }
  }

  private Reading withStoredTypes(Reading reading) throws IOException {
    if (!append || !reading.format().isTable()) {
      return reading;
    }
    Map<String, ColumnType> stored = new LinkedHashMap<>();
    client()
        .columnsToAppend(
            document,
            reading.format().toString(),
            under == null ? "" : QueryText.decoded(under),
            id)
        .forEach((name, type) -> stored.put(name, ColumnType.parse(type)));
    return reading.withStoredTypes(stored);
  }

  /** The reply that the cluster would have given, had it converted the files. */
  private static DocumentVersion withColumns(DocumentVersion saved, Map<String, ColumnType> types) {
    Map<String, Object> reply = new LinkedHashMap<>(saved.json().members());
    if (!types.isEmpty()) {
      reply.put("columns", SkippedJson.names(types));
    }
    return new DocumentVersion(new JsonObject(reply));
  }

  private DocumentVersion send(
      Source source, String format, byte @Nullable [] dtd, Parts parts, LongConsumer progress)
      throws IOException {
    SpinecutClient client = client();
    AtomicReference<String> uploadId = new AtomicReference<>();
    Function<String, DocumentVersion> send =
        key -> {
          uploadId.set(key);
          var whole =
              new Upload(
                  key,
                  document,
                  format,
                  source,
                  dtd,
                  ifVersion,
                  parts,
                  input.skipBadLines && isFetched(),
                  null,
                  isFetched() ? input.table.forCluster() : CsvOptions.NONE,
                  input.dropRootAttributes);
          return client.ingest(
              under != null
                  ? whole.appendingUnder(QueryText.decoded(under))
                  : append ? whole.appending() : whole,
              progress);
        };
    Runnable advise =
        () -> {
          if (id == null && uploadId.get() instanceof String made) {
            terminal.err().println("spinecut: to resume, run this again with --id " + made);
          }
        };
    try (var _ = new OnSignal(advise)) {
      // A pipe may have been read from by the time that its ID is refused.
      return id == null && source.repeatable()
          ? Ids.underNew(send)
          : send.apply(id != null ? id : Ids.next());
    } catch (ApiException e) {
      // The workers' keys may have expired midway.
      boolean cutShort = e.code().equals("SOURCE_REFUSED") && source.size().isPresent();
      if (e.retryable() || cutShort) {
        advise.run();
      }
      throw e;
    }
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

  static String summary(DocumentVersion saved) {
    return "%s version %d: %d nodes, depth %d, %s"
        .formatted(
            saved.document(),
            saved.version(),
            saved.nodes(),
            saved.depth(),
            Counts.of(saved.chunks(), "chunk"));
  }
}

package io.spinecut.cli.command;

import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.SkippedReport;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.TableFiles;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.formats.input.Reading;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.engine.Analysis;
import io.spinecut.query.engine.Trace;
import io.spinecut.query.model.Page;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Print the answer to a query on a local file: the same engine, with no cluster.",
    footer = {
      "  spinecut eval forum.xml 'max(//post/count(ancestor::post))'",
      "  spinecut generate --shape chain --size 1GB | spinecut eval - 'count(//a//b)'"
    })
final class EvalCommand extends BaseCommand {
  /** With an arity of two, no option could stand between the file and the query. */
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE... QUERY",
      hideParamSyntax = true,
      description = {SourceOptions.HELP, QueryText.HELP})
  List<String> arguments = List.of();

  @Mixin ParameterOptions parameters = new ParameterOptions();

  @Mixin SourceOptions input;

  @Option(
      names = "--chunk-size",
      paramLabel = "BYTES",
      converter = ByteSize.class,
      description = "Where the file is cut, which never changes an answer. Default: 8MiB.")
  long chunkBytes = IngestOptions.DEFAULT_CHUNK_BYTES;

  @Option(names = "--explain", description = "Show the plan for this file instead of the answer.")
  boolean explain;

  @Option(names = "--analyze", description = "Run it, and show what each step took instead.")
  boolean analyze;

  @Option(
      names = "--doc",
      paramLabel = "NAME=FILE",
      description = "A file for doc() and collection(), whose extension gives its format.")
  Map<String, Path> others = new LinkedHashMap<>();

  @Mixin RowOptions rows;

  EvalCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (arguments.size() < 2) {
      throw new UsageException("give a FILE and a QUERY");
    }
    if (chunkBytes < 1) {
      throw new UsageException("--chunk-size is at least 1");
    }
    String text = arguments.getLast();
    List<Path> files = arguments.stream().limit(arguments.size() - 1).map(Path::of).toList();
    if (text.equals("-") && files.contains(SourceOptions.STANDARD_INPUT)) {
      throw new UsageException("only one of FILE and QUERY can be standard input");
    }
    var _ = rows.firstPageRows();
    Query query =
        Query.parse(
            QueryText.resolve(text, terminal),
            io.spinecut.query.syntax.Parameters.of(parameters.values()));
    String own = String.valueOf(files.getFirst().getFileName()).replaceFirst("\\..*", "");
    if (others.containsKey(own)) {
      throw new UsageException("--doc needs another name, since FILE is named " + own);
    }
    var documents = new TreeMap<String, LocalDocument>();
    try {
      documents.put(own, ingest(input, files));
      for (var other : others.entrySet()) {
        documents.put(other.getKey(), ingest(new SourceOptions(), List.of(other.getValue())));
      }
      answer(
          query,
          query.namesDocuments()
              ? LocalSet.of(documents, own)
              : LocalSet.of(Objects.requireNonNull(documents.get(own))));
    } finally {
      documents.values().forEach(LocalDocument::close);
    }
  }

  private void answer(Query query, LocalSet read) throws IOException {
    if (explain && !analyze) {
      terminal.println(query.outline(read.layout()).stripTrailing());
      return;
    }
    var executor = new LocalExecutor(read.chunks());
    if (analyze) {
      Trace trace = new Trace(() -> Analysis.Cost.NONE);
      var _ = trace.during(() -> query.run(read.layout(), Page.FIRST, executor));
      terminal.println(trace.analysis().text().stripTrailing());
      return;
    }
    new LocalAnswer(terminal, rows, page -> query.run(read.layout(), page, executor))
        .print(query.givesScalar());
  }

  private LocalDocument ingest(SourceOptions input, List<Path> given) throws IOException {
    List<Path> files = TableFiles.withoutMarkers(given);
    Reading reading = input.reading(files);
    IngestOptions options =
        IngestOptions.of(reading.stored())
            .withDtd(input.dtd())
            .withChunkBytes(chunkBytes)
            .withTiles(TileLimits.DEFAULT.withoutAlphabets());
    List<ConvertedSource.Named> sources = SourceOptions.open(files, terminal);
    Path folder = TemporaryCluster.defaultParent();
    if (files.size() == 1 && !reading.converts()) {
      return LocalIngest.onDisk(sources.getFirst().source().open(0), options, folder);
    }
    var converted = new ConvertedSource(sources, reading, options.dtd(), _ -> {});
    try {
      LocalDocument document = LocalIngest.onDisk(converted.open(0), options, folder);
      SkippedReport.of(converted.skippedLines()).forEach(terminal.err()::println);
      return document;
    } catch (SpinecutException e) {
      throw converted.explain(e);
    }
  }
}

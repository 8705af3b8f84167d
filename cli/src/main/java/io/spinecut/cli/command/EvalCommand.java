package io.spinecut.cli.command;

import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.tree.TileLimits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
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
  @Parameters(index = "0", paramLabel = "FILE", description = SourceOptions.HELP)
  Path file;

  @Parameters(index = "1", paramLabel = "QUERY", description = QueryText.HELP)
  String text;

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

  @Mixin RowOptions rows;

  EvalCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (chunkBytes < 1) {
      throw new UsageException("--chunk-size is at least 1");
    }
    if (text.equals("-") && file.toString().equals("-")) {
      throw new UsageException("only one of FILE and QUERY can be standard input");
    }
    var _ = rows.firstPageRows();
    Query query =
        Query.parse(
            QueryText.resolve(text, terminal),
            io.spinecut.query.syntax.Parameters.of(parameters.values()));
    IngestOptions options =
        IngestOptions.of(input.format(file))
            .withDtd(input.dtd())
            .withChunkBytes(chunkBytes)
            .withTiles(TileLimits.DEFAULT.withoutAlphabets());
    try (InputStream source = SourceOptions.open(file, terminal).open(0);
        LocalDocument document =
            LocalIngest.onDisk(source, options, TemporaryCluster.defaultParent())) {
      if (explain) {
        terminal.println(query.explain(document.manifest()).stripTrailing());
        return;
      }
      var executor = new LocalExecutor(document.chunks());
      new LocalAnswer(terminal, rows, page -> query.run(document.manifest(), page, executor))
          .print(query.givesScalar());
    }
  }
}

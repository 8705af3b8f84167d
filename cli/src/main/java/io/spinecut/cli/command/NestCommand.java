package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.NestRequest;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Store the tree that flat rows describe by their ids and their parents' ids.",
    footer = {
      "  spinecut nest comments threads --rows /json/_ --id id --parent parent_id",
      "  spinecut nest posts threads --rows /posts/row --id @Id --parent @ParentId"
    })
final class NestCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The document with the rows.")
  String document;

  @Parameters(index = "1", paramLabel = "NEW", description = "The document that gets the tree.")
  String into;

  @Option(
      names = "--rows",
      paramLabel = "PATH",
      required = true,
      description = "Selects the rows: JSON objects or XML elements.")
  String rows;

  @Option(
      names = "--id",
      paramLabel = "EXPR",
      required = true,
      description = "A row's id. The expression starts at the row.")
  String rowId;

  @Option(
      names = "--parent",
      paramLabel = "EXPR",
      required = true,
      description = "Its parent's id. Without a parent, a row goes under the root.")
  String parentId;

  @Option(
      names = "--children",
      paramLabel = "KEY",
      description = "JSON only: the member that gets a row's children. Default: children.")
  @Nullable String children;

  @Option(names = "--version", paramLabel = "N", description = "Of NAME. Default: the latest.")
  @Nullable Long version;

  @Option(names = "--if-version", paramLabel = "N", description = Deriving.IF_VERSION_HELP)
  @Nullable Long ifVersion;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "The same ID never makes a second version.")
  @Nullable String id;

  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  NestCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    Stream.of(rows, rowId, parentId, children).filter(Objects::nonNull).forEach(QueryText::decoded);
    new Deriving(terminal, settings(), json)
        .run(
            id,
            (client, key, progress) ->
                client.nest(
                    new NestRequest(
                        key, document, into, rows, rowId, parentId, children, version, ifVersion),
                    progress));
  }
}

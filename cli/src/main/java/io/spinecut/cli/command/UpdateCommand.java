package io.spinecut.cli.command;

import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.UpdateRequest;
import io.spinecut.client.UpdateResult;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Delete nodes or replace their values, as a new version.",
    footer = {
      "  spinecut update forum \"delete nodes //post[@author = 'ada']\"",
      "  spinecut update users 'replace value of node /json/_[id = 7]/email with ()'"
    })
final class UpdateCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(
      index = "1",
      paramLabel = "QUERY",
      description = "An XQuery update, or - to read it from standard input.")
  String query;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The same ID never makes a second version.")
  @Nullable String id;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description = "Change it only if N is still the latest version.")
  @Nullable Long ifVersion;

  @Option(names = "--dry-run", description = "Check and count the changes, and store nothing.")
  boolean dryRun;

  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  UpdateCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    String text = QueryText.resolve(query, terminal);
    Map<String, Object> values = parameters.values();
    new Deriving(terminal, settings(), json)
        .run(
            id,
            (client, key, progress) ->
                client
                    .update(
                        new UpdateRequest(key, document, text, values, ifVersion, dryRun), progress)
                    .json(),
            reply -> summary(new UpdateResult(reply)));
  }

  private static String summary(UpdateResult result) {
    String deleted = Counts.of(result.deleted(), "node");
    String replaced = Counts.of(result.replaced(), "value");
    return result
        .saved()
        .map(it ->
            "%s; deleted %s and replaced %s"
                .formatted(IngestCommand.summary(it), deleted, replaced))
        .orElse(
            "would delete %s and replace %s in version %s"
                .formatted(deleted, replaced, result.sourceVersion()));
  }
}

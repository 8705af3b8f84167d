package io.spinecut.cli.command;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "List the documents, or your recent queries.",
    footer = {"  spinecut ls", "  spinecut ls --queries", "  spinecut ls --queries --all"})
final class ListCommand extends ClientCommand {
  @Option(names = "--queries", description = "List your recent queries, newest first.")
  boolean queries;

  @Option(names = "--all", description = "For admins: everyone's running and recent queries.")
  boolean all;

  @Option(names = "--user", paramLabel = "USER", description = "For admins: this user's queries.")
  @Nullable String user;

  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  ListCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (isOfOthers() && !queries) {
      throw new UsageException("--all and --user go with --queries");
    }
    Request request =
        isOfOthers()
            ? new Request("GET", "admin", "queries").parameter("user", user)
            : new Request("GET", queries ? "queries" : "documents");
    JsonObject reply = client().call(request);
    if (json) {
      terminal.println(reply.toString());
    } else {
      (queries ? queryTable(reply) : documentTable(reply)).print(terminal);
      if (!queries) {
        reply.objects("documents").stream()
            .filter(each -> each.flag("retentionSuspended"))
            .forEach(this::noteSuspension);
        reply.objects("documents").stream()
            .filter(each -> each.has("appends"))
            .forEach(this::noteSharing);
      }
    }
  }

  private void noteSuspension(JsonObject each) {
    terminal.hint(
        "a restore has suspended a retention; 'spinecut keep %s %d' confirms it"
            .formatted(each.text("document"), each.count("keepVersions")));
  }

  private void noteSharing(JsonObject each) {
    terminal.hint(
        "%d appends share version %d of %s"
            .formatted(each.count("appends"), each.count("version"), each.text("document")));
  }

  private boolean isOfOthers() {
    return all || user != null;
  }

  private TextTable queryTable(JsonObject reply) {
    List<JsonObject> listed = reply.objects("queries");
    return isOfOthers()
        ? TextTable.of(listed, "id", "user", "state", "document", "version", "submitted", "query")
        : TextTable.of(listed, "id", "state", "document", "version", "submitted", "query");
  }

  private static TextTable documentTable(JsonObject reply) {
    var table =
        new TextTable("document", "version", "format", "nodes", "depth", "source", "stored");
    for (JsonObject each : reply.objects("documents")) {
      table.row(
          each.text("document"),
          each.text("version"),
          each.text("format"),
          each.text("nodes"),
          each.text("depth"),
          ByteSize.format(each.count("sourceBytes")),
          ByteSize.format(each.count("storedBytes")));
    }
    return table;
  }
}

package io.spinecut.cli.command;

import io.spinecut.cli.ByteSize;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.ClusterStatus;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Say whether any data is at risk, and list the nodes.",
    footer = {"  spinecut status", "  spinecut status --json | jq .dataAtRisk"})
final class StatusCommand extends ClientCommand {
  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  StatusCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    ClusterStatus status = client().status();
    if (json) {
      terminal.println(status.json().toString());
      return;
    }
    JsonObject catalog = status.json().object("catalog");
    JsonObject chunks = status.json().object("chunks");
    terminal.println(status.summary());
    terminal.println(
        "catalog: %d of %d voters up, leader %s"
            .formatted(
                catalog.count("votersUp"),
                catalog.count("voters"),
                status.leader().orElse("none")));
    terminal.println(
        "%d versions in %d chunks: %d short of copies, %d out of reach%s\n"
            .formatted(
                status.json().count("versions"),
                chunks.count("total"),
                chunks.count("underReplicated"),
                chunks.count("unavailable"),
                status.acceptsIngest() ? "" : "; ingest is refused"));
    TextTable table = new TextTable("node", "role", "state", "machine", "address", "free");
    for (JsonObject node : status.json().objects("nodes")) {
      table.row(
          node.text("id"),
          node.text("role"),
          node.text("state"),
          node.text("machine"),
          node.text("address"),
          node.count("freeBytes") > 0 ? ByteSize.format(node.count("freeBytes")) : "");
    }
    table.print(terminal);
  }
}

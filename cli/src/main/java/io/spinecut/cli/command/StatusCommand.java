package io.spinecut.cli.command;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.ClusterStatus;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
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
    ClusterStatus status = withNames(client());
    if (json) {
      terminal.println(status.json().toString());
      return;
    }
    JsonObject catalog = status.json().object("catalog");
    JsonObject chunks = status.json().object("chunks");
    terminal.println(status.summary());
    terminal.println(
        "catalog: %d of %d voters up, leader %s%s"
            .formatted(
                catalog.count("votersUp"),
                catalog.count("voters"),
                status.leader().orElse("none"),
                catalog.has("upgraded") && !catalog.flag("upgraded")
                    ? "; it keeps an earlier format until every voter runs this release"
                    : ""));
    terminal.println(
        "%s in %s: %d short of copies, %d out of reach%s%s"
            .formatted(
                Counts.of(status.json().count("versions"), "version"),
                Counts.of(chunks.count("total"), "chunk"),
                chunks.count("underReplicated"),
                chunks.count("unavailable"),
                status.acceptsIngest() ? "" : "; ingest is refused",
                status.json().has("conversion")
                    ? conversion(status.json().object("conversion"))
                    : ""));
    if (status.json().has("unavailableVersions")) {
      for (JsonObject version : status.json().objects("unavailableVersions")) {
        terminal.println(
            "out of reach: %s version %d"
                .formatted(version.text("document"), version.count("version")));
      }
    }
    if (status.json().flag("moreUnavailableVersions")) {
      terminal.println("out of reach: more versions, which are not named here");
    }
    if (status.json().has("suspendedRetentions")
        && status.json().count("suspendedRetentions") > 0) {
      terminal.println(
          "suspended by a restore: the retention of %s; 'ls' names them, and 'keep' confirms or lifts each"
              .formatted(Counts.of(status.json().count("suspendedRetentions"), "document")));
    }
    for (JsonObject purge : status.json().objects("purges")) {
      String stage = purge.text("stage");
      terminal.println(
          "purge of '%s': %s"
              .formatted(
                  purge.text("document"),
                  stage.equals("stopped") ? "stopped; run it again" : stage));
    }
    for (String warning : status.json().texts("warnings")) {
      terminal.println("warning: " + warning);
    }
    terminal.println("");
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
    if (status.json().objects("nodes").stream()
        .anyMatch(node -> node.text("state").equals("down"))) {
      terminal.hint(
          "start the nodes that are down, even if their folders are lost; on a local cluster 'spinecut up' does that");
    }
  }

  /**
   * Only the catalog can name what is out of reach, and the rest is wanted most without it. So the
   * names are waited for only while it has a leader.
   */
  private static ClusterStatus withNames(SpinecutClient client) {
    ClusterStatus status = client.status();
    if (!hasNames(status)) {
      return status;
    }
    Request request = new Request("GET", "status").parameter("names", true);
    var named =
        CompletableFuture.supplyAsync(
            () -> new ClusterStatus(client.call(request)), Thread::startVirtualThread);
    for (boolean failed = false; !failed && hasNames(status); status = client.status()) {
      try {
        return named.copy().orTimeout(1, TimeUnit.SECONDS).join();
      } catch (CompletionException lateOrFailed) {
        failed = named.isCompletedExceptionally();
      }
    }
    return status;
  }

  private static boolean hasNames(ClusterStatus status) {
    return status.json().object("chunks").count("unavailable") > 0 && status.leader().isPresent();
  }

  private static String conversion(JsonObject left) {
    List<String> older = left.texts("olderNodes");
    if (left.count("versionsLeft") == 0) {
      return older.isEmpty()
          ? ""
          : "\non an earlier release: upgrade or forget " + String.join(", ", older);
    }
    return "\nto be converted to the new format: %s of %s%s"
        .formatted(
            Counts.of(left.count("chunksLeft"), "chunk"),
            Counts.of(left.count("versionsLeft"), "version"),
            older.isEmpty() ? "" : "; first upgrade or forget " + String.join(", ", older));
  }
}

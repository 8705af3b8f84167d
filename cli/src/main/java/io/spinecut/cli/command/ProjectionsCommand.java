package io.spinecut.cli.command;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Projection;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "List, add or drop a document's projections: copies of rows in a key's order.",
    footer = "  spinecut projections forum --add //post --key @author --wait")
final class ProjectionsCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  @Option(names = "--add", paramLabel = "ROWS", description = "Ask for one of these rows.")
  @Nullable String rows;

  @Option(names = "--key", paramLabel = "EXPR", description = "Its key, which starts at a row.")
  @Nullable String key;

  @Option(names = "--drop", paramLabel = "ID", description = "Drop this one.")
  @Nullable String dropped;

  @Option(names = "--wait", description = "Return once none is pending or being guessed.")
  boolean waits;

  @Option(names = "--json", description = "Print the list as the API gives it.")
  boolean json;

  ProjectionsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if ((rows == null) != (key == null)) {
      throw new UsageException("--add and --key go together");
    }
    SpinecutClient client = client();
    if (dropped != null) {
      client.dropProjection(document, dropped);
    }
    if (rows != null && key != null) {
      var _ = client.addProjection(document, rows, key);
    }
    List<Projection> all = waits ? client.awaitProjections(document) : client.projections(document);
    if (json) {
      var members = all.stream().map(it -> it.json().members()).toList();
      terminal.println(JsonObject.write(Map.of("document", document, "projections", members)));
    } else {
      print(all);
    }
  }

  private void print(List<Projection> all) throws IOException {
    var table = new TextTable("id", "state", "chosen by", "rows", "key", "size", "uses", "columns");
    for (Projection it : all) {
      table.row(
          it.id(),
          it.state(),
          it.isAutomatic() ? "cluster" : "user",
          it.rows(),
          it.key(),
          ByteSize.format(it.storedBytes()),
          it.uses(),
          String.join(" ", it.columns()));
    }
    table.print(terminal);
    all.forEach(it -> it.failure().ifPresent(why -> terminal.hint(it.id() + " failed: " + why)));
  }
}

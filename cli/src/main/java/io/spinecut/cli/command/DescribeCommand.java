package io.spinecut.cli.command;

import io.spinecut.cli.ByteSize;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show a document's names, counts, value ranges and depth.",
    footer = "  spinecut describe forum")
final class DescribeCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest.")
  @Nullable Long version;

  @Option(names = "--json", description = "Print the API's reply.")
  boolean json;

  DescribeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    JsonObject facts = client().describe(document, version).json();
    if (json) {
      terminal.println(facts.toString());
      return;
    }
    terminal.println(
        "%s version %s (versions: %s)\n%s of %s in %s chunks, %s a copy\n%s nodes, depth %s\n"
            .formatted(
                facts.text("document"),
                facts.text("version"),
                String.join(", ", facts.texts("versions")),
                ByteSize.format(facts.count("sourceBytes")),
                facts.text("format"),
                facts.text("chunks"),
                ByteSize.format(facts.count("storedBytes")),
                facts.text("nodes"),
                facts.text("depth")));
    printNames(facts.objects("names"));
  }

  private void printNames(List<JsonObject> names) throws IOException {
    Set<String> columns = new LinkedHashSet<>();
    names.forEach(name -> columns.addAll(name.members().keySet()));
    TextTable table = new TextTable(List.copyOf(columns));
    for (JsonObject name : names) {
      table.add(columns.stream().map(column -> name.optionalText(column).orElse("")).toList());
    }
    table.print(terminal);
  }
}

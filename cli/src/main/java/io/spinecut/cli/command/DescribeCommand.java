package io.spinecut.cli.command;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.SkippedReport;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.ApiException;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show a document's outline, names, counts, value ranges and depth.",
    footer = "  spinecut describe forum")
final class DescribeCommand extends ClientCommand {
  private static final int LONGEST_NUMBER = 30;
  private static final int DEPTH_ROWS = 12;
  private static final int BAR_WIDTH = 40;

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
    DocumentVersion described = client().describe(document, version);
    JsonObject facts = described.json();
    if (json) {
      terminal.println(facts.toString());
      return;
    }
    terminal.println(
        "%s version %s (versions: %s)\n%s of %s in %s, %s a copy\n%s nodes, depth %s\n"
            .formatted(
                facts.text("document"),
                facts.text("version"),
                String.join(", ", facts.texts("versions")),
                ByteSize.format(facts.count("sourceBytes")),
                facts.text("format"),
                Counts.of(facts.count("chunks"), "chunk"),
                ByteSize.format(facts.count("storedBytes")),
                facts.text("nodes"),
                facts.text("depth")));
    for (String line : SkippedReport.of(described.skippedLines())) {
      terminal.println(line);
    }
    printNames(facts);
    terminal.println("");
    printDepths(facts.objects("depths"));
    terminal.println("");
    printOutline(facts.count("version"));
  }

  /** It alone needs the workers, so it is asked for once, and the rest stands without it. */
  private void printOutline(long number) throws IOException {
    JsonObject outline;
    try {
      outline =
          client()
              .call(
                  new Request("GET", "documents", document, "outline")
                      .parameter("version", number)
                      .once());
    } catch (ApiException e) {
      terminal.hint("the outline can't be read now: " + e.getMessage());
      return;
    }
    var table = new TextTable("outline", "count", "JSON types", "sample");
    for (JsonObject entry : outline.objects("entries")) {
      table.row(
          "  ".repeat((int) entry.count("level"))
              + entry.optionalText("name").orElse("(other names)")
              + (entry.optionalText("repeatsLevel").isPresent() ? " (as above)" : ""),
          entry.text("count"),
          String.join(" ", entry.texts("types")),
          entry.text("sample"));
    }
    table.print(terminal);
    if (!outline.flag("complete")) {
      terminal.println("The outline is of the first " + outline.count("nodes") + " nodes.");
    }
  }

  private void printNames(JsonObject facts) throws IOException {
    var table = new TextTable("name", "count", "numbers", "minimum", "maximum", "JSON types");
    for (JsonObject name : facts.objects("names")) {
      table.row(
          step(name),
          name.text("count") + (name.flag("complete") ? "" : "+"),
          name.count("numbers") == 0 ? "" : name.text("numbers"),
          name.optionalText("minimum").map(DescribeCommand::bound).orElse(""),
          name.optionalText("maximum").map(DescribeCommand::bound).orElse(""),
          String.join(" ", name.texts("types").stream().filter(t -> !t.equals("none")).toList()));
    }
    table.print(terminal);
    if (facts.count("unlistedNodes") > 0) {
      terminal.println("and " + facts.count("unlistedNodes") + " nodes with rarer names");
    }
  }

  /** A hexadecimal id such as 1e999 spells a number of a thousand digits. */
  private static String bound(String number) {
    return number.length() <= LONGEST_NUMBER
        ? number
        : new BigDecimal(number, MathContext.DECIMAL64).stripTrailingZeros().toString();
  }

  /** As a query would name it. */
  private static String step(JsonObject name) {
    return switch (name.text("kind")) {
      case "element" -> name.text("name");
      case "attribute" -> "@" + name.text("name");
      case "document" -> "/";
      default -> name.text("kind") + "(" + name.text("name") + ")";
    };
  }

  /** A histogram, with neighbouring bands joined so that it fits a screen. */
  private void printDepths(List<JsonObject> bands) throws IOException {
    int joined = Math.max(1, Math.ceilDiv(bands.size(), DEPTH_ROWS));
    List<List<JsonObject>> rows = bands.stream().gather(Gatherers.windowFixed(joined)).toList();
    long most = rows.stream().mapToLong(DescribeCommand::elements).reduce(1, Math::max);
    var table = new TextTable("depth", "elements", "");
    for (List<JsonObject> row : rows) {
      long from = row.getFirst().number("from");
      long to = row.getLast().number("to");
      String bar = "#".repeat((int) Math.ceilDiv(elements(row) * BAR_WIDTH, most));
      table.row(from == to ? "" + from : from + "-" + to, elements(row), bar);
    }
    table.print(terminal);
  }

  private static long elements(List<JsonObject> bands) {
    return bands.stream().mapToLong(band -> band.number("elements")).sum();
  }
}

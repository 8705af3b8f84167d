package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.Ids;
import io.spinecut.client.QueryRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a stored version, or subtrees of it, to standard output.",
    footer = {
      "  spinecut export forum --version 3 > forum.xml",
      "  spinecut export forum --path '//thread[@id = 42]'"
    })
final class ExportCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest.")
  @Nullable Long version;

  @Option(
      names = "--path",
      paramLabel = "QUERY",
      description = "Only the elements that it selects, each whole. - is standard input.")
  @Nullable String path;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  ExportCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    byte[] buffer = new byte[1 << 18];
    try (InputStream text = open()) {
      for (int length = fill(buffer, text); length > 0; length = fill(buffer, text)) {
        terminal.out().write(buffer, 0, length);
      }
    }
  }

  private InputStream open() throws IOException {
    Map<String, Object> values = parameters.values();
    if (path == null) {
      if (!values.isEmpty()) {
        throw new UsageException("parameters are for the query of --path");
      }
      return client().export(document, version);
    }
    String text = QueryText.resolve(path, terminal);
    return client()
        .exportSubtrees(new QueryRequest(Ids.next(), document, text, version, null, values));
  }

  private static int fill(byte[] buffer, InputStream text) {
    try {
      return text.readNBytes(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw new ApiException(0, "CUT_SHORT", "the export broke off: " + e.getMessage(), true, e);
    }
  }
}

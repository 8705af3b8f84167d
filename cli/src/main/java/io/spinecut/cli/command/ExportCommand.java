package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import io.spinecut.client.ApiException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a stored version to standard output.",
    footer = "  spinecut export forum --version 3 > forum.xml")
final class ExportCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest.")
  @Nullable Long version;

  ExportCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    byte[] buffer = new byte[1 << 18];
    try (InputStream text = client().export(document, version)) {
      for (int length = fill(buffer, text); length > 0; length = fill(buffer, text)) {
        terminal.out().write(buffer, 0, length);
      }
    }
  }

  private static int fill(byte[] buffer, InputStream text) {
    try {
      return text.readNBytes(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw new ApiException(0, "CUT_SHORT", "the export broke off: " + e.getMessage(), true, e);
    }
  }
}

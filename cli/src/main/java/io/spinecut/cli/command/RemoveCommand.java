package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Request;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Remove a document with all its versions.", footer = "  spinecut rm forum")
final class RemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  @Option(names = "--version", paramLabel = "N", description = "Remove only this version.")
  @Nullable Long version;

  @Option(
      names = "--force",
      description = "With --version: even if it has the last copy of several writers' appends.")
  boolean force;

  RemoveCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (version == null) {
      client().remove(document);
    } else {
      client()
          .change(
              new Request("DELETE", "documents", document)
                  .parameter("version", version)
                  .parameter("force", force ? true : null));
    }
  }
}

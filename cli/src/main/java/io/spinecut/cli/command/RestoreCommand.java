package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.BackupSummary;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Fill an empty cluster from a backup, or bring back one document.",
    footer = {
      "  spinecut restore /mnt/backups",
      "  spinecut restore s3://vault/spinecut --document forum"
    })
final class RestoreCommand extends BackupTargetCommand {
  @Option(names = "--backup", paramLabel = "ID", description = "This backup, not the newest.")
  @Nullable String backup;

  @Option(
      names = "--document",
      paramLabel = "NAME",
      description = "Only this document's latest version, as a new version.")
  @Nullable String document;

  RestoreCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    BackupSummary done =
        onTarget(
            it -> document == null ? it.restore(backup) : it.restoreDocument(document, backup));
    String what = done.restored().map(IngestCommand::summary).orElseGet(() -> contents(done));
    report(done, "restored from backup %s: %s".formatted(done.id(), what));
  }
}

package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.BackupSummary;
import io.spinecut.client.BackupTarget;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Copy every version of every document to a folder or to S3.",
    footer = {
      "  spinecut backup /mnt/backups --keep 7",
      "  spinecut backup s3://vault/spinecut --verify"
    })
final class BackupCommand extends BackupTargetCommand {
  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards, drop all but the newest N backups there.")
  @Nullable Integer keep;

  @Option(names = "--verify", description = "Take no backup, but read the newest through.")
  boolean verify;

  @Option(names = "--backup", paramLabel = "ID", description = "With --verify: read this one.")
  @Nullable String backup;

  @Option(names = "--list", description = "Take no backup, but list those that are whole.")
  boolean list;

  BackupCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (Stream.of(keep != null, verify, list).filter(it -> it).count() > 1) {
      throw new UsageException(
          "--verify and --list take no backup, so give --keep, --verify and --list in separate commands");
    }
    if (backup != null && !verify) {
      throw new UsageException("--backup goes with --verify, or with 'spinecut restore'");
    }
    if (keep != null && keep < 1) {
      throw new UsageException("--keep takes 1 or more");
    }
    if (list) {
      List<String> ids = onTarget(BackupTarget::list);
      for (String line : json ? List.of(JsonObject.write(Map.of("backups", ids))) : ids) {
        terminal.println(line);
      }
    } else if (verify) {
      BackupSummary read = onTarget(it -> it.verify(backup));
      report(read, "backup %s is whole: %s".formatted(read.id(), contents(read)));
    } else {
      BackupSummary taken = onTarget(it -> it.take(keep));
      report(
          taken,
          "backup %s: %s; copied %s"
              .formatted(taken.id(), contents(taken), Counts.of(taken.copiedBytes(), "byte")));
    }
  }
}

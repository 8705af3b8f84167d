package io.spinecut.cli.command;

import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.BackupSummary;
import io.spinecut.client.BackupTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on the backups in one target. */
abstract class BackupTargetCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "TARGET",
      description = "A folder on this machine, or s3://BUCKET/PATH.")
  String target;

  @Option(names = "--json", description = "Print the reply as JSON.")
  boolean json;

  BackupTargetCommand(Terminal terminal) {
    super(terminal);
  }

  /** Does the work under a progress bar, and calls it off on Ctrl-C. */
  final <T> T onTarget(Function<BackupTarget, T> work) throws IOException {
    try (Meter meter = Meter.ofBytes(terminal)) {
      BackupTarget backups =
          client()
              .backups(target)
              .withProgress(
                  it -> meter.update(it.doneBytes(), Math.max(1, it.totalBytes()), it.stage()));
      Runnable callOff =
          () -> {
            meter.close();
            terminal.err().println("spinecut: " + callOff(backups));
          };
      try (var _ = new OnSignal(callOff)) {
        return work.apply(backups);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static String callOff(BackupTarget backups) {
    try {
      return backups.callOff() ? "called off" : "too late to call it off: it is done";
    } catch (ApiException e) {
      return "could not call it off: " + e.getMessage() + ". It stops without this command";
    }
  }

  final void report(BackupSummary summary, String words) throws IOException {
    terminal.println(json ? summary.json().toString() : words);
  }

  static String contents(BackupSummary summary) {
    return "%s, %s, %s"
        .formatted(
            Counts.of(summary.documents(), "document"),
            Counts.of(summary.versions(), "version"),
            Counts.of(summary.bytes(), "byte"));
  }
}

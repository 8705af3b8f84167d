package io.spinecut.cli.launch;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Starts programs that outlive the terminal, all in one session. Linux shares the cores among
 * sessions first, so with one each a node's compiler would get a core however low its priority.
 */
final class Session implements Closeable {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final BufferedWriter commands;
  private final BufferedReader replies;

  Session() throws IOException {
    Process shell =
        NodeProcess.forNodes(
                List.of(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup", "sh"))
            .redirectError(Redirect.DISCARD)
            .start();
    commands = shell.outputWriter();
    replies = shell.inputReader();
  }

  /** Runs the command in the log's folder, and returns its process ID. */
  long start(List<String> command, Path log) throws IOException {
    commands.write(
        "(cd %s && exec %s) </dev/null >>%s 2>&1 & echo $!\n"
            .formatted(
                quote(log.resolveSibling("").toString()),
                command.stream().map(Session::quote).collect(Collectors.joining(" ")),
                quote(log.toString())));
    commands.flush();
    String pid = replies.readLine();
    if (pid == null) {
      throw new IOException("could not start " + command.getFirst());
    }
    return Long.parseLong(pid);
  }

  private static String quote(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  /** The programs go on. */
  @Override
  public void close() throws IOException {
    try (replies) {
      commands.close();
    }
  }
}

package io.spinecut.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs the command line, and records each whole run as one request with its reply. */
final class Commands {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern ERROR = Pattern.compile("spinecut: ([A-Z_]+): ");
  private static final int TRY_AGAIN = 75;
  private static final int KILLED = -1;

  /** A command's arguments, given a folder for its input. */
  private interface Arguments {
    List<String> in(Path folder) throws IOException;
  }

  /** What stands in the history for a command's output. */
  private interface Output {
    JsonNode of(byte[] bytes) throws IOException;
  }

  /** When a command gets SIGKILL, or else SIGTERM. */
  record Stop(BooleanSupplier isDue, boolean byForce) {
    static final Stop NEVER = new Stop(() -> false, true);
  }

  private Commands() {}

  static Reply ingest(Api api, Api.Upload upload, byte[] source, List<String> options)
      throws InterruptedException {
    Reply reply = send(api, upload, source, options);
    api.history()
        .add(
            new Event.Ingest(
                upload.document(), upload.key(), upload.recipe(), upload.ifMatch(), reply));
    return reply;
  }

  /** An ingest that is not recorded. */
  static Reply send(Api api, Api.Upload upload, byte[] source, List<String> options)
      throws InterruptedException {
    return run(
        api,
        201,
        folder -> arguments(upload, Files.write(folder.resolve("source"), source), options),
        JSON::readTree);
  }

  private static List<String> arguments(Api.Upload upload, Path file, List<String> options) {
    List<String> words = new ArrayList<>(List.of("ingest", upload.document(), file.toString()));
    words.addAll(List.of("--id", upload.key(), "--format", upload.recipe().format(), "--json"));
    words.addAll(options);
    if (upload.recipe().spelling() != Recipe.Spelling.GZIP) {
      words.addAll(List.of("--connections", "3"));
    }
    if (upload.ifMatch() != 0) {
      words.addAll(List.of("--if-version", Long.toString(upload.ifMatch())));
    }
    return words;
  }

  /** Asks of the latest version, with the API's default limit. */
  static Reply query(Api api, Ask ask) throws InterruptedException {
    String text = ask.question().text(ask.json());
    Reply reply =
        run(
            api,
            200,
            folder -> {
              Path parameters = folder.resolve("parameters.json");
              JSON.writeValue(parameters.toFile(), ask.question().parameters());
              List<String> words = new ArrayList<>(List.of("query", ask.document(), text));
              words.addAll(List.of("--id", ask.id(), "--limit", "1000", "--json", "--no-reuse"));
              if (!ask.question().parameters().isEmpty()) {
                words.addAll(List.of("--params", parameters.toString()));
              }
              return words;
            },
            JSON::readTree);
    api.history().add(new Event.Query(ask.document(), ask.id(), ask.question(), 0, true, reply));
    return reply;
  }

  /** Writes all of a table's rows, or of its nodes, into an empty file. */
  static Reply download(Api api, Api.Paging of, RowsFile file) throws InterruptedException {
    Saved saved = of.saved();
    List<String> words =
        new ArrayList<>(
            file.format().equals(RowsFile.SUBTREES)
                ? List.of("export", saved.document(), "--path", of.text())
                : List.of(
                    "query",
                    saved.document(),
                    of.text(),
                    "--no-reuse",
                    "--id",
                    of.id(),
                    "--output",
                    file.format()));
    words.addAll(List.of("--version", Long.toString(saved.version())));
    Reply reply = run(api, 200, _ -> words, out -> file.add(out).put("version", saved.version()));
    return api.recorded(of, file, 0, Integer.MAX_VALUE, reply);
  }

  /**
   * Runs {@code backup} or {@code restore}, and stops it once that is due. The status is then 0.
   * Not recorded.
   */
  static Reply onBackups(Api api, String command, String target, List<String> options, Stop stop)
      throws InterruptedException {
    List<String> words = new ArrayList<>(List.of(command, target, "--json"));
    words.addAll(options);
    return run(api, 200, _ -> words, JSON::readTree, stop);
  }

  private static Reply run(Api api, int success, Arguments arguments, Output output)
      throws InterruptedException {
    return run(api, success, arguments, output, Stop.NEVER);
  }

  private static Reply run(Api api, int success, Arguments arguments, Output output, Stop stop)
      throws InterruptedException {
    History history = api.history();
    try {
      Path folder = Files.createTempDirectory("spinecut-check-command");
      long start = history.now();
      try {
        int exit = exitStatus(api, arguments.in(folder), folder, stop);
        if (exit == KILLED) {
          return new Reply("cli", start, history.now(), 0, JSON.valueToTree("killed"));
        }
        return exit == 0
            ? new Reply(
                "cli",
                start,
                history.now(),
                success,
                output.of(Files.readAllBytes(folder.resolve("out"))))
            : failure(start, history.now(), exit, Files.readString(folder.resolve("err")));
      } finally {
        Shell.run("rm", "-rf", folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int exitStatus(Api api, List<String> arguments, Path folder, Stop stop)
      throws IOException, InterruptedException {
    List<String> words = Shell.spinecut(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    words.addAll(arguments);
    ProcessBuilder command =
        new ProcessBuilder(words)
            .redirectOutput(folder.resolve("out").toFile())
            .redirectError(folder.resolve("err").toFile());
    command.environment().putAll(api.environment());
    Process process = command.start();
    try {
      while (!process.waitFor(5, TimeUnit.MILLISECONDS)) {
        if (stop.isDue.getAsBoolean()) {
          if (stop.byForce) {
            process.destroyForcibly();
          } else {
            process.destroy();
          }
          process.waitFor();
          return KILLED;
        }
      }
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  private static Reply failure(long start, long end, int exit, String message) {
    Matcher code = ERROR.matcher(message);
    ObjectNode body = JSON.createObjectNode();
    body.putObject("error")
        .put("code", code.find() ? code.group(1) : "EXIT_" + exit)
        .put("message", message)
        .put("retryable", exit == TRY_AGAIN);
    int status = body.at("/error/code").asText().startsWith("NO_SUCH_") ? 404 : 400;
    return new Reply("cli", start, end, exit == TRY_AGAIN ? 503 : status, body);
  }
}

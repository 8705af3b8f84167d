package io.spinecut.checker.load;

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
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code spinecut ingest}, and records the whole run as one request with its reply. */
final class Uploader {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern ERROR = Pattern.compile("spinecut: ([A-Z_]+): ");
  private static final int TRY_AGAIN = 75;

  private Uploader() {}

  static Reply ingest(Api api, Api.Upload upload, byte[] source) throws InterruptedException {
    History history = api.history();
    try {
      Path folder = Files.createTempDirectory("spinecut-check-ingest");
      long start = history.now();
      try {
        int exit = run(api, upload, Files.write(folder.resolve("source"), source));
        Reply reply =
            exit == 0
                ? new Reply("cli", start, history.now(), 201, JSON.readTree(read(folder, "out")))
                : failure(start, history.now(), exit, read(folder, "err"));
        history.add(
            new Event.Ingest(
                upload.document(), upload.key(), upload.recipe(), upload.ifMatch(), reply));
        return reply;
      } finally {
        Shell.run("rm", "-rf", folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int run(Api api, Api.Upload upload, Path file)
      throws IOException, InterruptedException {
    List<String> words = Shell.spinecut(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    words.addAll(List.of("ingest", upload.document(), file.toString(), "--json"));
    words.addAll(List.of("--id", upload.key(), "--format", upload.recipe().format()));
    if (upload.recipe().spelling() != Recipe.Spelling.GZIP) {
      words.addAll(List.of("--connections", "3"));
    }
    if (upload.ifMatch() != 0) {
      words.addAll(List.of("--if-version", Long.toString(upload.ifMatch())));
    }
    ProcessBuilder command =
        new ProcessBuilder(words)
            .redirectOutput(file.resolveSibling("out").toFile())
            .redirectError(file.resolveSibling("err").toFile());
    command.environment().putAll(api.environment());
    Process process = command.start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }

  private static String read(Path folder, String name) throws IOException {
    return Files.readString(folder.resolve(name));
  }

  private static Reply failure(long start, long end, int exit, String message) {
    Matcher code = ERROR.matcher(message);
    ObjectNode body = JSON.createObjectNode();
    body.putObject("error")
        .put("code", code.find() ? code.group(1) : "EXIT_" + exit)
        .put("message", message)
        .put("retryable", exit == TRY_AGAIN);
    return new Reply("cli", start, end, exit == TRY_AGAIN ? 503 : 400, body);
  }
}

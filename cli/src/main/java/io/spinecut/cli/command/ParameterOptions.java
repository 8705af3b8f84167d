package io.spinecut.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cli.option.UsageException;
import io.spinecut.client.JsonObject;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The values of a query's external variables. */
final class ParameterOptions {
  private static final int MAX_FILE_BYTES = 16 << 20;

  @Option(
      names = "--param",
      paramLabel = "NAME=JSON",
      description = "The value of an external variable, such as n=5, ids=[1,2] or 'who=\"ada\"'.")
  List<String> pairs = new ArrayList<>();

  @Option(names = "--params", paramLabel = "FILE", description = "A JSON object of such values.")
  @Nullable Path file;

  Map<String, Object> values() throws IOException {
    Map<String, Object> values = new LinkedHashMap<>();
    if (file != null) {
      values.putAll(read(file));
    }
    for (String pair : pairs) {
      String[] parts = QueryText.decoded(pair).split("=", 2);
      if (parts.length < 2 || values.containsKey(parts[0])) {
        throw new UsageException("--param takes NAME=JSON, and each name once");
      }
      try {
        values.put(parts[0], JsonObject.parseValue(parts[1].getBytes(UTF_8)));
      } catch (IOException e) {
        throw new UsageException(
            "--param %1$s is not JSON; a string is written '%1$s=\"text\"'".formatted(parts[0]));
      }
    }
    return values;
  }

  private static Map<String, ?> read(Path file) throws IOException {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw SpinecutException.invalid(
          "PARAMETERS_TOO_LARGE", file + " has more than " + MAX_FILE_BYTES + " bytes");
    }
    String problem = "write {\"NAME\": VALUE}";
    try {
      if (JsonObject.parseValue(bytes) instanceof Map<?, ?> members) {
        return JsonObject.of(members).members();
      }
    } catch (IOException e) {
      problem = String.valueOf(e.getMessage());
    }
    throw SpinecutException.invalid("BAD_PARAMETER", file + " is not a JSON object: " + problem);
  }
}

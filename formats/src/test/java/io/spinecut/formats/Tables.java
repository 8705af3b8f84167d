package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TableOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts CSV under options that are spelled as on the command line. A slash ends a line. */
final class Tables {
  private Tables() {}

  static Reading reading(String options) {
    List<String> words = List.of(options.split(" ", -1));
    Boolean header =
        words.contains("--header")
            ? Boolean.TRUE
            : words.contains("--no-header") ? Boolean.FALSE : null;
    var table =
        new TableOptions(
            header,
            values(words, "--skip").stream().mapToInt(Integer::parseInt).sum(),
            values(words, "--skip-last").stream().map(Integer::valueOf).findAny().orElse(null),
            values(words, "--delimiter").stream().findAny().orElse(null),
            values(words, "--decimal").stream().findAny().orElse(null),
            values(words, "--null"),
            TableOptions.parseTypes(values(words, "--type")));
    return new Reading(InputFormat.CSV, words.contains("--skip-bad-lines"), table, false);
  }

  private static List<String> values(List<String> words, String option) {
    List<String> values = new ArrayList<>();
    for (int at = 0; at < words.size(); at++) {
      if (words.get(at).equals(option)) {
        values.add(words.get(at + 1));
      }
    }
    return values;
  }

  static String convert(String options, String... sources) {
    return convert(reading(options), sources);
  }

  static String convert(Reading reading, String... sources) {
    byte[][] files =
        Arrays.stream(sources)
            .map(it -> it.replace('/', '\n').getBytes(UTF_8))
            .toArray(byte[][]::new);
    return Converted.of(reading, files).outcome();
  }

  /** The outcome of JSON Lines that have single quotes. */
  static String rows(String json) {
    return Converted.plain(Format.JSONL, json.replace('\'', '"'));
  }
}

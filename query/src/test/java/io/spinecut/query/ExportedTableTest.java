package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TableOptions;
import io.spinecut.query.model.Page;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Any table and the ingest of its export give the same answers, and the same refusals. */
class ExportedTableTest {
  private static final int ROWS = 5;
  private static final List<String> NAMES = List.of("version", "part", "fee", "ok", "release");

  /** A column draws its cells from one or two of these. */
  private static final List<List<String>> CELLS =
      List.of(
          List.of("9", "10", "100", "-2", "0", "42"),
          List.of("9.00", "3.1", "3.10", "3.9", "12.25", "2e3", ".5"),
          List.of("true", "false"),
          List.of("", "N/A", "-", "inf"),
          List.of("A1", "waived", "é😀", "True", "\"a,\"\"b\"\"\nc\""),
          List.of("0042", "10e2", "+1", "\"42\"", "\"1,200\""),
          List.of("2.0rc1", "3.10.1", "2024-01-05", "2024"));

  private static final List<String> QUERIES =
      List.of(
          "/json/_/X",
          "/json/_/json-type(X)",
          "/json/_/serialize(.)",
          "distinct-values(/json/_/X)",
          "for $r in /json/_ order by $r/X return string($r/X)",
          "for $r in /json/_ group by $k := $r/X return [$k, count($r)]",
          "sum(/json/_/X)",
          "max(/json/_/X)",
          "count(/json/_[X])",
          "count(/json/_[X = 3.1])",
          "count(/json/_[X = '3.10'])",
          "count(/json/_[X >= '3.9'])",
          "count(/json/_[X > 9])",
          "count(/json/_[X = true()])",
          "count(/json/_[X = Y])",
          "count(for $a in /json/_, $b in /json/_ where $a/X = $b/Y return $a)");

  static LongStream seeds() {
    return LongStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsItsExportDoes(long seed) throws IOException {
    var random = new Random(seed);
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    String x = names.get(0);
    String y = names.get(1);
    List<String> files = files(x, y, random);
    try (LocalDocument table = ingest(files, random);
        LocalDocument copy = LocalIngest.inMemory(export(table), chunks(random))) {
      for (String pattern : QUERIES) {
        String query = pattern.replace("X", x).replace("Y", y);
        assertThat(outcome(query, table))
            .as("%s on %s", query, files)
            .isEqualTo(outcome(query, copy));
      }
      assertThat(export(copy)).hasSameContentAs(export(table));
      String rows = "count(/json/_)";
      assertThat(outcome(rows, table))
          .isEqualTo(outcome(String.valueOf(ROWS * files.size()), table));
    }
  }

  private static List<String> files(String x, String y, Random random) {
    List<List<String>> columns = List.of(cells(random), cells(random));
    return Stream.generate(() ->
            Stream.generate(() -> columns.stream().map(it -> any(it, random)).collect(joining(",")))
                .limit(ROWS)
                .collect(joining("\n", x + "," + y + "\n", "\n")))
        .limit(1 + random.nextInt(3))
        .toList();
  }

  private static List<String> cells(Random random) {
    return Stream.generate(() -> any(CELLS, random))
        .limit(1 + random.nextInt(2))
        .flatMap(List::stream)
        .toList();
  }

  private static <T> T any(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * Where a name such as {@code version} stops the ingest, it takes either type that is offered.
   */
  private static LocalDocument ingest(List<String> files, Random random) throws IOException {
    Map<String, ColumnType> types = new HashMap<>();
    while (true) {
      Inputs.Input[] inputs =
          files.stream()
              .map(file -> new Inputs.Input("", new ByteArrayInputStream(file.getBytes(UTF_8))))
              .toArray(Inputs.Input[]::new);
      var options = new TableOptions(true, 0, null, null, null, List.of(), types);
      var reading = new Reading(InputFormat.CSV, false, options, false);
      try (var text = new ConvertedText(Inputs.of(inputs), reading, null)) {
        return LocalIngest.inMemory(text, chunks(random)).with(text.skipped().columns());
      } catch (SpinecutException stop) {
        String message = String.valueOf(stop.getMessage());
        String name = message.replaceFirst(".*--type (\\w+)=number", "$1");
        assertThat(name).isIn("version", "release").isNotIn(types.keySet());
        types.put(name, random.nextBoolean() ? ColumnType.STRING : ColumnType.NUMBER);
      }
    }
  }

  private static IngestOptions chunks(Random random) {
    return IngestOptions.of(Format.JSONL).withChunkBytes(16 << random.nextInt(8));
  }

  private static ByteArrayInputStream export(LocalDocument document) throws IOException {
    var out = new ByteArrayOutputStream();
    Exporter.export(document.manifest(), document.chunks()::get, out);
    return new ByteArrayInputStream(out.toByteArray());
  }

  private static String outcome(String query, LocalDocument document) {
    try {
      return Query.parse(query)
          .run(document.manifest(), Page.FIRST, new SerialExecutor(document.chunks()))
          .answer()
          .toString();
    } catch (SpinecutException refusal) {
      return refusal.code() + ": " + refusal.getMessage();
    }
  }
}

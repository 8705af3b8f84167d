package io.spinecut.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Queries within every stated limit, in a process that has a small heap and dies if it runs out.
 */
public class SmallHeapTest {
  private static final String REFUSED = "QUERY_OUT_OF_MEMORY";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "operators, " + REFUSED,
    // These groups don't fit at once, so they go to disk.
    "groups, 240000 rows; the 1000th starts 999 999 1000",
    // Here even one tile's totals don't.
    "digits, " + REFUSED,
    // Summaries pile up in the same heap, so no one task can tell whose fault it is.
    "strings, (QUERY_)?OUT_OF_MEMORY",
    "long-string, " + REFUSED,
    "parts, " + REFUSED,
    "fits-alone, 400000",
    "correlations, 3",
    // Each column has a few rows of the tile, and numbers of many limbs.
    "sparse-numbers, 300"
  })
  void aQueryIsAnsweredOrRefusedAndTheNextOneRuns(String trial, String expected)
      throws IOException, InterruptedException {
    Path output = dir.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=4",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                trial,
                dir.resolve("source.xml").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    process.waitFor();
    assertThat(Files.readString(output)).containsPattern("\n" + expected + "\n1\n$");
  }

  public static void main(String[] arguments) throws IOException {
    Path source = Path.of(arguments[1]);
    IntFunction<String> small = at -> "<a w='" + at + "'/>";
    switch (arguments[0]) {
      case "operators" -> run(source, 100_000, small, products(300));
      case "correlations" ->
          run(
              source,
              5_000,
              at -> "<a><x>%1$s</x><y>%1$s</y><z>%1$s</z></a>".formatted(StrictMath.sin(at)),
              "corr(//x, //y) + corr(//x, //z) + corr(//y, //z)");
      case "fits-alone" -> run(source, 400_000, small, products(60));
      case "sparse-numbers" ->
          run(
              source,
              60_000,
              at -> "<a><m%1$d>3.1e-%2$d</m%1$d></a>".formatted(at % 41, 1 + at % 300),
              "count(distinct-values(/r/a/*))");
      case "groups" ->
          run(
              source,
              240_000,
              small,
              "for $a in //a group by $w := number($a/@w) return [$w, "
                  + list(30, ", ", at -> "sum($a/(@w + " + at + "))")
                  + "]");
      case "strings" ->
          run(
              source,
              100,
              at -> "<a w='1'>" + (at % 10 + "x").repeat(100_000) + "</a>",
              list(
                  30,
                  " + ",
                  at -> "count(//*[not(@w = " + at + ")][translate(., 'x', 'y') = 'y'])"));
      case "long-string" ->
          run(
              source,
              2,
              _ -> "<a>" + "x".repeat(250_000) + "</a>",
              "count(//a[string-length(replace(., 'x', '" + "\u20ac".repeat(250) + "')) > 5])");
      case "digits" ->
          run(
              source,
              100_000,
              small,
              "for $a in //a group by $w := number($a/@w) return [$w, "
                  + list(8, ", ", at -> "sum($a/(@w * " + "9".repeat(390) + at + "))")
                  + "]");
      case "parts" ->
          run(
              source,
              100,
              _ -> "<g>" + "<a/>".repeat(1000) + "</g>",
              "for $a in //a return $a/../a");
      default -> throw new IllegalArgumentException(arguments[0]);
    }
  }

  private static String describe(Answer.Table table) {
    List<Answer.Cell> row = table.rows().get(999);
    return table.total()
        + " rows; the 1000th starts "
        + list(3, " ", at -> ((Answer.Atom) row.get(at)).text());
  }

  private static String products(int count) {
    return "count(//a["
        + list(
            count / 20,
            " and ",
            group -> "(" + list(20, " + ", at -> "@w*@w*" + (20 * group + at + 2)) + ") >= 0")
        + "])";
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }

  private static void run(Path source, int items, IntFunction<String> item, String query)
      throws IOException {
    try (var out = Files.newBufferedWriter(source, StandardCharsets.UTF_8)) {
      out.write("<r>");
      for (int at = 0; at < items; at++) {
        out.write(item.apply(at));
      }
      out.write("</r>");
    }
    IngestOptions options = IngestOptions.of(Format.XML).withChunkBytes(1 << 20).withThreads(1);
    try (var in = Files.newInputStream(source);
        LocalDocument document = LocalIngest.onDisk(in, options, source.resolveSibling(""))) {
      LocalExecutor executor = new LocalExecutor(document.chunks());
      for (String text : new String[] {query, "count(/r)"}) {
        try {
          Answer answer = Query.parse(text).run(document.manifest(), Page.FIRST, executor).answer();
          System.out.println(
              answer instanceof Answer.Scalar scalar
                  ? scalar.value().text()
                  : describe((Answer.Table) answer));
        } catch (SpinecutException e) {
          System.out.println(e.getMessage() + "\n" + e.code());
        }
      }
    }
  }
}

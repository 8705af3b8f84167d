package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.tree.TileLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries with their answers, from data files and from the docs, each under several cuts. An
 * example is a query that ends with the comment {@code (: => answer :)}, in the form of {@link
 * Answers#of}.
 */
class ExamplesTest {
  private static final Path CASES = Path.of("src/test/resources/queries");
  private static final Path DOCS = Path.of("../docs");
  private static final Pattern EXAMPLE = Pattern.compile("(?s)(.+?)\\(: => (.*?) ?:\\)\n");
  private static final Pattern BLOCK = Pattern.compile("(?s)```xquery ?(\\S*)\n(.*?)```");

  private record Cut(int chunkBytes, TileLimits tiles) {}

  private static final List<Cut> CUTS =
      List.of(
          new Cut(1 << 20, TileLimits.DEFAULT),
          new Cut(1 << 20, new TileLimits(3, 4)),
          new Cut(1, TileLimits.DEFAULT),
          new Cut(23, new TileLimits(1, 5)),
          new Cut(90, new TileLimits(8, 64)));

  /** {@code NAME.xml.xq} has the cases for the document {@code NAME.xml}. */
  static Stream<String> caseFiles() throws IOException {
    try (Stream<Path> files = Files.list(CASES)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".xq"))
          .sorted()
          .toList()
          .stream();
    }
  }

  @ParameterizedTest
  @MethodSource("caseFiles")
  void casesHaveTheirAnswers(String file) throws IOException {
    check(Files.readString(CASES.resolve(file)), CASES, List.of(file.replace(".xq", "")));
  }

  /**
   * A block of {@code xquery} names its document, in docs/examples, after the language. Others may
   * follow, after commas.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "reference/queries.md",
        "reference/values.md",
        "reference/functions.md",
        "reference/limits.md",
        "guide/cookbook.md",
        "reference/departures.md",
        "reference/windows.md",
        "reference/dates.md"
      })
  void theDocsAreRight(String page) throws IOException {
    checkBlocks(DOCS.resolve(page));
  }

  @Test
  void moreCasesOnTheDocsDocumentsHaveTheirAnswers() throws IOException {
    checkBlocks(CASES.resolveSibling("more-examples.md"));
  }

  private static void checkBlocks(Path page) throws IOException {
    List<MatchResult> blocks = BLOCK.matcher(Files.readString(page)).results().toList();
    assertThat(blocks).isNotEmpty();
    for (MatchResult block : blocks) {
      check(block.group(2), DOCS.resolve("examples"), List.of(block.group(1).split(",", -1)));
    }
  }

  private static String nameOf(String file) {
    return file.substring(0, file.indexOf('.'));
  }

  private static void check(String text, Path folder, List<String> files) throws IOException {
    List<MatchResult> examples = EXAMPLE.matcher(text).results().toList();
    assertThat(examples.getLast().end()).as("the end of the last example").isEqualTo(text.length());
    SoftAssertions softly = new SoftAssertions();
    for (Cut cut : CUTS) {
      var documents = new TreeMap<String, LocalDocument>();
      for (String file : files) {
        documents.put(
            nameOf(file),
            LocalIngest.inMemory(
                Files.readAllBytes(folder.resolve(file)),
                IngestOptions.of(Format.ofFileName(file))
                    .withChunkBytes(cut.chunkBytes)
                    .withTiles(cut.tiles)
                    .withThreads(1)));
      }
      LocalSet read =
          files.size() == 1
              ? LocalSet.of(documents.firstEntry().getValue())
              : LocalSet.of(documents, nameOf(files.getFirst()));
      for (MatchResult example : examples) {
        softly
            .assertThat(Answers.of(example.group(1), Map.of(), read))
            .as("%s under %s", example.group(1).strip(), cut)
            .isEqualTo(example.group(2));
      }
    }
    softly.assertAll();
  }
}

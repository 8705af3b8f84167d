package io.spinecut.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Third-party documents, from beside the checkout or from $SPINECUT_CORPUS. */
class CorpusTest {
  private static final Path CORPUS =
      Path.of(Objects.requireNonNullElse(System.getenv("SPINECUT_CORPUS"), "../../shared/corpus"));

  @BeforeEach
  void needsTheCorpus() {
    assumeTrue(Files.exists(CORPUS.resolve("accept.txt")), "no corpus");
  }

  @Test
  void acceptsWhatMustBeAcceptedAsThePeersReadIt() throws IOException {
    List<String> names = Files.readAllLines(CORPUS.resolve("accept.txt"));
    assertThat(names).isNotEmpty();
    for (String name : names) {
      byte[] source = Files.readAllBytes(CORPUS.resolve(name));
      Format format = Format.ofFileName(name);
      assertThat(Cuts.at(source, Outcome.whole(format), 1, 2, 7, 64))
          .as(name)
          .doesNotStartWith("!")
          .isEqualTo(Peers.read(source, format));
    }
  }

  @Test
  void refusesWhatMustBeRefused() throws IOException {
    List<String> names = Files.readAllLines(CORPUS.resolve("reject.txt"));
    assertThat(names).isNotEmpty();
    for (String name : names) {
      byte[] source = Files.readAllBytes(CORPUS.resolve(name));
      assertThat(Cuts.at(source, Outcome.whole(Format.ofFileName(name)), 1, 2, 7, 64))
          .as(name)
          .matches("(?s)![A-Z_]+ Line \\d+, byte \\d+: .+");
    }
  }

  @Test
  void readsRealDocumentsInChunksInRangesAndBackFromExport() throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(CORPUS.resolve("real"))) {
      files = all.filter(file -> Files.isRegularFile(file) && !file.endsWith("dblp.dtd")).toList();
    }
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] source = Files.readAllBytes(file);
      Format format = Format.ofFileName(file.toString());
      Path dtd = file.resolveSibling("dblp.dtd");
      IngestOptions options =
          Outcome.whole(format).withDtd(Files.exists(dtd) ? Files.readAllBytes(dtd) : null);
      String outcome = Cuts.at(source, options, 1 + source.length / 500, 65_537);
      assertThat(Outcome.isRefusal(outcome)).as("%s: %.200s", file, outcome).isFalse();
      // Woodstox is given no DTD, and refuses the file that misstates its encoding.
      if (options.dtd() == null && !file.endsWith("columnstore_index_merge.sqlplan")) {
        Cuts.assertSame(outcome, Peers.read(source, format), file + " beside the peer");
      }
      var ranges = new RangeIngest(source, options);
      Cuts.assertSame(ranges.outcome(source.length / 16 + 1), outcome, file + " in ranges");
      assertThat(ranges.refuted()).as("wrong guesses in %s", file).isZero();
      byte[] exported = Outcome.exported(source, options);
      Cuts.assertSame(Outcome.of(exported, Outcome.whole(format)), outcome, file + " exported");
    }
  }
}

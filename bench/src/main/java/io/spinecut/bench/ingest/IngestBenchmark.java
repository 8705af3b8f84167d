package io.spinecut.bench.ingest;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.Splitter;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;

/**
 * Times a whole ingest on one thread (split, tokenize, encode, move runs, seal) beside Aalto or
 * Jackson parsing the same bytes, all in memory. Rounds alternate, and the median counts.
 *
 * <p>Arguments: megabytes per document (default 128), then shapes or files (default every shape).
 */
public final class IngestBenchmark {
  private static final int WARM_UP_ROUNDS = 2;
  private static final int ROUNDS = 5;

  private final PeerParsers peers = new PeerParsers();
  private double worstRatio = Double.MAX_VALUE;

  private IngestBenchmark() {}

  public static void main(String[] args) throws Exception {
    long bytes = (args.length > 0 ? Long.parseLong(args[0]) : 128) * 1_000_000;
    List<String> subjects =
        args.length > 1
            ? List.of(args).subList(1, args.length)
            : Arrays.stream(Shape.values()).map(Shape::toString).toList();
    long seed = RandomGenerator.getDefault().nextLong();
    System.out.println(
        "MB/s on one thread; the peer is Aalto or Jackson, parsing only; seed " + seed);
    System.out.println(
        "document         format bytewise    split   ingest     peer  ratio  stored");
    var benchmark = new IngestBenchmark();
    for (String subject : subjects) {
      if (Files.isRegularFile(Path.of(subject))) {
        Path file = Path.of(subject);
        benchmark.measure(
            file.getFileName() + "", Format.ofFileName(subject), Files.readAllBytes(file));
        continue;
      }
      for (Notation notation : List.of(Notation.XML, Notation.JSON)) {
        var document = SyntheticDocument.ofSize(Shape.named(subject), notation, bytes, 0, seed);
        benchmark.measure(subject, Format.parse(notation.toString()), document.toBytes());
      }
    }
    System.out.printf(Locale.ROOT, "worst ingest / peer: %.2f%n", benchmark.worstRatio);
  }

  private void measure(String name, Format format, byte[] source) throws Exception {
    IngestOptions options = IngestOptions.of(format).withThreads(1);
    Manifest manifest = LocalIngest.inMemory(source, options).manifest();
    boolean xml = format == Format.XML;
    Callable<Long> peer = () -> xml ? peers.aalto(source) : peers.jackson(source);
    if (peer.call() + (format == Format.JSONL ? 1 : 0) != manifest.elements()) {
      throw new IllegalStateException(name + ": the peer counts other elements");
    }
    double[] speeds =
        speeds(
            source.length,
            List.of(
                () -> xml ? BytewiseSkim.xmlDepth(source) : BytewiseSkim.jsonDepth(source),
                () -> split(source, options),
                () -> LocalIngest.inMemory(source, options).manifest().elements(),
                peer));
    worstRatio = Math.min(worstRatio, speeds[2] / speeds[3]);
    System.out.printf(
        Locale.ROOT,
        "%-16.16s %-6s %8.0f %8.0f %8.0f %8.0f %6.2f %6.1f%%%n",
        name,
        format,
        speeds[0],
        speeds[1],
        speeds[2],
        speeds[3],
        speeds[2] / speeds[3],
        100.0 * manifest.storedBytes() / source.length);
  }

  private double[] speeds(long bytes, List<Callable<Long>> contenders) throws Exception {
    double[][] rounds = new double[contenders.size()][ROUNDS];
    for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
      for (int i = 0; i < contenders.size(); i++) {
        long start = System.nanoTime();
        peers.characters += contenders.get(i).call();
        rounds[i][Math.max(0, round)] = 1e3 * bytes / (System.nanoTime() - start);
      }
    }
    return Arrays.stream(rounds)
        .mapToDouble(times -> Arrays.stream(times).sorted().toArray()[ROUNDS / 2])
        .toArray();
  }

  private static long split(byte[] source, IngestOptions options) throws IOException {
    Splitter splitter =
        Splitter.open(
            new ByteArrayInputStream(source), options.format(), null, options.chunkBytes());
    long slices = 0;
    while (splitter.next() != null) {
      slices++;
    }
    return slices;
  }
}

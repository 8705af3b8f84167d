package io.spinecut.bench.ingest;

import io.spinecut.bench.engine.Cpu;
import io.spinecut.bench.engine.Documents;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.Splitter;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times a whole ingest on one thread (split, tokenize, encode, move runs, seal) beside Aalto or
 * Jackson parsing the same bytes, all in memory. Rounds alternate, and medians count: the ratio is
 * that of the rounds' ratios, since a shared host's speed drifts. Time is the thread's CPU time,
 * which leaves out a busy host's waits, and the collector's work.
 */
@Command(
    description = "Time ingest on one thread beside Aalto and Jackson, and show the stored size.",
    footer = {
      "  spinecut bench ingest --shapes random,threads",
      "  spinecut bench ingest dump.xml"
    })
public final class IngestSpeedCommand extends BaseCommand {

  private static final int WARM_UP_ROUNDS = 2;
  private static final int ROUNDS = 7;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each document, under 2GB. Default: 128MB.")
  long bytes = 128_000_000;

  @Option(names = "--shapes", paramLabel = "SHAPE", split = ",", description = "Default: all.")
  List<Shape> shapes = List.of(Shape.values());

  @Parameters(paramLabel = "FILE", description = "Files to time instead of the shapes.")
  List<Path> files = List.of();

  private final PeerParsers peers = new PeerParsers();
  private double worstRatio = Double.MAX_VALUE;

  public IngestSpeedCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    long seed = RandomGenerator.getDefault().nextLong();
    terminal.println(
        "MB a CPU second on one thread; the peer is Aalto or Jackson, parsing only; seed " + seed);
    terminal.println("document         format bytewise    split   ingest     peer  ratio  stored");
    for (Path file : files) {
      measure(
          file.getFileName() + "", Format.ofFileName(file.toString()), Files.readAllBytes(file));
    }
    for (Shape shape : files.isEmpty() ? shapes : List.<Shape>of()) {
      for (Notation notation : List.of(Notation.XML, Notation.JSON)) {
        var document = SyntheticDocument.ofSize(shape, notation, bytes, 0, seed);
        measure(shape.toString(), Documents.format(document), document.toBytes());
      }
    }
    terminal.println(String.format(Locale.ROOT, "worst ingest / peer: %.2f", worstRatio));
  }

  /** Something timed, which returns a result so that its work can't be optimized away. */
  private interface Contender {
    long call() throws IOException;
  }

  private void measure(String name, Format format, byte[] source) throws IOException {
    IngestOptions options = IngestOptions.of(format).withThreads(1);
    Manifest manifest = LocalIngest.inMemory(source, options).manifest();
    boolean xml = format == Format.XML;
    Contender peer = () -> xml ? peers.aalto(source) : peers.jackson(source);
    if (peer.call() + (format == Format.JSONL ? 1 : 0) != manifest.elements()) {
      throw new IllegalStateException(name + ": the peer counts other elements");
    }
    double[][] speeds =
        speeds(
            source.length,
            List.of(
                () -> xml ? BytewiseSkim.xmlDepth(source) : BytewiseSkim.jsonDepth(source),
                () -> split(source, options),
                () -> LocalIngest.inMemory(source, options).manifest().elements(),
                peer));
    double[] ratios = new double[ROUNDS];
    Arrays.setAll(ratios, round -> speeds[2][round] / speeds[3][round]);
    worstRatio = Math.min(worstRatio, median(ratios));
    terminal.println(
        String.format(
            Locale.ROOT,
            "%-16.16s %-6s %8.0f %8.0f %8.0f %8.0f %6.2f %6.1f%%",
            name,
            format,
            median(speeds[0]),
            median(speeds[1]),
            median(speeds[2]),
            median(speeds[3]),
            median(ratios),
            100.0 * manifest.storedBytes() / source.length));
  }

  private double[][] speeds(long bytes, List<Contender> contenders) throws IOException {
    double[][] rounds = new double[contenders.size()][ROUNDS];
    for (int round = -WARM_UP_ROUNDS; round < ROUNDS; round++) {
      for (int i = 0; i < contenders.size(); i++) {
        double start = Cpu.millis();
        peers.characters += contenders.get(i).call();
        rounds[i][Math.max(0, round)] = bytes / 1e3 / (Cpu.millis() - start);
      }
    }
    return rounds;
  }

  private static double median(double[] rounds) {
    return new Waits(Arrays.stream(rounds)).median();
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

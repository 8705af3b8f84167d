package io.spinecut.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.bench.analysts.AskedDocument;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Parts;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.reference.workload.QuerySet;
import io.spinecut.reference.workload.Workload;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.synthetic.dump.Dump;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stores a run's documents, or this machine's share of them, and works out their answers. */
final class Archivist {
  private final SpinecutClient client;
  private final TestbedOptions options;
  private final Terminal terminal;
  private final List<String> stored = new ArrayList<>();

  Archivist(SpinecutClient client, TestbedOptions options, Terminal terminal) {
    this.client = client;
    this.options = options;
    this.terminal = terminal;
  }

  /**
   * Stores those of the documents that aren't there yet, one at a time, and then works out their
   * answers, so that neither that nor another ingest disturbs a measurement.
   */
  List<Specimen> store(List<? extends GeneratedDocument> documents)
      throws IOException, InterruptedException {
    List<Specimen> specimens = options.chosen(documents).stream().map(this::specimen).toList();
    if (options.await) {
      terminal
          .err()
          .println("Working out the answers, and waiting for others to store the documents...");
      workOutAnswers(specimens);
      await(specimens.stream().map(Specimen::name).toList());
    }
    Set<String> present = present();
    var table =
        new TextTable("document", "source", "nodes", "depth", "chunks", "stored", "ingest MB/s");
    for (Specimen specimen : specimens) {
      String rate = present.add(specimen.name()) ? ingest(specimen) : "";
      DocumentVersion version = client.describe(specimen.name(), null);
      long bytes = version.json().count("sourceBytes");
      table.row(
          specimen.document().kind(),
          ByteSize.format(bytes),
          version.nodes(),
          version.depth(),
          version.chunks(),
          String.format(Locale.ROOT, "%.1f%%", 100.0 * version.json().count("storedBytes") / bytes),
          rate);
    }
    terminal.println("");
    table.print(terminal);
    if (!options.ingestOnly) {
      terminal.err().println("Working out the answers...");
      workOutAnswers(specimens);
    }
    return specimens;
  }

  private Specimen specimen(GeneratedDocument document) {
    return new Specimen(name(document), document, () -> answers(document));
  }

  private static String name(GeneratedDocument document) {
    return "bench-" + document.label();
  }

  private QuerySet answers(GeneratedDocument document) {
    if (document instanceof AskedDocument asked) {
      return asked.queries();
    }
    if (document instanceof Dump dump) {
      return new DumpWorkload(dump, options.answers);
    }
    SyntheticDocument shape = (SyntheticDocument) document;
    return isAnsweredInParts(shape)
        ? Workload.ofPartials(
            shape,
            IntStream.range(0, options.parts).mapToObj(part -> fetchPartial(shape, part)).toList())
        : Workload.of(shape, options.answers);
  }

  /** A pass over a dump takes every core by itself, and some memory for each. */
  private static void workOutAnswers(List<Specimen> specimens) {
    boolean dumps =
        specimens.stream()
            .anyMatch(specimen -> !(specimen.document() instanceof SyntheticDocument));
    (dumps ? specimens.stream() : specimens.parallelStream()).forEach(Specimen::workload);
  }

  /** Returns the MB/s of this machine. */
  private String ingest(Specimen specimen) {
    terminal.err().println("Storing " + specimen.document().kind() + "...");
    Specimen.Ingest ingest;
    if (options.parts == 1 && specimen.document() instanceof SyntheticDocument) {
      ingest = specimen.ingest(client);
    } else {
      if (specimen.document() instanceof SyntheticDocument shape && isAnsweredInParts(shape)) {
        storePartial(shape);
      }
      Upload upload =
          specimen.uploadInParts(new Parts(options.part - 1, options.parts, options.connections));
      ingest =
          Specimen.ingest(client, options.parts == 1 ? upload : upload.withId(specimen.name()));
    }
    stored.add(specimen.name());
    return Long.toString(Math.round(ingest.bytes() / 1e6 / ingest.seconds()));
  }

  private boolean isAnsweredInParts(SyntheticDocument shape) {
    return options.parts > 1 && shape.spines() > 1;
  }

  private String partialName(SyntheticDocument shape, int part) {
    return "%s-answers-%d-of-%d".formatted(name(shape), part + 1, options.parts);
  }

  /** The machines share nothing but the cluster, so a partial answer goes there, as a document. */
  private void storePartial(SyntheticDocument shape) {
    byte[] json =
        Arrays.toString(Workload.partial(shape, options.part - 1, options.parts)).getBytes(UTF_8);
    client.ingest(
        Upload.of(
            partialName(shape, options.part - 1),
            "json",
            Source.of(new ByteArrayInputStream(json))));
  }

  private long[] fetchPartial(SyntheticDocument shape, int part) {
    String name = partialName(shape, part);
    try {
      if (options.await) {
        await(List.of(name));
      }
      try (InputStream json = client.export(name, null)) {
        String numbers = new String(json.readAllBytes(), UTF_8).replaceAll("[\\[\\]\\s]", "");
        return Stream.of(numbers.split(",", -1)).mapToLong(Long::parseLong).toArray();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + name, e);
    }
  }

  private void await(List<String> names) throws InterruptedException {
    while (!present().containsAll(names)) {
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Set<String> present() {
    return client.documents().stream().map(DocumentVersion::document).collect(Collectors.toSet());
  }

  /** Removes the documents that this run stored, unless it was told to leave them. */
  void removeStored() {
    if (!options.keep && !options.ingestOnly) {
      stored.forEach(client::remove);
    }
    stored.clear();
  }
}

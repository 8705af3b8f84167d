package io.spinecut.bench.load;

import io.spinecut.cli.ByteSize;
import io.spinecut.cli.ClusterAccess;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.UsageException;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.SpinecutClient;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cluster under measurement, whether it was started for the purpose or was running. */
public final class Testbed implements AutoCloseable {
  private final Terminal terminal;
  private final TestbedOptions options;
  private final @Nullable TemporaryCluster temporary;
  private final @Nullable LocalCluster local;
  private final ClientSettings settings;
  private final SpinecutClient client;
  private final List<String> stored = new ArrayList<>();

  /** Connects, or starts a cluster, and states the hardware. */
  public Testbed(Terminal terminal, TestbedOptions options)
      throws IOException, InterruptedException {
    this.terminal = terminal;
    this.options = options;
    ClusterPlan plan =
        ClusterPlan.ofWorkers(options.workers)
            .withCoordinators(options.coordinators)
            .withSizing(options.sizing.sizing());
    if (options.dir != null || terminal.variable("SPINECUT_URL").isPresent()) {
      temporary = null;
      settings = ClusterAccess.settings(terminal, options.dir);
      local = options.dir == null ? null : new LocalCluster(options.dir, plan.detach());
    } else if (options.ingestOnly || options.keep || options.await) {
      throw new UsageException("--ingest-only, --await and --keep need --dir or SPINECUT_URL");
    } else {
      terminal.err().println("Starting a cluster in " + options.scratch + "...");
      temporary = TemporaryCluster.start(options.scratch, plan);
      local = temporary.cluster();
      settings = local.clientSettings();
    }
    client = new SpinecutClient(settings);
    describe();
  }

  private void describe() throws IOException {
    var workers = client.status().nodes().stream().filter(n -> n.role().equals("worker")).toList();
    JvmSizing host = JvmSizing.forThisHost();
    terminal.println(
        "%d workers and %d coordinators; seed %d. This host%s has %d cores and %s of memory."
            .formatted(
                workers.size(),
                settings.urls().size(),
                options.seed,
                local == null ? ", which drives the load," : ", which runs them and the load,",
                host.cores(),
                ByteSize.format(host.memoryBytes())));
    terminal.println("Figures a core assume that the workers have " + cores() + " (see --cores).");
  }

  public SpinecutClient client() {
    return client;
  }

  public ClientSettings settings() {
    return settings;
  }

  public long seed() {
    return options.seed;
  }

  QuerySupply newSupply() {
    return new QuerySupply(options.seed, options.skip);
  }

  public boolean ingestOnly() {
    return options.ingestOnly;
  }

  /** The cores that the workers can keep busy. For a cluster started by others, {@code --cores}. */
  public int cores() {
    JvmSizing sizing = options.sizing.sizing();
    int threads = options.workers * sizing.threadsPerWorker(options.workers);
    return temporary == null ? sizing.cores() : Math.min(threads, JvmSizing.forThisHost().cores());
  }

  /** 100 MB a core, and 1 GB at most. */
  long defaultBytes() {
    return Math.min(10, cores()) * 100_000_000L;
  }

  /** The node processes, to inject faults. */
  public LocalCluster processes() {
    if (local == null) {
      throw new UsageException("faults need a cluster on this host: a new one, or --dir");
    }
    return local;
  }

  /**
   * Stores those of the documents that aren't there yet, one at a time, and then works out their
   * answers, so that neither that nor another ingest disturbs a measurement.
   */
  public List<Specimen> store(List<SyntheticDocument> documents)
      throws IOException, InterruptedException {
    List<Specimen> specimens =
        chosen(documents).stream()
            .map(d -> new Specimen("bench-" + d.label(), d, options.answers))
            .toList();
    if (options.await) {
      await(specimens);
    }
    Set<String> present = present();
    var table =
        new TextTable("document", "source", "nodes", "depth", "chunks", "stored", "ingest MB/s");
    for (Specimen specimen : specimens) {
      String rate = "";
      if (present.add(specimen.name())) {
        terminal.err().println("Storing " + label(specimen) + "...");
        Specimen.Ingest ingest = specimen.ingest(client);
        stored.add(specimen.name());
        rate = Long.toString(Math.round(ingest.bytes() / 1e6 / ingest.seconds()));
      }
      DocumentVersion version = client.describe(specimen.name(), null);
      long bytes = version.json().count("sourceBytes");
      table.row(
          label(specimen),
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
      terminal.err().println("Working out the answers sequentially...");
      specimens.parallelStream().forEach(Specimen::workload);
    }
    return specimens;
  }

  private List<SyntheticDocument> chosen(List<SyntheticDocument> documents) {
    if (options.document == 0) {
      return documents;
    }
    if (!options.ingestOnly || options.document < 0 || options.document > documents.size()) {
      throw new UsageException("--document needs --ingest-only, and is 1 to " + documents.size());
    }
    return List.of(documents.get(options.document - 1));
  }

  private void await(List<Specimen> specimens) throws InterruptedException {
    terminal.err().println("Working out the answers while others store the documents...");
    specimens.parallelStream().forEach(Specimen::workload);
    terminal.err().println("Waiting for the documents...");
    while (!present().containsAll(specimens.stream().map(Specimen::name).toList())) {
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Set<String> present() {
    return client.documents().stream().map(DocumentVersion::document).collect(Collectors.toSet());
  }

  public static String label(Specimen specimen) {
    return specimen.document().shape() + "." + specimen.document().notation();
  }

  /** Removes the documents that this run stored, unless it was told to leave them. */
  public void removeStored() {
    if (!options.keep && !options.ingestOnly) {
      stored.forEach(client::remove);
    }
    stored.clear();
  }

  @Override
  public void close() {
    if (temporary != null) {
      temporary.close();
    } else {
      removeStored();
    }
  }
}

package io.spinecut.bench.load;

import static java.util.Objects.requireNonNull;

import io.spinecut.cli.command.ClusterAccess;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.QueryResult;
import io.spinecut.client.Request;
import io.spinecut.client.SpinecutClient;
import io.spinecut.synthetic.GeneratedDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The cluster under measurement, whether it was started for the purpose or was running. */
public final class Testbed implements AutoCloseable {
  private final Terminal terminal;
  private final TestbedOptions options;
  private final boolean startedHere;
  private final Runnable cleanUp;
  private final @Nullable LocalCluster local;
  private final @Nullable OtherBuild otherBuild;
  private final ClientSettings settings;
  private final SpinecutClient client;
  private final Archivist archivist;
  private final Map<String, Double> gigabytes = new ConcurrentHashMap<>();

  /** Connects, or starts a cluster, and states the hardware. */
  public Testbed(Terminal terminal, TestbedOptions options)
      throws IOException, InterruptedException {
    this.terminal = terminal;
    this.options = options;
    options.check();
    ClusterPlan plan =
        ClusterPlan.ofWorkers(options.workers)
            .withCoordinators(options.coordinators)
            .withSizing(options.sizing.sizing());
    startedHere = options.dir == null && terminal.variable("SPINECUT_URL").isEmpty();
    if (!startedHere) {
      cleanUp = this::removeStored;
      settings = ClusterAccess.settings(terminal, options.dir);
      local = options.dir == null ? null : new LocalCluster(options.dir, plan.detach());
      otherBuild =
          options.dir == null || options.otherBuild == null
              ? null
              : new OtherBuild(options.otherBuild, options.dir, options);
    } else if (options.ingestOnly || options.keep || options.await) {
      throw new UsageException("--ingest-only, --await and --keep need --dir or SPINECUT_URL");
    } else {
      terminal.err().println("Starting a cluster in " + options.scratch + "...");
      if (options.otherBuild == null) {
        TemporaryCluster temporary = TemporaryCluster.start(options.scratch, plan);
        otherBuild = null;
        cleanUp = temporary::close;
        local = temporary.cluster();
      } else {
        otherBuild = OtherBuild.start(options.otherBuild, options);
        cleanUp = otherBuild::destroy;
        local = new LocalCluster(otherBuild.dir(), plan);
      }
      settings = local.clientSettings();
    }
    client = new SpinecutClient(settings);
    archivist = new Archivist(client, options, terminal);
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

  /** The token of another user, who may only read. */
  String newReader(String user) {
    Request request = new Request("POST", "admin", "tokens");
    return client.call(request.json(Map.of("user", user, "role", "read")).once()).text("token");
  }

  public long seed() {
    return options.seed;
  }

  @Nullable Path answersFolder() {
    return options.answers;
  }

  QuerySupply newSupply() {
    return new QuerySupply(options.seed, options.skip);
  }

  public boolean keepsDocuments() {
    return options.keep;
  }

  public boolean ingestOnly() {
    return options.ingestOnly;
  }

  /** The cores that the workers can keep busy. For a cluster started by others, {@code --cores}. */
  public int cores() {
    JvmSizing sizing = options.sizing.sizing();
    int threads = options.workers * sizing.threadsPerWorker(options.workers);
    return !startedHere ? sizing.cores() : Math.min(threads, JvmSizing.forThisHost().cores());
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

  /** Starts a killed node again, on the build that it had. */
  void restart(NodeProcess node) throws IOException, InterruptedException {
    if (otherBuild != null) {
      otherBuild.up();
    } else {
      processes().restart(node.id());
    }
  }

  /** Stores those of the documents that aren't there yet, and works out their answers. */
  public List<Specimen> store(List<? extends GeneratedDocument> documents)
      throws IOException, InterruptedException {
    List<Specimen> specimens = archivist.store(documents);
    for (Specimen specimen : specimens) {
      gigabytes.put(
          specimen.name(),
          client.describe(specimen.name(), null).json().count("sourceBytes") / 1e9);
    }
    return specimens;
  }

  Work work(Specimen specimen, QueryResult result) {
    return Work.of(result, requireNonNull(gigabytes.get(specimen.name())));
  }

  /** Removes the documents that this run stored, unless it was told to leave them. */
  public void removeStored() {
    archivist.removeStored();
  }

  @Override
  public void close() {
    cleanUp.run();
  }
}

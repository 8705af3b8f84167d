package io.spinecut.bench.scale;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.query.model.Superstep;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spinecut bench calls}. */
@Command(
    description = {
      "Time supersteps whose tasks do nothing: the fixed cost of a task and of a call.",
      "The scheduler, TLS and the workers' pools are real, and all in this process."
    },
    footer = "  spinecut bench calls --workers 64 --tasks 1,16,128")
public final class CallsCommand extends BaseCommand {
  private static final int THREADS = 2;
  private static final int MESSAGE_BYTES = 24;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 16.")
  private int workers = 16;

  @Option(
      names = "--tasks",
      split = ",",
      paramLabel = "N",
      description = "For each worker. Default: 1,16,128,1024.")
  private List<Integer> taskCounts = List.of(1, 16, 128, 1024);

  @Option(names = "--queries", paramLabel = "N", description = "At once. Default: 1.")
  private int queries = 1;

  @Option(names = "--seconds", paramLabel = "N", description = "For each count, twice. Default: 5.")
  private int seconds = 5;

  /** Each chunk is on three neighbours. */
  private record Ring(List<List<Holder>> groups) implements Locations {
    static Ring of(int workers) {
      return new Ring(
          IntStream.range(0, workers)
              .mapToObj(first ->
                  IntStream.range(first, first + 3)
                      .mapToObj(worker -> new Holder(Integer.toString(worker % workers), THREADS))
                      .toList())
              .toList());
    }

    @Override
    public String upload() {
      return "01900000-0000-7000-8000-000000000000";
    }

    @Override
    public int checksum(int chunk) {
      return chunk;
    }

    @Override
    public long cost(int chunk) {
      return 1;
    }

    @Override
    public List<Holder> holders(int chunk) {
      return groups.get(chunk % groups.size());
    }
  }

  public CallsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (workers < 3
        || seconds < 1
        || queries < 1
        || taskCounts.stream().anyMatch(count -> count < 1)) {
      throw new UsageException("counts must be positive, with 3 workers at least");
    }
    Path secrets = Files.createTempDirectory("spinecut-");
    var _ = ClusterSecrets.create(secrets, List.of());
    NodeIdentity identity = NodeIdentity.load(secrets);
    TemporaryCluster.deleteTree(secrets);
    List<RpcServer> servers = new ArrayList<>();
    List<TaskService> services = new ArrayList<>();
    while (servers.size() < workers) {
      services.add(new TaskService((_, _, _, _) -> new byte[MESSAGE_BYTES], THREADS));
      servers.add(RpcServer.start("127.0.0.1", 0, identity, List.of(services.getLast())));
    }
    List<String> addresses = servers.stream().map(RpcServer::address).toList();
    try (Channels channels = new Channels(identity);
        Dispatcher dispatcher =
            new Dispatcher(
                id -> channels.get(addresses.get(Integer.parseInt(id))), HedgePolicy.DEFAULT)) {
      var _ = measure(dispatcher);
      measure(dispatcher).print(terminal);
    } finally {
      servers.forEach(RpcServer::close);
      services.forEach(TaskService::close);
    }
  }

  private TextTable measure(Dispatcher dispatcher) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var compiler = ManagementFactory.getCompilationMXBean();
    var table = new TextTable("tasks a call", "median ms", "p99 ms", "CPU µs a call", "JIT ms");
    Ring ring = Ring.of(workers);
    for (int count : taskCounts) {
      List<Superstep.Task> tasks =
          IntStream.range(0, count * workers)
              .mapToObj(chunk -> new Superstep.Task(chunk, new byte[MESSAGE_BYTES]))
              .toList();
      long cpuNanos = system.getProcessCpuTime();
      long jitMillis = compiler.getTotalCompilationTime();
      Waits waits;
      try (var threads = Executors.newFixedThreadPool(queries)) {
        var each =
            Stream.generate(() ->
                    CompletableFuture.supplyAsync(() -> repeat(dispatcher, ring, tasks), threads))
                .limit(queries)
                .toList();
        waits = new Waits(each.stream().flatMapToDouble(CompletableFuture::join));
      }
      table.row(
          count,
          Waits.format(waits.median()),
          Waits.format(waits.percentile(99)),
          Waits.format((system.getProcessCpuTime() - cpuNanos) / 1e3 / waits.count() / workers),
          compiler.getTotalCompilationTime() - jitMillis);
    }
    return table;
  }

  private DoubleStream repeat(Dispatcher dispatcher, Ring ring, List<Superstep.Task> tasks) {
    DoubleStream.Builder millis = DoubleStream.builder();
    for (long now = System.nanoTime(), end = now + seconds * 1_000_000_000L; now - end < 0; ) {
      dispatcher.executor("bench", ring).stream(
          new Superstep(1, new byte[200], tasks), (_, _) -> {});
      long before = now;
      now = System.nanoTime();
      millis.add((now - before) / 1e6);
    }
    return millis.build();
  }
}

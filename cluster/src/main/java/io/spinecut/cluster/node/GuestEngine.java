package io.spinecut.cluster.node;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.exchange.ExchangeService;
import io.spinecut.cluster.results.ResultWorker;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.upgrade.TaskEngine;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.RunStore;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.format.Chunks;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * This release's engine inside a worker of a neighbouring release, which loads it by name. It has
 * its own groups and connections, and uses that worker's threads, port and files.
 */
public final class GuestEngine implements TaskEngine {
  private final Parts parts = new Parts();
  private final RunStore runs;
  private final TaskRunner runner;
  private final TaskRunner practising = new TaskRunner();
  private final TaskProcess apart;
  private final Cache<Object, Chunk> chunksByMapping =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public GuestEngine(Map<String, String> settings, LongSupplier freeBytes) {
    UnaryOperator<String> setting = name -> requireNonNull(settings.get(name), name);
    NodeIdentity identity = NodeIdentity.load(Path.of(setting.apply(SECRETS)));
    runs =
        new RunStore(
            Path.of(setting.apply(SPILL_FOLDER)), ExchangeSettings.memoryBytes(), freeBytes);
    var exchange =
        parts.add(
            new ExchangeService(
                setting.apply(WORKER), runs, identity, Integer.parseInt(setting.apply(THREADS))));
    Channels transfers = parts.add(Channels.forTransfers(identity));
    runner =
        new TaskRunner(
            ResultWorker.shelvesBeside(Long.parseLong(setting.apply(DISK)), transfers),
            exchange.site());
    apart = parts.add(new TaskProcess(setting.apply(CLASS_PATH)));
  }

  @Override
  public byte[] run(
      byte[] shared,
      int number,
      Object mapping,
      MemorySegment file,
      byte[] input,
      boolean isPractice,
      BooleanSupplier cancelled) {
    Chunk chunk = chunksByMapping.get(mapping, _ -> Chunks.open(file));
    return (isPractice ? practising : runner).run(shared, number, chunk, input, cancelled);
  }

  @Override
  public byte[] runApart(byte[] shared, MemorySegment file, byte[] input) {
    return apart.run(shared, file, input);
  }

  @Override
  public byte[] reduce(byte[] shared, int partition, byte[] input, BooleanSupplier cancelled) {
    return runner.reduce(shared, partition, input, cancelled);
  }

  @Override
  public byte[] merge(byte[] shared, List<byte[]> outputs) {
    return runner.merge(shared, outputs);
  }

  @Override
  public byte[] serve(byte[] request) {
    return runs.serve(request);
  }

  @Override
  public void keep(long exchange) {
    runs.keep(exchange);
  }

  @Override
  public void drop(long exchange) {
    runs.drop(exchange);
  }

  @Override
  public void forget() {
    runner.forget();
    practising.forget();
    chunksByMapping.invalidateAll();
  }

  @Override
  public void close() {
    parts.close();
  }
}

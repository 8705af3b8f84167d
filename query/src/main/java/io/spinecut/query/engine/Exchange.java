package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Spread;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.Buckets;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The driver's half of one query's exchange. It counts receipts, sends out the rounds that merge
 * partitions, and has the tasks whose runs were lost run again. Its other half is a {@link
 * Reduction}.
 */
final class Exchange implements AutoCloseable {
  /** How long a holder may be silent. It doubles with each loss, in case all are merely slow. */
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(300);

  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(10);

  /** How often one round is sent before the query fails, to be retried. */
  private static final int MAX_ATTEMPTS = 12;

  /** Tasks that may have left runs. */
  @FunctionalInterface
  interface Stage {
    /** Runs these tasks again, and gives each one's output to {@link Exchange#replace}. */
    void runAgain(Set<Integer> tasks);
  }

  /** Reads what a task gave, unless it lost an input. */
  @FunctionalInterface
  interface Outputs {
    void read(int task, DataInput in) throws IOException;
  }

  private final Graph graph;
  private final @Nullable Object[] known;
  private final byte[] recipe;
  private final @Nullable ExchangeExecutor executor;
  private final IntSupplier nextSuperstep;
  private final long id = ThreadLocalRandom.current().nextLong();
  private final Map<Integer, Spread> spreads = new HashMap<>();
  private final Map<Integer, Stage> stages = new HashMap<>();

  /** Small tables that go along with spread ones. */
  private final Map<Integer, Spread> unspread = new HashMap<>();

  private final Map<Integer, Integer> partitionsBySource = new HashMap<>();
  private final Set<String> lostHolders = new HashSet<>();
  private Duration patience = FIRST_PATIENCE;
  private boolean opened;

  /** {@code known} is that of the {@link Results}. */
  Exchange(
      Graph graph,
      @Nullable Object[] known,
      byte[] recipe,
      SuperstepExecutor executor,
      IntSupplier nextSuperstep) {
    this.graph = graph;
    this.known = known;
    this.recipe = recipe;
    this.executor = executor instanceof ExchangeExecutor able ? able : null;
    this.nextSuperstep = nextSuperstep;
  }

  boolean isUsed() {
    return !spreads.isEmpty();
  }

  boolean isSpread(int sink) {
    return spreads.containsKey(sink);
  }

  /** Whether tasks that collect these sinks are given a ticket, and so return receipts. */
  boolean concerns(int[] sinks) {
    return executor != null
        && IntStream.of(sinks).anyMatch(sink -> graph.operator(sink) instanceof Partitioned);
  }

  Ticket ticket(boolean again) {
    if (!opened) {
      opened = true;
      executor().open(id);
    }
    ExchangeSettings settings = executor().settings();
    return new Ticket(id, settings.inlineGroups(), settings.runBytes(), again, patience);
  }

  /** Counts the receipts that end a task's output. */
  void count(DataInput in, Stage stage) throws IOException {
    for (Receipt receipt : Receipt.readAll(in)) {
      Spread spread = spreads.computeIfAbsent(receipt.sink(), this::newSpread);
      spread.add(receipt);
      stages.put(receipt.sink(), stage);
      ExchangeSettings settings = executor().settings();
      if (spread.isFarOver(settings.maxGroups())) {
        settings.requireWithinLimits(spread.estimate(), 0);
      }
    }
  }

  /** All the tasks that collect these sinks have counted. */
  void finish(int[] sinks) {
    for (int sink : sinks) {
      if (spreads.get(sink) instanceof Spread spread) {
        spread.addRest((GroupTable) requireNonNull(known[sink]));
      }
    }
  }

  /** Takes the receipts of a task that ran again. */
  void replace(DataInput in) throws IOException {
    for (Receipt receipt : Receipt.readAll(in)) {
      if (spreads.get(receipt.sink()) instanceof Spread spread) {
        spread.replace(receipt);
      }
    }
  }

  /** The stage of a pass, which has its shared bytes written anew with another ticket. */
  Stage stageOf(Superstep pass, Supplier<byte[]> sharedAgain) {
    return chunks -> {
      var tasks = pass.tasks().stream().filter(task -> chunks.contains(task.chunk())).toList();
      executor()
          .streamAvoiding(
              lostHolders,
              new Superstep(pass.number(), sharedAgain.get(), tasks),
              (task, output) -> read(task, Wire.reader(output), (_, in) -> replace(in)));
    };
  }

  /** All of a spread sink's groups, in one table. */
  Object gather(int sink) {
    if (spreadOf(sink).isFarOver(GroupTable.MAX_GROUPS)) {
      throw GroupTable.tooMany(GroupTable.MAX_GROUPS, GroupTable.MAX_KEY_BYTES);
    }
    int[] only = {sink};
    return new Round(only, Map.of(), only, partitions(only)).run()[0];
  }

  /** Collects some sinks over a source's groups. Each is then known, or spread. */
  void reduce(int source, int[] parted, Map<Integer, Object> whole, int[] targets) {
    int partitions = partitionsBySource.computeIfAbsent(source, _ -> partitions(parted));
    Object[] results = new Round(parted, whole, targets, partitions).run();
    for (int at = 0; at < targets.length; at++) {
      known[targets[at]] = results[at];
    }
    finish(targets);
  }

  /** As few as keep the workers busy, unless those would be too large. */
  private int partitions(int[] parted) {
    long footprint = 0;
    long useful = 0;
    for (int sink : parted) {
      footprint += spreadOf(sink).footprint();
      useful += spreadOf(sink).usefulReducers();
    }
    long small = Math.ceilDiv(footprint, executor().settings().partitionBytes());
    return Math.clamp(Math.max(small, Math.min(useful, executor().reducers())), 1, Buckets.COUNT);
  }

  private Spread spreadOf(int sink) {
    if (spreads.get(sink) instanceof Spread spread) {
      return spread;
    }
    return unspread.computeIfAbsent(
        sink,
        _ -> {
          Spread spread = newSpread(sink);
          spread.addRest((GroupTable) requireNonNull(known[sink]));
          return spread;
        });
  }

  private Spread newSpread(int sink) {
    return new Spread((Partitioned) graph.operator(sink), id);
  }

  /** The output of a task that fetches: what it writes, or else the holder that it lost. */
  static byte[] output(Wire.Writer task) {
    try {
      return Wire.encode(out -> {
        out.writeBoolean(false);
        task.write(out);
      });
    } catch (LostInput loss) {
      return Wire.encode(out -> {
        out.writeBoolean(true);
        Wire.writeString(out, loss.holder());
      });
    }
  }

  /** Sends tasks that fetch from some tables, until each has had all of its inputs. */
  private void untilDone(
      int[] tables, Set<Integer> tasks, BiConsumer<List<Integer>, Receiver> send, Outputs outputs) {
    Set<Integer> left = new TreeSet<>(tasks);
    for (int attempt = 1; !left.isEmpty(); attempt++) {
      if (attempt > MAX_ATTEMPTS) {
        throw LostInput.error("workers keep losing the query's groups: " + lostHolders);
      }
      IntStream.of(tables).forEach(this::restore);
      List<Integer> sent = List.copyOf(left);
      Set<String> lost = new HashSet<>();
      Outputs unlessLost =
          (task, in) -> {
            if (in.readBoolean()) {
              lost.add(Wire.readString(in));
            } else {
              left.remove(task);
              outputs.read(task, in);
            }
          };
      send.accept(sent, (at, output) -> read(sent.get(at), Wire.reader(output), unlessLost));
      if (!lost.isEmpty()) {
        lostHolders.addAll(lost);
        spreads.values().forEach(spread -> lost.forEach(spread::lose));
        patience = Collections.min(List.of(patience.multipliedBy(2), LONGEST_PATIENCE));
      }
    }
  }

  private void restore(int sink) {
    Spread spread = spreadOf(sink);
    while (!spread.lost().isEmpty()) {
      Set<Integer> lost = spread.lost();
      int before = lostHolders.size();
      requireNonNull(stages.get(sink)).runAgain(lost);
      if (lostHolders.size() == before && spread.lost().containsAll(lost)) {
        throw LostInput.error("the query's groups were lost, and weren't made again");
      }
    }
  }

  private static void read(int task, DataInput in, Outputs outputs) {
    try {
      outputs.read(task, in);
    } catch (IOException e) {
      throw new UncheckedIOException("a task's output is malformed", e);
    }
  }

  /** One task for each partition of some tables. */
  private final class Round implements Stage {
    private final int[] parted;
    private final Map<Integer, Object> whole;
    private final int[] targets;
    private final int partitions;
    private final int number = nextSuperstep.getAsInt();

    Round(int[] parted, Map<Integer, Object> whole, int[] targets, int partitions) {
      this.parted = parted;
      this.whole = whole;
      this.targets = targets;
      this.partitions = partitions;
    }

    Object[] run() {
      Object[] results = IntStream.of(targets).mapToObj(id -> graph.sink(id).start()).toArray();
      long[] groups = new long[parted.length];
      long[] keyBytes = new long[parted.length];
      untilDone(
          parted,
          IntStream.range(0, partitions).boxed().collect(Collectors.toSet()),
          (tasks, receiver) -> send(tasks, false, receiver),
          (_, in) -> {
            for (int at = 0; at < parted.length; at++) {
              groups[at] += Wire.readLong(in);
              keyBytes[at] += Wire.readLong(in);
              executor().settings().requireWithinLimits(groups[at], keyBytes[at]);
            }
            for (int at = 0; at < targets.length; at++) {
              results[at] = graph.sink(targets[at]).absorb(results[at], in);
            }
            count(in, this);
          });
      return results;
    }

    @Override
    public void runAgain(Set<Integer> lost) {
      untilDone(
          parted, lost, (tasks, receiver) -> send(tasks, true, receiver), (_, in) -> replace(in));
    }

    private void send(List<Integer> wanted, boolean again, Receiver receiver) {
      List<Superstep.Task> tasks =
          wanted.stream()
              .map(partition -> new Superstep.Task(partition, input(partition)))
              .toList();
      executor()
          .streamPartitions(lostHolders, new Superstep(number, shared(again), tasks), receiver);
    }

    private byte[] shared(boolean again) {
      return Wire.encode(out -> {
        Wire.writeBytes(out, recipe);
        Ticket.write(ticket(again), out);
        Wire.writeLong(out, partitions);
        Wire.writeLong(out, parted.length);
        for (int sink : parted) {
          Wire.writeLong(out, sink);
          spreadOf(sink).writeHolders(partitions, executor().addresses(), out);
        }
        Wire.writeLong(out, whole.size());
        for (var result : whole.entrySet()) {
          Wire.writeLong(out, result.getKey());
          graph.sink(result.getKey()).write(result.getValue(), out);
        }
        Wire.writeLong(out, targets.length);
        for (int sink : targets) {
          Wire.writeLong(out, sink);
        }
      });
    }

    private byte[] input(int partition) {
      return Wire.encode(out -> {
        for (int sink : parted) {
          spreadOf(sink).rest(Buckets.partition(partition, partitions)).write(out);
        }
      });
    }
  }

  private ExchangeExecutor executor() {
    return requireNonNull(executor);
  }

  @Override
  public void close() {
    if (opened) {
      executor().release(id, isUsed());
    }
  }
}

package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.exchange.DriverAsker;
import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.Forwarding;
import io.spinecut.query.exchange.Inquiries;
import io.spinecut.query.exchange.Losses;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.query.exchange.Lots;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.exchange.Receipt;
import io.spinecut.query.exchange.Spread;
import io.spinecut.query.exchange.Stripes;
import io.spinecut.query.exchange.Ticket;
import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyFilter;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.model.SuperstepExecutor.Receiver;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.SentRows;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The driver's half of one query's exchange. It knows where each sink's groups are, starts the
 * {@link Round}s that merge them, and has the tasks whose runs were lost run again.
 */
final class Exchange implements AutoCloseable {
  /**
   * How long a holder may be silent. It doubles with each loss, in case all are merely slow, and is
   * at least a quarter of the query's time so far, since a loss repeats some of that.
   */
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(300);

  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(10);

  /** How often the same tasks are sent before the query fails, to be retried. */
  private static final int MAX_ATTEMPTS = 12;

  // About the most that comes to the driver from all workers together. Its one thread takes as long
  // to merge so many groups as a round does.
  private static final int MOST_INLINE = 100_000;
  private static final long MOST_INLINE_BYTES = 128_000_000;

  /** Each worker may return so many more, since a round takes longer with more of them. */
  private static final int LEAST_INLINE = 200;

  /** Groups that take more than this each count as several of those that a worker may return. */
  private static final long USUAL_GROUP_BYTES = 200;

  /** From here on a partition's calls cost more than a larger table's misses in the cache. */
  private static final int MANY_REDUCERS = 24;

  /**
   * To keep one in so many of the groups that a worker may return costs a task as much as a pass.
   */
  private static final int WORTH_A_PASS = 10;

  /** Reads what a task gave, unless it lost an input. */
  @FunctionalInterface
  interface Outputs {
    void read(int task, DataInput in) throws IOException;
  }

  private final Graph graph;

  /** The results that are finished. Of a sink that is spread, the groups that tasks returned. */
  private final @Nullable Object[] finished;

  private final byte[] recipe;
  private final @Nullable ExchangeExecutor executor;
  private final ToIntFunction<Purpose> nextSuperstep;
  private final long id = ThreadLocalRandom.current().nextLong();
  private final long startNanos = System.nanoTime();
  private final List<Lots> all = new ArrayList<>();

  /** By sink. */
  private final Map<Integer, Spread> spreads = new HashMap<>();

  /** The driver's own tables that go along with spread ones, or are too large to send. */
  private final Map<Integer, Spread> unspread = new HashMap<>();

  private final Map<Integer, List<Spread>> answers = new HashMap<>();
  private final Map<Integer, Integer> partitionsBySource = new HashMap<>();
  private final Map<Integer, Long> sendLimits = new HashMap<>();
  private final Losses losses = new Losses();
  private Duration patience = FIRST_PATIENCE;
  private int sendings;

  Exchange(
      Graph graph,
      byte[] recipe,
      SuperstepExecutor executor,
      ToIntFunction<Purpose> nextSuperstep) {
    this.graph = graph;
    this.finished = new Object[graph.size()];
    this.recipe = recipe;
    this.executor = executor instanceof ExchangeExecutor able ? able : null;
    this.nextSuperstep = nextSuperstep;
  }

  boolean isFinished(int sink) {
    return finished[sink] != null;
  }

  /** What the driver has of a finished sink, which is all of it unless it is spread. */
  Object returned(int sink) {
    return requireNonNull(finished[sink]);
  }

  boolean isSpread(int sink) {
    return spreads.containsKey(sink);
  }

  /** Of a sink that is spread. */
  long estimateGroups(int sink) {
    return spreadOf(sink).estimate();
  }

  /** Whether its tasks so far have kept so many of a sink's groups, and each a good number. */
  boolean hasManyGroups(int sink, long least) {
    return spreads.get(sink) instanceof Spread spread
        && spread.groupsOfATask() >= executor().settings().inlineGroups() / WORTH_A_PASS
        && spread.estimate() >= least;
  }

  /** Of a finished sink, wherever its groups are. */
  boolean isTooLargeToSend(int sink) {
    if (executor == null || !(graph.operator(sink) instanceof Partitioned kind) || kind.isSmall()) {
      return false;
    }
    long footprint =
        spreads.get(sink) instanceof Spread spread
            ? spread.footprint()
            : ((GroupTable) returned(sink)).footprint();
    return footprint
        > Math.min(
            executor.settings().broadcastBytes(), sendLimits.getOrDefault(sink, Long.MAX_VALUE));
  }

  /** Lowers the size from which a finished sink {@link #isTooLargeToSend}, and returns that. */
  boolean withholdIfOver(int sink, long bytes) {
    sendLimits.merge(sink, bytes, Math::min);
    return isTooLargeToSend(sink);
  }

  /** How workers are to hold some sinks' results for the others, or null if they aren't. */
  @Nullable Stripes stripesOf(List<Integer> sinks, int length) {
    boolean hasKeys =
        sinks.stream()
            .anyMatch(it ->
                graph.operator(it) instanceof Partitioned || returned(it) instanceof KeyFilter);
    return executor != null && hasKeys
        ? Stripes.of(length, executor.workers(), executor.settings())
        : null;
  }

  /** Tasks are about to ask for a sink's keys. */
  void expectQuestions(int sink) {
    var _ = spreadOf(sink);
  }

  /** Whether tasks that collect these sinks may keep groups. */
  boolean concerns(int[] sinks) {
    return executor != null
        && IntStream.of(sinks).anyMatch(sink -> graph.operator(sink) instanceof Partitioned);
  }

  ExchangeExecutor executor() {
    return requireNonNull(executor);
  }

  int workers() {
    return executor == null ? 1 : Math.max(1, executor.workers());
  }

  UnaryOperator<String> addresses() {
    return executor().addresses();
  }

  Set<String> avoidedWorkers() {
    return losses.avoided();
  }

  int nextSuperstep(Purpose purpose) {
    return nextSuperstep.applyAsInt(purpose);
  }

  /** A superstep's shared bytes: the recipe, and then the rest. */
  byte[] shared(Wire.Writer rest) {
    return Wire.encode(out -> {
      Wire.writeBytes(out, recipe);
      rest.write(out);
    });
  }

  Ticket ticket(boolean again) {
    if (sendings++ == 0) {
      executor().open(id);
    }
    ExchangeSettings settings = executor().settings();
    int workers = Math.max(1, executor().workers());
    int groups = Math.min(settings.inlineGroups(), MOST_INLINE / workers + LEAST_INLINE);
    long bytes = Math.min(USUAL_GROUP_BYTES * settings.inlineGroups(), MOST_INLINE_BYTES / workers);
    return new Ticket(id, sendings, groups, bytes, settings.runBytes(), again, patience());
  }

  private Duration patience() {
    long nanos = Math.max(patience.toNanos(), (System.nanoTime() - startNanos) / 4);
    return Duration.ofNanos(Math.min(nanos, LONGEST_PATIENCE.toNanos()));
  }

  /** Counts the receipts that end a task's output. */
  void count(DataInput in, Lots.Stage stage) throws IOException {
    for (Receipt receipt : Receipt.readAll(in)) {
      Spread spread = spreads.computeIfAbsent(receipt.sink(), sink -> spread(sink, stage));
      spread.add(receipt);
      executor().noteHolder(receipt.holder());
      ExchangeSettings settings = executor().settings();
      if (spread.isFarOver(settings.maxGroups())) {
        settings.requireWithinLimits(spread.estimate(), 0);
      }
    }
  }

  /** All the tasks that collect a sink have counted, and together have returned this. */
  void finish(int sink, Object result) {
    if (isFinished(sink)) {
      throw new IllegalStateException(graph.operator(sink).name() + " is collected twice");
    }
    finished[sink] = result;
    if (spreads.get(sink) instanceof Spread spread) {
      spread.addRest((GroupTable) result);
    }
  }

  /** Takes the receipts of a task that ran again. */
  void replace(List<Receipt> receipts) {
    for (Receipt receipt : receipts) {
      if (spreads.get(receipt.sink()) instanceof Spread spread) {
        spread.made().replace(receipt);
      }
    }
  }

  /** All of a spread sink's groups, in one table. */
  Object gather(int sink) {
    List<Integer> only = List.of(sink);
    int partitions = partitions(spreadsOf(only));
    return collect(only, partitions, _ -> true, only, Reduction.gathering(sink), noQuestions())[0];
  }

  private Questioning noQuestions() {
    return new Questioning(this, List.of());
  }

  /** How many partitions a source's groups have, in every round over them. */
  int partitionsOf(int source, List<Integer> parted) {
    return partitionsBySource.computeIfAbsent(source, _ -> partitions(spreadsOf(parted)));
  }

  /** Collects some sinks over a source's groups. Each is then finished. */
  void reduce(
      List<Integer> parted,
      int partitions,
      IntPredicate wanted,
      List<Integer> targets,
      Wire.Writer work,
      Questioning questioning) {
    Object[] results = collect(parted, partitions, wanted, targets, work, questioning);
    for (int at = 0; at < results.length; at++) {
      finish(targets.get(at), results[at]);
    }
  }

  private Object[] collect(
      List<Integer> parted,
      int partitions,
      IntPredicate wanted,
      List<Integer> targets,
      Wire.Writer work,
      Questioning questioning) {
    Object[] results = targets.stream().map(sink -> graph.sink(sink).start()).toArray();
    List<Size> sizes = parted.stream().map(_ -> new Size()).toList();
    Round round =
        new Round(
            Purpose.merging(parted),
            questioning,
            spreadsOf(parted),
            partitions,
            work,
            this::replace);
    round.run(
        wanted,
        (_, in) -> {
          for (Size size : sizes) {
            size.add(in);
          }
          for (int at = 0; at < results.length; at++) {
            results[at] = graph.sink(targets.get(at)).absorb(results[at], in);
          }
          count(in, round);
        });
    return results;
  }

  /** A table's exact size, as its partitions come. */
  private final class Size {
    private long groups;
    private long keyBytes;

    void add(DataInput in) throws IOException {
      groups += Wire.readLong(in);
      keyBytes += Wire.readLong(in);
      executor().settings().requireWithinLimits(groups, keyBytes);
    }
  }

  /** Those that are lost aren't made again: a task that finds no answer asks once more. */
  Spread newQuestions(int sink) {
    return inquiries(sink);
  }

  /** Adds a batch to the {@link #answers}. */
  void answer(int sink, Spread questions) {
    List<Spread> parted = List.of(spreadOf(sink), questions);
    Spread batch = inquiries(sink);
    Round round =
        new Round(
            Purpose.answering(sink),
            noQuestions(),
            parted,
            partitions(parted),
            Reduction.answering(sink, true),
            receipts -> receipts.forEach(batch.made()::replace));
    batch.made().tryAgainWith(round);
    Size size = new Size();
    round.run((_, in) -> {
      size.add(in);
      Receipt.readAll(in).forEach(batch::add);
    });
    bringNear(List.of(batch), questions.makers(), false);
    answers(sink).add(batch);
  }

  /** A table in which the driver can look up a spread sink's keys, at a round for each batch. */
  GroupTable standIn(int sink) {
    return GroupTable.standingFor(
        new DriverAsker(
            sink(sink),
            (asked, answers) -> {
              Spread questions = newQuestions(sink);
              questions.addRest(asked);
              List<Spread> parted = List.of(spreadOf(sink), questions);
              Wire.Writer work = Reduction.answering(sink, false);
              Size size = new Size();
              new Round(
                      Purpose.answering(sink),
                      noQuestions(),
                      parted,
                      partitions(parted),
                      work,
                      _ -> {})
                  .run((_, in) -> {
                    size.add(in);
                    for (int left = Wire.readInt(in); left > 0; left--) {
                      new SentRows().read(Wire.readBytes(in), GroupRows.into(answers));
                    }
                  });
            }));
  }

  /** What a sink's table has for the keys that tasks have asked for so far. */
  List<Spread> answers(int sink) {
    return answers.computeIfAbsent(sink, _ -> new ArrayList<>());
  }

  /** As few as keep the workers busy, unless those would be too large. */
  private int partitions(List<Spread> parted) {
    long footprint = parted.stream().mapToLong(Spread::footprint).sum();
    long useful = parted.stream().mapToLong(Spread::usefulReducers).sum();
    int reducers = executor().reducers();
    long bytes = executor().settings().partitionBytes();
    long small = Math.ceilDiv(footprint, reducers < MANY_REDUCERS ? bytes : 2 * bytes);
    // A few large sets can't be cut up any further.
    small = Math.min(small, 4 * parted.stream().mapToLong(Spread::estimate).sum());
    long wanted = small > reducers ? Math.ceilDiv(small, reducers) * reducers : small;
    return Math.clamp(Math.max(wanted, Math.min(useful, reducers)), 1, Buckets.COUNT);
  }

  private List<Spread> spreadsOf(List<Integer> sinks) {
    return sinks.stream().map(this::spreadOf).toList();
  }

  private Spread spreadOf(int sink) {
    if (spreads.get(sink) instanceof Spread spread) {
      return spread;
    }
    return unspread.computeIfAbsent(
        sink,
        _ -> {
          Spread spread = spread(sink, Lots.Stage.NONE);
          spread.addRest((GroupTable) returned(sink));
          return spread;
        });
  }

  private Spread spread(int sink, Lots.Stage stage) {
    return new Spread(sink(sink), sink, id, newLots(stage));
  }

  private Spread inquiries(int sink) {
    return new Spread(new Inquiries(sink(sink)), Spread.NEVER_MERGED, id, newLots(Lots.Stage.NONE));
  }

  Lots newLots(Lots.Stage stage) {
    if (all.isEmpty()) {
      executor().expectRounds();
    }
    all.add(new Lots(stage));
    return all.getLast();
  }

  /**
   * Forwards those of some tables for which so many readers would make too many calls.
   *
   * @param arePartitions whether the readers can go where their rows are
   */
  void bringNear(List<Spread> tables, int readers, boolean arePartitions) {
    int workers = Math.max(1, executor().reducers());
    int sharing = Math.min(readers, Buckets.COUNT);
    List<Forwarding> hops =
        tables.stream()
            .map(table -> table.hopFor(sharing, arePartitions, workers, executor().settings()))
            .filter(Objects::nonNull)
            .toList();
    if (!hops.isEmpty()) {
      ForwardingRound.run(this, hops);
    }
  }

  private Partitioned sink(int id) {
    return (Partitioned) graph.operator(id);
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
        loss.report().write(out);
      });
    }
  }

  /** Sends tasks that fetch from some tables, until each has had all of its inputs once. */
  void untilDone(
      Supplier<List<Lots>> tables,
      Collection<Integer> tasks,
      BiConsumer<List<Integer>, Receiver> send,
      Outputs outputs) {
    Set<Integer> left = new TreeSet<>(tasks);
    for (int attempt = 1; !left.isEmpty(); attempt++) {
      if (attempt > MAX_ATTEMPTS) {
        throw LostInput.error("workers keep losing the query's groups: " + losses.avoided());
      }
      giveUpSilentHolders(tables.get());
      // Making one table's runs again may show that some of another's are lost.
      for (int tries = 0; tables.get().stream().anyMatch(Lots::hasLost); tries++) {
        if (tries == MAX_ATTEMPTS) {
          throw LostInput.error("the query's groups were lost, and can't be made again");
        }
        tables.get().forEach(Lots::restore);
      }
      List<Integer> sent = List.copyOf(left);
      Set<LostInput.Report> reports = new HashSet<>();
      send.accept(
          sent,
          (at, output) -> {
            DataInput in = Wire.reader(output);
            try {
              if (in.readBoolean()) {
                reports.add(LostInput.Report.read(in));
              } else {
                left.remove(sent.get(at));
                outputs.read(sent.get(at), in);
              }
            } catch (IOException e) {
              throw new UncheckedIOException("a task's output is malformed", e);
            }
          });
      if (!reports.isEmpty()) {
        lose(
            losses.judge(reports, holders -> executor().answering(holders, patience.dividedBy(2))));
      }
    }
  }

  /** Spares the tasks from finding out, each for itself. */
  private void giveUpSilentHolders(List<Lots> tables) {
    Set<String> holders =
        tables.stream().flatMap(Lots::holders).collect(Collectors.toCollection(HashSet::new));
    // Their runs are lost already, or could be made nowhere else.
    holders.removeAll(losses.avoided());
    Set<String> silent = new HashSet<>(executor().doubted(holders));
    // One miss alone may mean that this process stood still.
    for (int pings = 0; pings < 2 && !silent.isEmpty(); pings++) {
      silent.removeAll(executor().answering(Set.copyOf(silent), patience().dividedBy(2)));
    }
    if (!silent.isEmpty()) {
      losses.giveUp(silent);
      lose(silent);
    }
  }

  private void lose(Set<String> holders) {
    all.forEach(lots -> holders.forEach(lots::lose));
    patience = patience().multipliedBy(2);
  }

  @Override
  public void close() {
    if (sendings > 0) {
      executor().release(id, !all.isEmpty());
    }
  }
}

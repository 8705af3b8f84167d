package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.physical.Field;
import io.spinecut.tree.error.SpinecutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits on groups and on disk, with smaller figures than the real ones. */
class ExchangeLimitsTest {
  private static final int KEYS = 30_000;
  private static final int KEY_BYTES = 12;
  private static final int LONG_KEYS_BYTES = 2_000_000;
  private static final String DISTINCT = "count(distinct-values(/r/a/@k))";
  private static final long ANY = Long.MAX_VALUE / 4;

  /** Each key comes twice, in different chunks. */
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          IntStream.range(0, 2 * KEYS)
              .mapToObj(at -> "<a k='key %08d' n='%d'/>".formatted(at % KEYS, at % 50))
              .collect(Collectors.joining("", "<r>", "</r>")),
          IngestOptions.of(Format.XML).withChunkBytes(32 << 10));

  @TempDir Path dir;

  private static LocalExecutor limited(long groups, long keyBytes) {
    var settings = new ExchangeSettings(1_000, 1 << 20, 100_000, 1 << 20, groups, keyBytes);
    return new LocalExecutor(DOCUMENT.chunks(), settings, Site.alone(100_000));
  }

  private static Query.Result run(String query, SuperstepExecutor executor) {
    return Query.parse(query).run(DOCUMENT.manifest(), Page.FIRST, executor);
  }

  private static String scalar(String query, SuperstepExecutor executor) {
    return ((Answer.Scalar) run(query, executor).answer()).value().text();
  }

  private static SpinecutException refusal(SuperstepExecutor executor) {
    return catchThrowableOfType(SpinecutException.class, () -> run(DISTINCT, executor));
  }

  @Test
  void theLimitsAreExact() {
    assertThat(scalar(DISTINCT, limited(KEYS, KEYS * KEY_BYTES))).isEqualTo("" + KEYS);
    for (var executor : List.of(limited(KEYS - 1, ANY), limited(ANY, KEYS * KEY_BYTES - 1))) {
      assertThat(refusal(executor).code()).isEqualTo("TOO_MANY_GROUPS");
    }
  }

  @Test
  void farTooManyAreRefusedBeforeTheDocumentIsRead() {
    var settings = new ExchangeSettings(100, 1 << 20, 100_000, 1 << 20, 500, ANY);
    RunStore runs = new RunStore(dir, 0, () -> Long.MAX_VALUE);
    ForkJoinPool oneThread = new ForkJoinPool(1);
    try (oneThread) {
      var executor = new LocalExecutor(DOCUMENT.chunks(), settings, Site.alone(runs));
      assertThat(oneThread.submit(() -> refusal(executor).code()).join())
          .isEqualTo("TOO_MANY_GROUPS");
    }
    assertThat(runs.usage().spilledBytes()).isLessThan(KEYS * KEY_BYTES / 2);
  }

  @Test
  void aFullDiskIsRetryableAndLeavesNothingBehind() {
    AtomicLong free = new AtomicLong();
    RunStore runs = new RunStore(dir, 100_000, free::get);
    var executor =
        new LocalExecutor(DOCUMENT.chunks(), limited(ANY, ANY).settings(), Site.alone(runs));
    SpinecutException full = refusal(executor);
    assertThat(full.code()).isEqualTo("DISK_FULL");
    assertThat(full.retryable()).isTrue();
    assertThat(runs.usage()).isEqualTo(new RunStore.Usage(0, 0, 0, 0));

    free.set(Long.MAX_VALUE);
    assertThat(scalar(DISTINCT, executor)).isEqualTo("" + KEYS);
    assertThat(runs.usage().spilledBytes()).isPositive();
    assertThat(runs.usage().exchanges()).isZero();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void runsTakeAtMostHalfOfTheFreeSpace() {
    AtomicLong free = new AtomicLong(100);
    Grouping kind = new Grouping(Logic.TRUE, List.of(Field.EMPTY), List.of());
    try (RunStore runs = new RunStore(dir, 0, free::get)) {
      runs.put(1, runs.newLot(), kind, new byte[30], 30);
      free.addAndGet(-30);
      var refusal =
          catchThrowableOfType(
              SpinecutException.class, () -> runs.put(2, runs.newLot(), kind, new byte[21], 21));
      assertThat(refusal.code()).isEqualTo("DISK_FULL");
      runs.put(2, runs.newLot(), kind, new byte[20], 20);
      assertThat(runs.usage().diskBytes()).isEqualTo(50);
    }
  }

  @Test
  void fewGroupsTakeNoFurtherRound() {
    assertThat(run("count(distinct-values(/r/a/@n))", limited(ANY, ANY)).supersteps()).isEqualTo(2);
    assertThat(run(DISTINCT, limited(ANY, ANY)).supersteps()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          let $k := /r/a/@k return count(distinct-values($k)[replace(., '0$', 'x') = $k]) | 27000
          count(for $a in /r/a group by $k := $a/@k where $k = /r/a[@n < 25]/@k return 1)  | 15000
          count(for $a in /r/a group by $n := $a/@n where concat('key 0000000', $n) = /r/a/@k return 1) | 10
          sum(for $a in /r/a group by $k := $a/@k let $x := number(substring($k, 5)) * 1000003 \
            group by $g := $x idiv 3000009 return median($x)) idiv 1000003                 | 149995000
          """)
  void groupsThatLookKeysUpStayOnTheWorkers(String query, String answer) {
    var settings = new ExchangeSettings(100, 1 << 20, 400_000, 1_000, ANY, ANY);
    var executor = new Metered(new LocalExecutor(DOCUMENT.chunks(), settings, Site.alone(100_000)));
    assertThat(scalar(query, executor)).isEqualTo(answer);
    assertThat(executor.bytes).as("bytes to the driver").hasValueLessThan(4 * KEYS);
  }

  @Test
  void aLatePageOfGroupsIsLeftToAStoredResult() {
    Query query = Query.parse("for $a in /r/a group by $k := $a/@k return $k");
    var refusal =
        catchThrowableOfType(
            SpinecutException.class,
            () -> query.run(DOCUMENT.manifest(), new Page(99_991, 10), limited(ANY, ANY)));
    assertThat(refusal.code()).isEqualTo("PAGE_TOO_FAR");
  }

  @Test
  void aFewLongKeysAreNotSentWhole() {
    Metered executor = joinOnLongKeys(Integer.MAX_VALUE);
    assertThat(executor.bytes).as("bytes to the driver").hasValueGreaterThan(LONG_KEYS_BYTES);
    assertThat(executor.mostShared).hasValueLessThan(LONG_KEYS_BYTES / 10);
  }

  @Test
  void aFewLongKeysStayOnTheWorkers() {
    assertThat(joinOnLongKeys(1_000).bytes).hasValueLessThan(LONG_KEYS_BYTES / 4);
  }

  /** No task has many keys or a large table. */
  private static Metered joinOnLongKeys(int inlineGroups) {
    LocalDocument document =
        LocalIngest.inMemory(
            IntStream.range(0, LONG_KEYS_BYTES / 4_000)
                .mapToObj(at -> "<x id='%04000d' ref='%04000d'/>".formatted(at, 2 * at))
                .map(record -> record.replace("='", "='k"))
                .collect(Collectors.joining("", "<r>", "</r>")),
            IngestOptions.of(Format.XML).withChunkBytes(64 << 10));
    var settings = new ExchangeSettings(inlineGroups, 1 << 20, 400_000, 1 << 20, ANY, ANY);
    var executor = new Metered(new LocalExecutor(document.chunks(), settings, Site.alone(1 << 20)));
    Query join = Query.parse("count(//x[@ref = //x/@id])");
    Answer answer = join.run(document.manifest(), Page.FIRST, executor).answer();
    assertThat(((Answer.Scalar) answer).value().text()).isEqualTo("250");
    return executor;
  }

  /**
   * Adds up the sizes of the outputs of tasks, and notes the most that a pass sends to them all.
   */
  private record Metered(LocalExecutor tasks, AtomicLong bytes, AtomicLong mostShared)
      implements ExchangeExecutor {
    Metered(LocalExecutor tasks) {
      this(tasks, new AtomicLong(), new AtomicLong());
    }

    private Receiver counting(Receiver receiver) {
      return (task, output) -> {
        bytes.addAndGet(output.length);
        receiver.accept(task, output);
      };
    }

    @Override
    public void stream(Superstep superstep, Receiver receiver) {
      mostShared.accumulateAndGet(superstep.shared().length, Math::max);
      tasks.stream(superstep, counting(receiver));
    }

    @Override
    public void streamAvoiding(
        Set<String> holders, Superstep superstep, boolean again, Receiver receiver) {
      stream(superstep, receiver);
    }

    @Override
    public void streamPartitions(
        Set<String> avoided, Superstep superstep, IntToDoubleFunction places, Receiver receiver) {
      tasks.streamPartitions(avoided, superstep, places, counting(receiver));
    }

    @Override
    public ExchangeSettings settings() {
      return tasks.settings();
    }

    @Override
    public int reducers() {
      return 2;
    }

    @Override
    public void open(long exchange) {}

    @Override
    public void release(long exchange, boolean used) {
      tasks.release(exchange, used);
    }
  }

  @Test
  void runsThatNobodyKeepsAreDropped() {
    RunStore runs = new RunStore(dir, 0, () -> Long.MAX_VALUE);
    runs.put(
        1,
        runs.newLot(),
        new Grouping(Logic.TRUE, List.of(Field.EMPTY), List.of()),
        new byte[9],
        9);
    runs.dropIdle(Duration.ofHours(1));
    assertThat(runs.usage().diskBytes()).isEqualTo(9);
    runs.dropIdle(Duration.ZERO);
    assertThat(runs.usage().exchanges()).isZero();
  }
}

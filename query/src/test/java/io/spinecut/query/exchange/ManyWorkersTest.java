package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Messages follow the data, and not the number of workers times that of workers or chunks. */
class ManyWorkersTest {
  private static final int ROWS = 400_000;
  private static final int FEW = 256;
  private static final String DISTINCT = "count(distinct-values(/r/x/@id))";
  private static final String SEMI_JOIN = "count(/r/x[@ref = /r/x/@id])";

  /** About 2,000 chunks, each of which has most of the few keys. Half of the references hold. */
  private static final LocalDocument DOCUMENT = document(ROWS);

  /** As small as the document is, so that every table stays and has a thousand partitions. */
  private static final ExchangeSettings SETTINGS =
      new ExchangeSettings(
          0, 20_000, 6_400, 100_000, ExchangeSettings.MAX_GROUPS, ExchangeSettings.MAX_KEY_BYTES);

  @TempDir Path dir;

  private static LocalDocument document(int rows) {
    return LocalIngest.inMemory(
        IntStream.range(0, rows)
            .mapToObj(at -> "<x id='%d' ref='%d' k='%d'/>".formatted(at, 2 * at, at % FEW))
            .collect(Collectors.joining("", "<r>", "</r>")),
        IngestOptions.of(Format.XML).withChunkBytes(7 << 10));
  }

  private ManyWorkers workers(int count) {
    return new ManyWorkers(count, DOCUMENT.chunks(), SETTINGS, dir);
  }

  private static int answer(String query, ManyWorkers workers) {
    Answer answer = Query.parse(query).run(DOCUMENT.manifest(), Page.FIRST, workers).answer();
    return Integer.parseInt(((Answer.Scalar) answer).value().text());
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 500, 1_000})
  void fewKeysTakeAFewCallsForEachWorker(int count) {
    ManyWorkers workers = workers(count);
    String query = "sum(for $x in /r/x group by $k := $x/@k return count($x))";
    assertThat(answer(query, workers)).isEqualTo(ROWS);
    assertThat(workers.fetches.sum()).isBetween(count - 1L, 3L * count);
  }

  /** A call from each partition to each worker would make a thousand for each. */
  @ParameterizedTest
  @CsvSource({"64, 8000", "500, 35000", "1000, 70000"})
  void manyKeysTakeTwoHops(int count, long mostCalls) {
    ManyWorkers distinct = workers(count);
    assertThat(answer(DISTINCT, distinct)).isEqualTo(ROWS);
    assertThat(distinct.fetches.sum()).isLessThan(mostCalls);
    assertThat(distinct.bytesFromDriver.sum()).isLessThan(100 * mostCalls);

    ManyWorkers join = workers(count);
    assertThat(answer(SEMI_JOIN, join)).isEqualTo(ROWS / 2);
    assertThat(join.fetches.sum()).isLessThan(4 * mostCalls);
  }

  /** The busy hour's aim is to take at most 1.5 times as long on 500 workers as on 30. */
  @Test
  @ExpectedToFail("many keys: with the same rows on each worker, more workers each make more calls")
  void aJoinCostsEachOf500WorkersLittleMoreThanEachOf30() {
    assertThat(callsOfEach(500)).isLessThan(1.5 * callsOfEach(30));
  }

  private double callsOfEach(int count) {
    LocalDocument document = document(count * (ROWS / 500));
    var workers = new ManyWorkers(count, document.chunks(), SETTINGS, dir);
    String join = "count(for $a in /r/x, $b in /r/x where $a/@ref = $b/@id return $a)";
    var _ = Query.parse(join).run(document.manifest(), Page.FIRST, workers);
    return (double) workers.fetches.sum() / count;
  }

  @ParameterizedTest
  @CsvSource({"2, true", "120, false"})
  void theKeysOfALargeSideComeToTheDriverOnlyOnFewWorkers(int count, boolean come) {
    String join = "count(for $a in /r/x[@k < 100], $b in /r/x where $a/@ref = $b/@id return $a)";
    long pairs = IntStream.range(0, ROWS / 2).filter(at -> at % FEW < 100).count();
    ManyWorkers workers = workers(count);
    assertThat(answer(join, workers)).isEqualTo(pairs);
    assertThat(workers.passes).isEqualTo(come ? 3 : 2);
  }

  /** Neither set can be sent, and half of the references to the second fail. */
  @ParameterizedTest
  @CsvSource({"256, 30", "30, 256"})
  void aFilterAndItsFalsePositivesStandInForALargeSet(int askers, int members) {
    String query = "count(/r/x[@k < %d][%s(@ref = /r/x[@k < %d]/@id)])";
    int[] asking = IntStream.range(0, ROWS).filter(at -> at % FEW < askers).toArray();
    int found =
        (int) IntStream.of(asking).filter(at -> 2 * at < ROWS && 2 * at % FEW < members).count();
    ManyWorkers workers = workers(8);
    List<Long> fetched = new ArrayList<>();
    workers.beforeSuperstep = _ -> fetched.add(workers.fetches.sum());
    assertThat(answer(query.formatted(askers, "", members), workers)).isEqualTo(found);
    assertThat(workers.fetches.sum())
        .as("the last pass fetches no answers")
        .isPositive()
        .isEqualTo(fetched.getLast());

    for (int step = 2; step < workers.supersteps; step++) {
      int fatal = step;
      ManyWorkers mortal = workers(8);
      mortal.beforeSuperstep =
          sent -> {
            if (sent == fatal) {
              mortal.kill(mortal.lastUsed);
            }
          };
      assertThat(answer(query.formatted(askers, "not", members), mortal))
          .isEqualTo(asking.length - found);
    }
  }

  @Test
  void whereEachWorkerGathersItsOwnRangesARowIsSentOnce() {
    ManyWorkers workers = workers(16);
    assertThat(answer(DISTINCT, workers)).isEqualTo(ROWS);
    assertThat(workers.supersteps).isEqualTo(3);
    assertThat(workers.fetchedBytes.sum()).isLessThan(12L * ROWS);
  }

  @Test
  void aSecondRoundOverTheSameGroupsFetchesNothing() {
    var settings = new ExchangeSettings(0, 1 << 20, 1 << 20, 1 << 20, ROWS, ROWS);
    ManyWorkers workers = new ManyWorkers(8, DOCUMENT.chunks(), settings, dir);
    List<Long> fetched = new ArrayList<>();
    workers.beforeSuperstep = _ -> fetched.add(workers.fetches.sum());
    String counts = "let $n := (for $x in /r/x group by $k := $x/@id idiv 3 return count($x))";
    assertThat(answer(counts + " return count($n[. < max($n)])", workers)).isEqualTo(1);
    assertThat(fetched.getLast()).isPositive().isEqualTo(workers.fetches.sum());
    assertThat(fetched.getLast()).isGreaterThan(fetched.get(fetched.size() - 2));
  }

  /** The table takes 40 KB as it is written. One of the workers that hold it dies. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aTableForAllWorkersLeavesTheDriverOnlyAFewTimes(int superstep) {
    var settings = new ExchangeSettings(1 << 20, 1 << 20, 1 << 20, 1 << 20, ROWS, ROWS);
    ManyWorkers workers = new ManyWorkers(500, DOCUMENT.chunks(), settings, dir);
    workers.beforeSuperstep =
        sent -> {
          if (sent == superstep) {
            workers.kill(workers.lastUsed);
          }
        };
    assertThat(answer("count(/r/x[@ref = /r/x[@k < 13]/@id])", workers))
        .isEqualTo((int) IntStream.range(0, ROWS / 2).filter(at -> 2 * at % FEW < 13).count());
    assertThat(workers.fetches.sum()).isBetween(400L, 500L);
    assertThat(workers.bytesFromDriver.sum()).isLessThan(500 * 40_000 / 5);
  }

  /** The table takes 0.8 MB. Five workers die once it is placed, of which some hold part of it. */
  @ParameterizedTest
  @ValueSource(ints = {64, 500})
  void noNodeSendsALargeTableADozenTimes(int count) {
    long table = 800_000;
    var settings = new ExchangeSettings(1 << 20, 1 << 22, 1 << 22, 8 << 20, ROWS, 1 << 30);
    ManyWorkers workers = new ManyWorkers(count, DOCUMENT.chunks(), settings, dir);
    workers.beforeSuperstep =
        sent ->
            IntStream.range(0, sent == 3 ? 5 : 0)
                .forEach(it -> workers.kill(workers.lastUsed + it));
    String padded = "concat(@id, '" + "-".repeat(500) + "')";
    assertThat(
            answer("count(/r/x[@k < 2][%s = /r/x[@k = 1]/%s])".formatted(padded, padded), workers))
        .isEqualTo(Math.ceilDiv(ROWS, FEW));
    assertThat(workers.supersteps).isEqualTo(4);
    assertThat(workers.bytesFromDriver.sum()).isLessThan(12 * table + 10_000L * count);
    assertThat(Collections.max(workers.bytesByHolder.values())).isLessThan(12 * table);
  }

  /** The set takes 5 MB. Each worker has to take in all of it, or else sift its own rows. */
  @ParameterizedTest
  @CsvSource({"2, 3", "500, 4"})
  void aSetIsSentOnlyToFewWorkers(int count, int passes) {
    var settings = new ExchangeSettings(100, 1 << 20, 1 << 20, 8 << 20, ROWS, 1 << 30);
    ManyWorkers workers = new ManyWorkers(count, DOCUMENT.chunks(), settings, dir);
    String key = "concat(@id, if (@k < 7) then '" + "-".repeat(440) + "' else '')";
    assertThat(answer("count(/r/x[%s = /r/x[@k < 7]/%s])".formatted(key, key), workers))
        .isEqualTo(7 * Math.ceilDiv(ROWS, FEW));
    assertThat(workers.passes).isEqualTo(passes);
    assertThat(workers.bytesFromDriver.sum() + workers.fetchedBytes.sum())
        .isLessThan(20 * 5_000_000);
  }

  /**
   * The supersteps are a sample, two passes, a hop, the answering, a hop, and the second pass
   * again.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aWorkerThatDiesAtAnyStepCostsItsShare(int superstep) {
    int count = 200;
    ManyWorkers workers = workers(count);
    workers.beforeSuperstep =
        sent -> {
          if (sent == superstep) {
            workers.kill(workers.lastUsed);
          }
        };
    assertThat(answer(SEMI_JOIN, workers)).isEqualTo(ROWS / 2);
    assertThat(workers.supersteps).as("the loss was met").isGreaterThan(6);
    assertThat(workers.repeatedChunks)
        .isLessThanOrEqualTo(Math.ceilDiv(DOCUMENT.chunks().size(), count));
  }
}

package io.spinecut.query.exchange;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.memory.Heap;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries whose work should be linear, and is not yet. It is counted, and never timed. */
class QuadraticWorkTest {
  private static final int AUTHORS = 10_000;
  private static final int WORDS = 5_000;

  @TempDir Path dir;

  @Test
  @ExpectedToFail("joins/07: each value of a key carries all the others along")
  void aKeyWithManyValuesSendsEachOnce() {
    assertThat(bytesToJoinPapersOf(500)).isLessThan(3 * bytesToJoinPapersOf(10));
  }

  /** Each author has written one paper, so there are always as many pairs. */
  private long bytesToJoinPapersOf(int authors) {
    IntFunction<String> id = at -> "'A%x'".formatted(at * 0x9e3779b97f4a7c15L);
    IntFunction<String> paper =
        at -> "{'by':[" + list(authors, ",", it -> id.apply(at * authors + it)) + "]}";
    LocalDocument document =
        json(
            "{'papers':[%s],'authors':[%s]}"
                .formatted(
                    list(AUTHORS / authors, ",", paper),
                    list(AUTHORS, ",", at -> "{'id':" + id.apply(at) + "}")));
    var settings = new ExchangeSettings(0, 1 << 16, 1 << 16, 1 << 16, 1 << 30, 1 << 30);
    var workers = new ManyWorkers(4, document.chunks(), settings, dir);
    String query =
        "count(for $p in /json/papers/_, $u in /json/authors/_ where $p/by/_ = $u/id return 1)";
    assertThat(answer(query, document, workers)).isEqualTo(AUTHORS);
    return workers.fetchedBytes.sum() + workers.bytesToDriver.sum();
  }

  @Test
  @ExpectedToFail("joins/07: the values of two keys are multiplied")
  void twoKeysWithManyValuesCostOnlyTheirSum() {
    var _ = allocatedToJoinTwoKeysOf(10); // It loads the classes.
    assertThat(allocatedToJoinTwoKeysOf(50)).isLessThan(10 * allocatedToJoinTwoKeysOf(10));
  }

  private static long allocatedToJoinTwoKeysOf(int values) {
    LocalDocument document =
        json("[{'a':[%1$s],'r':[%1$s]}]".formatted(list(values, ",", "'A%010d'"::formatted)));
    String query =
        "count(for $p in /json/_, $q in /json/_ where $p/a/_ = $q/a/_ and $p/r/_ = $q/r/_ return 1)";
    long before = Heap.allocatedByThisThread();
    assertThat(answer(query, document, new SerialExecutor(document.chunks()))).isOne();
    return Heap.allocatedByThisThread() - before;
  }

  @Test
  void wordsThatAreCountedBeforeALoopAreSplitOnce() {
    assertThat(readingsOfTheText("let $n := count($w) for $x at $i in $w where $i < $n"))
        .isLessThan(WORDS / 10);
  }

  @Test
  @ExpectedToFail("review2/01: inside a loop, a text is split again for each item")
  void soAreWordsThatAreCountedInsideIt() {
    assertThat(readingsOfTheText("for $x at $i in $w where $i < count($w)")).isLessThan(WORDS / 10);
  }

  /** A task asks whether it is cancelled each time that it reads a long value. */
  private static int readingsOfTheText(String clauses) {
    LocalDocument document = json("[{'t':'" + list(WORDS, " ", "w%05d"::formatted) + "'}]");
    int[] polls = {0};
    BooleanSupplier cancelled =
        () -> {
          polls[0]++;
          return false;
        };
    TaskRunner runner = new TaskRunner();
    SuperstepExecutor counting =
        step ->
            step.tasks().stream()
                .map(it ->
                    runner.run(
                        step.shared(), document.chunks().get(it.chunk()), it.input(), cancelled))
                .toList();
    String query =
        "count(for $p in /json/_ let $w := tokenize($p/t, ' ') " + clauses + " return $x)";
    assertThat(answer(query, document, counting)).isEqualTo(WORDS - 1);
    return polls[0];
  }

  private static int answer(String query, LocalDocument document, SuperstepExecutor executor) {
    Answer answer = Query.parse(query).run(document.manifest(), Page.FIRST, executor).answer();
    return Integer.parseInt(((Answer.Scalar) answer).value().text());
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }

  private static LocalDocument json(String text) {
    return LocalIngest.inMemory(
        text.replace('\'', '"'), IngestOptions.of(Format.JSON).withChunkBytes(1 << 16));
  }
}

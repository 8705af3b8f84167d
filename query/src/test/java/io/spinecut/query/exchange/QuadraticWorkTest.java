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
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that a plain plan would take quadratic work for. Work is counted, and never timed. */
class QuadraticWorkTest {
  private static final int AUTHORS = 10_000;
  private static final int WORDS = 5_000;

  @TempDir Path dir;

  @Test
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
    String query =
        "count(for $p in /json/papers/_, $u in /json/authors/_ where $p/by/_ = $u/id return 1)";
    return bytesSent(document, query, AUTHORS);
  }

  @Test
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
  void soAreWordsThatAreCountedInsideIt() {
    assertThat(readingsOfTheText("for $x at $i in $w where $i < count($w)")).isLessThan(WORDS / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$x = $w",
        "count($w[. = $x]) = 1",
        "some $y in $w satisfies $y = $x",
        "$x = tokenize($p/t, ' ')",
        "$x[. = tokenize(../../t)]",
        "string($x) <= $w",
        "$x = tokenize((//t)[1], ' ')",
        "not($w = 'w')",
        "$w[last()] != 'w'",
        "count(tokenize(concat($p/t, $p/t))) > 0",
        "count(distinct-values($w ! substring(., 1, 2))) = 1"
      })
  void soAreWordsBesideTheItemsOfAnArray(String test) {
    assertThat(readingsOfTheText("for $x in $p/others/_ where " + test)).isLessThan(WORDS / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$p/a/_ = $q/a/_",
        "$p/a/_ = $q/a/_ and $p/r/_ = $q/r/_",
        "$p/a/_ = $q/a/_[1] and $p/k = $q/k and $p/r/_ = $q/r/_[2]"
      })
  void tenTimesTheValuesOfKeysTakeAboutTenTimesTheMemory(String equalities) {
    var _ = allocatedToJoin(equalities, 50);
    assertThat(allocatedToJoin(equalities, 500)).isLessThan(15 * allocatedToJoin(equalities, 50));
  }

  /**
   * Four records, of which each shares its {@code a} with one other, and its {@code r} with
   * another.
   */
  private static long allocatedToJoin(String equalities, int values) {
    IntFunction<String> some = kind -> list(values, ",", it -> "'v%d-%d'".formatted(kind, it));
    LocalDocument document =
        json(
            "["
                + list(
                    4,
                    ",",
                    at ->
                        "{'k':1,'a':[%s],'r':[%s]}"
                            .formatted(some.apply(at / 2), some.apply(at % 2)))
                + "]");
    String query = "count(for $p in /json/_, $q in /json/_ where " + equalities + " return 1)";
    long before = Heap.allocatedByThisThread();
    assertThat(answer(query, document, new SerialExecutor(document.chunks())))
        .isEqualTo(equalities.contains("/r/") ? 4 : 8);
    return Heap.allocatedByThisThread() - before;
  }

  @Test
  void aTextIsNotSearchedAgainForEachItem() {
    assertThat(readingsOfTheText("for $x in $p/others/_ where contains($p/t, $x)"))
        .isLessThan(WORDS / 10);
  }

  @Test
  void aSharedTextHasWhatAPlainSearchFinds() {
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<String> letters =
        length -> list(length, "", _ -> random.nextInt(3) == 0 ? "é" : "a");
    String text = letters.apply(5_000);
    List<String> parts = IntStream.range(0, 3_000).mapToObj(at -> letters.apply(at % 30)).toList();
    LocalDocument document =
        json("[{'t':'%s','parts':['%s']}]".formatted(text, String.join("','", parts)));
    String query =
        "sum(for $p in /json/_, $x at $i in $p/parts/_ where contains($p/t, $x) return $i)";
    assertThat(answer(query, document, new SerialExecutor(document.chunks())))
        .isEqualTo(
            IntStream.rangeClosed(1, parts.size())
                .filter(at -> text.contains(parts.get(at - 1)))
                .sum());
  }

  @Test
  @ExpectedToFail("shared texts: a text is cut again for each item of a loop")
  void norIsItCutAgain() {
    assertThat(
            readingsOfTheText(
                "for $x in $p/others/_ where starts-with(substring-after($p/t, $x), ' ')"))
        .isLessThan(WORDS / 10);
  }

  @Test
  void soAreWordsThatEachItemTakesByItsPosition() {
    assertThat(readingsOfTheText("for $x at $i in $p/others/_ where $w[$i] = $x"))
        .isLessThan(WORDS / 10);
  }

  @Test
  void soAreWordsBesideThePairsOfAJoin() {
    assertThat(bytesToJoinInsideANode(" and concat($u/k, $o/z) = $w"))
        .isLessThan(4 * bytesToJoinInsideANode(""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"!=", "<="})
  void andByAnyOtherRelation(String relation) {
    assertThat(bytesToJoinInsideANode(" and concat($u/k, $o/z) " + relation + " $w"))
        .isLessThan(4 * bytesToJoinInsideANode(""));
  }

  private long bytesToJoinInsideANode(String further) {
    int words = 500;
    IntFunction<String> word = at -> "w%x".formatted(at * 0x9e3779b97f4a7c15L);
    String items = list(words, ",", at -> "{'k':'" + word.apply(at) + "'}");
    return bytesSent(
        json("[{'t':'%s','o':[%s],'u':[%2$s]}]".formatted(list(words, " ", word), items)),
        "sum(for $h in /json/_ let $w := tokenize($h/t) return count("
            + ("for $o in $h/o/_, $u in $h/u/_ where $o/k = $u/k" + further + " return 1))"),
        words);
  }

  private long bytesSent(LocalDocument document, String query, int answer) {
    var settings = new ExchangeSettings(0, 1 << 16, 1 << 16, 1 << 16, 1 << 30, 1 << 30);
    var workers = new ManyWorkers(4, document.chunks(), settings, dir);
    assertThat(answer(query, document, workers)).isEqualTo(answer);
    return workers.fetchedBytes.sum() + workers.bytesToDriver.sum();
  }

  /** A task asks whether it is cancelled each time that it reads a long value. */
  private static int readingsOfTheText(String clauses) {
    LocalDocument document =
        json(
            "[{'t':'%s','others':[%s]}]"
                .formatted(
                    list(WORDS, " ", "w%05d"::formatted),
                    list(WORDS - 1, ",", "'w%05d'"::formatted)));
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

  @Test
  void aLongSeparatorIsNotCopiedForEachItem() {
    int rows = 2_000;
    int gap = 15_000;
    LocalDocument document = json("[0," + list(rows, ",", Integer::toString) + "]");
    String query =
        "sum(for $x in /json/_ group by $k := $x return string-length(string-join($x, '"
            + "-".repeat(gap)
            + "')))";
    var executor = new SerialExecutor(document.chunks());
    assertThat(answer(query, document, executor))
        .isEqualTo(1 + gap + list(rows, "", Integer::toString).length());
    long before = Heap.allocatedByThisThread();
    var _ = answer(query, document, executor);
    assertThat(Heap.allocatedByThisThread() - before).isLessThan((long) rows * gap);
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

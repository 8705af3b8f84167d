package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Tile;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that would grow with a document's depth. It is counted, and never timed. */
class ChainWorkTest {
  private static final int LEVELS = 300_000;
  private static final String BY_DEPTH = "for $n in //a group by $d := count($n/ancestor::*) ";

  /** About what a task sends for 1,000 groups. */
  private static final int PAGE_BYTES = 20_000;

  private static final LocalDocument CHAIN = xml(chain(LEVELS));

  /** Each object's field follows its nested child. */
  private static final LocalDocument OBJECTS =
      LocalIngest.inMemory(
          "{\"c\":".repeat(LEVELS) + "{}" + ",\"w\":5}".repeat(LEVELS),
          IngestOptions.of(Format.JSON).withChunkBytes(1 << 19));

  /** What a query gave, and how many bytes its tasks sent to the driver. */
  private record Run(Query.Result result, long sent) {
    String firstRow() {
      List<Answer.Cell> cells =
          result.answer() instanceof Answer.Table table
              ? table.rows().getFirst()
              : List.of(((Answer.Scalar) result.answer()).value());
      return cells.stream().map(it -> ((Answer.Atom) it).text()).collect(Collectors.joining(" "));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(distinct-values(//a/count(ancestor::*))) | 300000",
        "count(distinct-values(//a/count(descendant-or-self::a))) | 300000",
        "count(distinct-values(//a/(count(ancestor::a) idiv 2))) | 150000",
        BY_DEPTH + "return [$d, count($n)] | 0 1",
        BY_DEPTH + "order by $d descending return [$d, sum($n/@w)] | 299999 299999",
        "(" + BY_DEPTH + "order by $d mod 200000 descending return $d)[position() <= 3] | 199999",
        BY_DEPTH + "let $c := count($n) group by $c return [$c, count($d)] | 1 300000",
        "max(" + BY_DEPTH + "return count($n)) | 1"
      })
  void groupsByDepthStayWhereTheyAreMade(String query, String firstRow) {
    Run run = run(CHAIN, query, new Page(0, 10));
    assertThat(run.firstRow()).isEqualTo(firstRow);
    assertThat(run.sent).isLessThan(LEVELS / 10);
  }

  @Test
  void aTopTenOfDepthsReadsOnlyItsOwnChunksAgain() {
    String sorted = BY_DEPTH + "order by $d mod 200000 descending return $d";
    Query.Result page = runOnAllCores(sorted);
    Query.Result top = runOnAllCores("(" + sorted + ")[position() <= 10]");
    assertThat(new Run(top, 0).firstRow()).isEqualTo("199999");
    assertThat(top.reading().tiles()).isLessThan(page.reading().tiles() * 5 / 4);
  }

  private static Query.Result runOnAllCores(String query) {
    return Query.parse(query).run(CHAIN.manifest(), Page.FIRST, new LocalExecutor(CHAIN.chunks()));
  }

  @Test
  void aLongSideBranchSharesItsDepthsWithTheSpine() {
    String side = chain(5_000);
    LocalDocument forked = xml(("<a>".repeat(4_000) + side).repeat(30) + "</a>".repeat(120_000));
    Run run = run(forked, "count(" + BY_DEPTH + "where count($n) = 3 return $d)", Page.FIRST);
    assertThat(run.firstRow()).isEqualTo("28000");
  }

  @Test
  void aPageInReverseSkipsTheTilesBeforeIt() {
    Run parents = run(CHAIN, "for $n in reverse(//a) return $n/..", Page.FIRST);
    Answer.Cell first = ((Answer.Table) parents.result.answer()).rows().getFirst().getFirst();
    assertThat(((Answer.Node) first).depth()).isEqualTo(LEVELS - 1);
    Reading reading = parents.result.reading();
    assertThat(reading.skippedTiles()).isGreaterThan(reading.tiles() / 8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"//c/sum((.//*)[1]/w)", "//c/sum((.//w)[1])"})
  void theFirstNodeBelowIsFoundWithoutRankingEveryField(String query) {
    int[] ranked = {0};
    List<Chunk> chunks =
        OBJECTS.chunks().stream().map(it -> countingRanks(Chunk.class, it, ranked)).toList();
    Query.Result result =
        Query.parse(query).run(OBJECTS.manifest(), new Page(0, 1), new SerialExecutor(chunks));
    assertThat(new Run(result, 0).firstRow()).isEqualTo("5");
    assertThat(ranked[0]).isLessThan(chunks.size());
  }

  /** Counts how often a tile that it leads to works out the ranks of all its rows or fields. */
  private static <T> T countingRanks(Class<T> type, Object real, int[] ranked) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          ranked[0] += method.getName().equals("ranks") ? 1 : 0;
          Object value = method.invoke(real, arguments);
          return value instanceof Piece || value instanceof Tile
              ? countingRanks(method.getReturnType(), value, ranked)
              : value;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void aFoldThatEveryPieceWantsDoesNotSummarizeTheTopOne() {
    List<Integer> tasks = new ArrayList<>();
    SerialExecutor executor = new SerialExecutor(CHAIN.chunks());
    var _ =
        Query.parse("max(//a/count(.//a[@w > 2]))")
            .run(
                CHAIN.manifest(),
                Page.FIRST,
                superstep -> {
                  tasks.add(superstep.tasks().size());
                  return executor.run(superstep);
                });
    assertThat(tasks.getFirst()).isLessThan(tasks.getLast());
  }

  /** Merging took 33 KB for each node. The rest is under 4, even before anything is compiled. */
  @Test
  void aValueIsSoughtInAWindowWithoutMergingItsSets() {
    LocalDocument document = xml(chain(20_000));
    long before = Heap.allocatedByThisThread();
    Run run = run(document, "count(//a[@w = ancestor::a[position() <= 1000]/@w])", Page.FIRST);
    assertThat(Heap.allocatedByThisThread() - before).isLessThan(20_000 * 15_000L);
    assertThat(run.firstRow()).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(for $n in //a group by $d := DEPTH, $k := name($n) return $d) | 300000",
        "for $n in //a group by $d := DEPTH, $k := name($n) return [$d, $k, count($n)] | 0 a 1",
        "for $n in //a group by $k := $n/@w < 200000, $d := DEPTH return [$k, $d] | false 200000"
      })
  void groupsByDepthAndASecondKeyStayWhereTheyAreMade(String query, String firstRow) {
    Run run = run(CHAIN, query.replace("DEPTH", "count($n/ancestor::*)"), new Page(0, 10));
    assertThat(run.firstRow()).isEqualTo(firstRow);
    assertThat(run.sent).isLessThan(LEVELS / 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", $k := name($n)"})
  void aPieceWithTooManyTotalsToSettleHasThemAllInItsRest(String secondKey) {
    LocalDocument whole = LocalIngest.inMemory(chain(LEVELS), IngestOptions.of(Format.XML));
    String sums =
        IntStream.rangeClosed(1, 20)
            .mapToObj("sum($n/(@w + %d))"::formatted)
            .collect(Collectors.joining(" + "));
    Run run = run(whole, "sum(" + BY_DEPTH + secondKey + " return " + sums + ")", Page.FIRST);
    assertThat(run.firstRow()).isEqualTo(String.valueOf(10L * LEVELS * (LEVELS + 20)));
    assertThat(run.sent).as("nothing was settled").isGreaterThan(LEVELS);
  }

  @Test
  void distinctValuesOfAWindowAreCountedWithoutMergingItsSets() {
    LocalDocument document = xml(chain(10_000));
    String query = "max(//a/count(distinct-values(ancestor::a[position() <= 1000]/@w)))";
    long before = Heap.allocatedByThisThread();
    assertThat(run(document, query, Page.FIRST).firstRow()).isEqualTo("1000");
    assertThat(Heap.allocatedByThisThread() - before).isLessThan(10_000 * 15_000L);
  }

  /** Each row had a set of its own, of 100 KB, which was kept until the tile was done. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(//a[@v = ancestor::a[position() <= 10000]/@v]) | 9000",
        "count(//a[@v = descendant::a[position() <= 10000]/@v]) | 9000",
        "max(//a/count(distinct-values(descendant::a[position() <= 10000]/@v))) | 3000"
      })
  void soAreThoseOfAWindowWithMoreTargetsThanASetHasValues(String query, String answer) {
    LocalDocument document =
        xml(
            IntStream.range(0, 12_000)
                    .mapToObj(level -> "<a v='" + level % 3_000 + "'>")
                    .collect(Collectors.joining())
                + "</a>".repeat(12_000));
    long before = Heap.allocatedByThisThread();
    assertThat(run(document, query, Page.FIRST).firstRow()).isEqualTo(answer);
    assertThat(Heap.allocatedByThisThread() - before).isLessThan(12_000 * 15_000L);
  }

  /** No counting set can slide for these. Each row's own set took over 100 KB. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(distinct-values((@w, ancestor::a[position() <= 4000]/@w))) | 4001",
        "count(distinct-values((@w, descendant::a[position() <= 4000]/@w))) | 4001",
        "count(distinct-values(../ancestor::a[position() <= 4000]/@w)) | 4000",
        "count(distinct-values(ancestor::a[position() <= 4000]/(@w + 0, WORDS))) | 4009"
      })
  void neighbouringWindowsShareTheirSets(String count, String most) {
    LocalDocument document = xml(chain(12_000));
    String words = "self::*[@w mod 5000 = 0]/(-1, -2, -3, -4, -5, -6, -7, -8, -9)";
    String query = "max(//a/" + count.replace("WORDS", words) + ")";
    long before = Heap.allocatedByThisThread();
    assertThat(run(document, query, Page.FIRST).firstRow()).isEqualTo(most);
    assertThat(Heap.allocatedByThisThread() - before).isLessThan(12_000 * 40_000L);
  }

  @Test
  void aWindowWithTooManyValuesIsStillRefused() {
    String query = "max(//a/count(distinct-values(ancestor::a[position() <= %d]/@w)))";
    LocalDocument document = xml(chain(5_000));
    assertThat(run(document, query.formatted(4_096), Page.FIRST).firstRow()).isEqualTo("4096");
    assertThatThrownBy(() -> run(document, query.formatted(4_097), Page.FIRST))
        .isInstanceOfSatisfying(
            SpinecutException.class, it -> assertThat(it.code()).isEqualTo("TOO_MANY_ITEMS"));
  }

  @Test
  void aPageOfGroupsByDepthIsListedAboutOnce() {
    String query = BY_DEPTH + "return [$d, count($n)]";
    assertThat(run(CHAIN, query, Page.FIRST).sent)
        .isLessThan(run(CHAIN, query, new Page(0, 1)).sent + 2 * PAGE_BYTES);
  }

  /** The page lies where no quota expects it, so some pieces are asked again. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "order by $d descending",
        "order by sum($n/@w) mod 100000 descending",
        "where $d > 200000 and $d mod 70 = 0"
      })
  void onlyThePiecesThatHaveAPageListAllOfIt(String clause) {
    String query = BY_DEPTH + clause + " return [$d, count($n), avg($n/@w)]";
    LocalDocument cut =
        LocalIngest.inMemory(chain(LEVELS), IngestOptions.of(Format.XML).withChunkBytes(1 << 17));
    Run page = run(cut, query, Page.FIRST);
    Query.Result plain =
        Query.parse(query.replace("ancestor::*)", "ancestor::*) * 1"))
            .run(cut.manifest(), Page.FIRST, new SerialExecutor(cut.chunks()));
    assertThat(page.result.answer()).isEqualTo(plain.answer());
    assertThat(page.sent).as("of %d pages", cut.chunks().size()).isLessThan(20 * PAGE_BYTES);
    assertThat(page.result.reading().tiles())
        .isLessThan(run(cut, BY_DEPTH + "return $d", Page.FIRST).result.reading().tiles() * 5 / 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "return [$d, count(distinct-values($n/name()))] | 0 1",
        "order by $d descending return [$d, $n[1]/@w] | 299999 299999",
        "order by $d descending return [$d, median($n/@w)] | 299999 299999",
        "order by sum($n/@w) mod 200000 descending return [$d, max($n/name())] | 199999 a"
      })
  void whatOnlyAPageShowsIsGatheredForItsDepthsAlone(String rest, String firstRow) {
    Run run = run(CHAIN, BY_DEPTH + rest, new Page(0, 10));
    assertThat(run.firstRow()).isEqualTo(firstRow);
    assertThat(run.sent).isLessThan(LEVELS / 10);
  }

  @Test
  @ExpectedToFail("known/1: a median that orders the groups is sent for each level")
  void groupsByDepthInTheOrderOfAMedianStayWhereTheyAreMade() {
    String query = BY_DEPTH + "order by median($n/@w) return $d";
    assertThat(run(CHAIN, query, new Page(0, 10)).sent).isLessThan(LEVELS / 10);
  }

  @Test
  @ExpectedToFail("known/1: only a key that counts levels is settled")
  void soDoGroupsByASumOverAncestors() {
    String query = "for $n in //a group by $s := sum($n/ancestor::*/@w) return [$s, count($n)]";
    assertThat(run(CHAIN, query, new Page(0, 10)).sent).isLessThan(LEVELS / 10);
  }

  /** The node at each level has that number, from 0. */
  private static String chain(int levels) {
    return IntStream.range(0, levels)
            .mapToObj("<a w='%d'>"::formatted)
            .collect(Collectors.joining())
        + "</a>".repeat(levels);
  }

  private static LocalDocument xml(String source) {
    return LocalIngest.inMemory(source, IngestOptions.of(Format.XML).withChunkBytes(1 << 19));
  }

  private static Run run(LocalDocument document, String query, Page page) {
    SerialExecutor executor = new SerialExecutor(document.chunks());
    long[] sent = {0};
    Query.Result result =
        Query.parse(query)
            .run(
                document.manifest(),
                page,
                superstep -> {
                  List<byte[]> outputs = executor.run(superstep);
                  outputs.forEach(output -> sent[0] += output.length);
                  return outputs;
                });
    return new Run(result, sent[0]);
  }
}

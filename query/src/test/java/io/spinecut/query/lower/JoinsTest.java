package io.spinecut.query.lower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.LocalSet;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.exchange.ExchangeExecutor;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.Site;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins of enough rows to be exchanged and narrowed, against plain arithmetic. */
class JoinsTest {
  private static final int ROWS = 100_000;

  /** Every tenth row replies to one that may not be there. Half of all are in one group. */
  private static final LocalDocument POSTS =
      LocalIngest.inMemory(
          ids()
              .mapToObj(id ->
                  "{\"id\":%d,\"name\":\"%d is the number of this post\",\"group\":%d%s}\n"
                      .formatted(id, id, group(id), id % 10 == 0 ? ",\"re\":" + parent(id) : ""))
              .collect(Collectors.joining())
              .getBytes(UTF_8),
          IngestOptions.of(Format.parse("jsonl")).withChunkBytes(1 << 19).withTileRows(500));

  private static LongStream ids() {
    return LongStream.range(0, ROWS);
  }

  private static long parent(long id) {
    return id * 7_919 % 130_003;
  }

  private static long group(long id) {
    return id % 2 == 0 ? 0 : id;
  }

  private static LongStream replies() {
    return ids().filter(id -> id % 10 == 0 && parent(id) < ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $r in /json/_, $p in /json/_ where $r/re = $p/id",
        "for $p in /json/_, $r in /json/_[re] where $p/name = concat($r/re, ' is the number of this post')",
        "for $r in /json/_ let $p := /json/_[id = $r/re]",
        "for $p in /json/_ let $r := /json/_[re = $p/id]"
      })
  void everyFormFindsAllPairs(String join) {
    long[] delays = replies().map(id -> id - parent(id)).sorted().toArray();
    String each = "(" + join + " return $r/id - $p/id";
    assertThat(Answers.of("sum" + each + ")", POSTS)).isEqualTo("" + LongStream.of(delays).sum());
    assertThat(Answers.of("count" + each + ")", POSTS)).isEqualTo("" + delays.length);
    assertThat(Answers.of("quantile" + each + ", 0.5)", POSTS))
        .isEqualTo("" + delays[(delays.length - 1) / 2]);
  }

  @Test
  void aKeyWithHalfOfTheRowsIsTotalledButNotListed() {
    String join = "for $a in /json/_, $b in /json/_ where $a/group = $b/group return ";
    long half = ROWS / 2;
    long sum = ids().map(id -> 3 * id * (group(id) == 0 ? half : 1)).sum();
    assertThat(Answers.of("count(" + join + "$a)", POSTS)).isEqualTo("" + (half * half + half));
    assertThat(Answers.of("sum(" + join + "$a/id + 2 * $b/id)", POSTS)).isEqualTo("" + sum);
    assertThat(Answers.of("max(for $a in /json/_ return count(/json/_[group = $a/group]))", POSTS))
        .isEqualTo("" + half);
    assertThat(Answers.of(join + "[$a/id, $b/id]", POSTS)).isEqualTo("error TOO_MANY_PAIRS");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"$a in /json/_, $b in /json/_[id < 3]", "$b in /json/_[id < 3], $a in /json/_"})
  void aHotKeyIsListedInSlices(String sides) {
    String join = "for " + sides + " where $a/group = $b/group ";
    assertThat(
            Answers.of(
                join
                    + "let $gap := $a/id - $b/id group by $k := $b/id return [$k, count($a), sum($b/id), max($gap)]",
                POSTS))
        .isEqualTo("0, 50000, 0, 99998; 1, 1, 1, 0; 2, 50000, 2, 99996");
    assertThat(Answers.of("(" + join + "return [$a/id, $b/id])[50001]", POSTS))
        .isEqualTo(sides.startsWith("$a") ? "49998, 2" : "1, 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $a in /json/_, $b in /json/_[id < 3] where $a/group = $b/group",
        "for $a in /json/_, $x in /json/_, $b in /json/_[id < 3] where $a/id = $x/id and $x/group = $b/group",
        "for $b in /json/_[id < 3], $a in /json/_ where $a/(group, -1) = $b/group",
        "for $b in /json/_[id < 3], $a in (for $x in /json/_ order by $x/name return $x) where $a/group = $b/group"
      })
  void noPartitionGetsAllOfAHotKey(String join) {
    Query query = Query.parse("count(" + join + " and $a/id > $b/id return $a)");
    Query byKey = Objects.requireNonNull(query.gatheringByKey());
    for (Query plan : List.of(query, byKey, query.withCarefulPairs())) {
      var executor =
          new Partitions(
              new LocalExecutor(
                  POSTS.chunks(),
                  new ExchangeSettings(
                      0, 500_000, 20_000, 8 << 20, Long.MAX_VALUE / 8, Long.MAX_VALUE / 8),
                  Site.alone(1 << 28)));
      assertThat(plan.run(POSTS.manifest(), Page.FIRST, executor).answer())
          .isEqualTo(new Answer.Scalar(new Answer.Atom(Answer.Type.NUMBER, "99997")));
      assertThat(executor.mostRows).isBetween(1L, ROWS / 2 - 1L);
    }
  }

  @Test
  void aHotKeyThatTheSampleMissesIsCutToo() {
    // The sample has none of its few tiles.
    LocalDocument rows =
        LocalIngest.inMemory(
            ids()
                .mapToObj("<x id='%d' k='0'/>"::formatted)
                .collect(Collectors.joining("", "<r><y k='0' s='77'/>", "</r>")),
            IngestOptions.of(Format.XML).withChunkBytes(1 << 19));
    Query query =
        Query.parse(
            "count(for $a in /r/x let $s := concat($a/@id, '"
                + "-".repeat(500)
                + "') for $b in /r/y where $a/@k = $b/@k and starts-with($s, $b/@s) return $a)");
    Query byKey = Objects.requireNonNull(query.gatheringByKey());
    for (Query plan : List.of(query, byKey)) {
      var executor = new Partitions(new LocalExecutor(rows.chunks()));
      assertThat(plan.run(rows.manifest(), Page.FIRST, executor).answer())
          .isEqualTo(new Answer.Scalar(new Answer.Atom(Answer.Type.NUMBER, "1111")));
      assertThat(executor.mostRows).isBetween(1L, ROWS - 1L);
    }
  }

  @Test
  void wideRowsOfOneKeyAreCutByTheirBytes() {
    int count = 3_000;
    LocalDocument rows =
        LocalIngest.inMemory(
            ids()
                .limit(count)
                .mapToObj(("<x k='0' t='%d" + "-".repeat(10_000) + "'/>")::formatted)
                .collect(Collectors.joining("", "<r><y k='0' s='77'/>", "</r>")),
            IngestOptions.of(Format.XML).withChunkBytes(1 << 21));
    Query query =
        Query.parse(
            "count(for $a in /r/x, $b in /r/y where $a/@k = $b/@k and starts-with($a/@t, $b/@s) return $a)");
    var executor = new Partitions(new LocalExecutor(rows.chunks()));
    assertThat(query.withCarefulPairs().run(rows.manifest(), Page.FIRST, executor).answer())
        .isEqualTo(new Answer.Scalar(new Answer.Atom(Answer.Type.NUMBER, "11")));
    assertThat(executor.mostRows).isBetween(1L, count - 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "last()"})
  void aPageShowsOneMatchOfAKeyWithSeveralValues(String position) {
    LocalDocument rows =
        LocalIngest.inMemory(
            "<r><o><a>1</a><a>2</a></o><u><a>1</a></u><u><a>2</a></u></r>",
            IngestOptions.of(Format.XML));
    Query query = Query.parse("for $x in //o return (//u[a = $x/a])[" + position + "]");
    var page =
        (Answer.Table)
            query.run(rows.manifest(), new Page(0, 10), new LocalExecutor(rows.chunks())).answer();
    assertThat(((Answer.Node) page.rows().getFirst().getFirst()).text())
        .isEqualTo(position.equals("1") ? "1" : "2");
  }

  @Test
  void threeLoopsInANodeAreJoinedOnRepeatedChildren() {
    LocalDocument rows =
        LocalIngest.inMemory(
            "<r><h><o k='1'><a>1</a><a>2</a><b>1</b></o><u k='1'><a>1</a><b>1</b></u></h></r>",
            IngestOptions.of(Format.XML));
    String join =
        "for $x in $h/o, $z in $h/*, $y in $h/u where $z/@k = $y/@k and $x/a = $y/a and $x/b = $y/b";
    assertThat(Answers.of("for $h in //h return count(" + join + " return $x/@k + $y/@k)", rows))
        .isEqualTo("2");
    String longer =
        "for $x in $h/o, $z in $h/*, $y in $h/u, $w in $h/u where $w/b = $z/b and $w/a = $y/a and $x/a = $w/a and $x/b = $w/b";
    assertThat(Answers.of("for $h in //h return count(" + longer + " return $x/@k + $y/@k)", rows))
        .isEqualTo("2");
  }

  /** Notes the largest table that a partition of a join has had. */
  private static final class Partitions implements ExchangeExecutor {
    private final LocalExecutor workers;
    long mostRows;

    Partitions(LocalExecutor workers) {
      this.workers = workers;
    }

    @Override
    public void streamPartitions(
        Set<String> avoided, Superstep superstep, IntToDoubleFunction places, Receiver receiver) {
      workers.streamPartitions(
          avoided,
          superstep,
          places,
          (task, output) -> {
            mostRows = Math.max(mostRows, Wire.decode(output, Partitions::largerTable));
            receiver.accept(task, output);
          });
    }

    private static long largerTable(DataInput in) throws IOException {
      in.skipBytes(1);
      long[] sizes = {Wire.readLong(in), Wire.readLong(in), Wire.readLong(in)};
      return Math.max(sizes[0], sizes[2]);
    }

    @Override
    public void stream(Superstep superstep, Receiver receiver) {
      workers.stream(superstep, receiver);
    }

    @Override
    public void streamAvoiding(
        Set<String> holders, Superstep superstep, boolean again, Receiver receiver) {
      workers.stream(superstep, receiver);
    }

    @Override
    public ExchangeSettings settings() {
      return workers.settings();
    }

    @Override
    public int reducers() {
      return 1;
    }

    @Override
    public void open(long exchange) {}

    @Override
    public void release(long exchange, boolean used) {
      workers.release(exchange, used);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = /json/_/re",
        "re = /json/_/id",
        "name = /json/_/re/concat(., ' is the number of this post')",
        "re/concat(., ' is the number of this post') = /json/_/name"
      })
  void aSemiJoinFindsAllWhicheverSideIsNarrowed(String test) {
    long matched = replies().count();
    assertThat(Answers.of("count(/json/_[" + test + "])", POSTS)).isEqualTo("" + matched);
    assertThat(Answers.of("count(/json/_[not(" + test + ")])", POSTS))
        .isEqualTo("" + (ROWS - matched));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2_000})
  void theKeysOfASetSkipChunks(int keys) {
    Query query = Query.parse("count(/json/_[id = /json/_[id < " + keys + "]/(id + 50000)])");
    var workers = new SerialExecutor(POSTS.chunks());
    int[] tasks = {0};
    SuperstepExecutor counting =
        superstep -> {
          tasks[0] = superstep.tasks().size();
          return workers.run(superstep);
        };
    assertThat(query.run(POSTS.manifest(), Page.FIRST, counting).answer())
        .isEqualTo(new Answer.Scalar(new Answer.Atom(Answer.Type.NUMBER, "" + keys)));
    assertThat(tasks[0]).as("the tasks of the last pass").isLessThan(POSTS.chunks().size() / 3);
  }

  @Test
  void rowsWithFewKeysKeepTheirOwnValues() {
    String join = "for $a in /json/_, $b in /json/_[id < 3] where $a/id mod 3 = $b/id";
    assertThat(Answers.of("sum(" + join + " return abs($a/id * $b/id))", POSTS))
        .isEqualTo("" + ids().map(id -> id * (id % 3)).sum());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSmallerDocumentIsLookedInUnlessItRepeatsAKey(int copies) {
    String rows = "{\"k\":1,\"kind\":\"odd\"}\n" + "{\"k\":0,\"kind\":\"even\"}\n".repeat(copies);
    LocalDocument kinds =
        LocalIngest.inMemory(rows.getBytes(UTF_8), IngestOptions.of(Format.parse("jsonl")));
    LocalSet both = LocalSet.of(new TreeMap<>(Map.of("posts", POSTS, "kinds", kinds)), "posts");
    String join =
        "for $p in /json/_, $k in doc('kinds')/json/_ where $p/group = $k/k group by $g := $k/kind return [$g, count($p), max($p/id)]";
    assertThat(Answers.of(join, Map.of(), both))
        .isEqualTo("even, " + copies * ROWS / 2 + ", 99998; odd, 1, 1");
    var executor = new Partitions(new LocalExecutor(both.chunks()));
    var _ = Query.parse(join).run(both.layout(), Page.FIRST, executor);
    assertThat(executor.mostRows > 0).as("whether rows were exchanged").isEqualTo(copies > 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      textBlock =
          """
          count(distinct-values(($j//v, $x//v))) ~ error MISLEADING_STRING
          count(distinct-values(($j//v | $x//@n))) ~ error MISLEADING_STRING
          count(for $v in ($j | $x)//v group by $k := $v return $k) ~ error MISLEADING_STRING
          for $v in ($j | $x)//v order by $v return string($v) ~ error MISLEADING_STRING
          count(distinct-values(($j | $x)//v/number(.))) ~ 2
          count(distinct-values(($j//v, $x//w))) ~ 3
          count(distinct-values($x//v)) + count(distinct-values($j//v)) ~ 4
          """)
  void numbersOfXmlAndJsonAreNotToldApartInSilence(String query, String answer) {
    LocalDocument json =
        LocalIngest.inMemory("[{\"v\":10},{\"v\":9}]", IngestOptions.of(Format.JSON));
    LocalDocument xml =
        LocalIngest.inMemory(
            "<r n='9'><v>10</v><v>9</v><w>x</w></r>", IngestOptions.of(Format.XML));
    LocalSet both = LocalSet.of(new TreeMap<>(Map.of("j", json, "x", xml)), "j");
    assertThat(Answers.of("let $j := doc('j'), $x := doc('x') return " + query, Map.of(), both))
        .isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          $a/k = $b/k and $a/v = $b/v ~ 2
          $a/k = $b/k and $a/v = $b/v and $a/one = $b/one ~ 2
          $a/one = $b/one and $a/k = $b/k and $b/v = $a/v ~ 2
          $a/v = $b/v and $a/k = $b/k ~ error NOT_A_NUMBER
          $a/one = $b/one and $a/v = $b/v ~ error NOT_A_NUMBER
          $a/k = $b/one and $a/v + 0 = $b/k + 4 ~ 1
          $a/one = $b/k and $a/k + 4 = $b/v + 0 ~ 1
          $a/k = $b/k and $a/k + 4 = $b/v + 0 ~ error NOT_A_NUMBER
          $a/k = $b/v + 0 and $b/k = 1 and $a/one = $b/one ~ error NOT_A_NUMBER
          $a/one = $b/k and $b/v > 1 and $a/k = $b/k ~ 1
          $a/k = $b/k and $a/k < 2 and $a/k + 4 = $b/v + 0 ~ 1
          $a/one = $b/one and $b/v > 1 and $a/one = $b/k ~ error NOT_A_NUMBER
          """)
  void anEqualityGuardsWhatFollowsIt(String condition, String answer) {
    LocalDocument rows =
        LocalIngest.inMemory(
            "[{\"k\":1,\"one\":1,\"v\":5},{\"k\":2,\"one\":1,\"v\":\"x\"}]",
            IngestOptions.of(Format.JSON));
    String query = "count(for $a in /json/_, $b in /json/_ where " + condition + " return $a)";
    assertThat(Answers.of(query, rows)).isEqualTo(answer);
  }

  @Test
  void thePairsOfAFirstKeyAreNotListedToGuardASecond() {
    String query =
        """
        count(for $a in /json/_[id != 1], $b in /json/_
        where $a/group = $b/group and $a/id = (if ($b/id = 1) then $b/name else $b/id) + 0 return $a)
        """;
    assertThat(Answers.of(query, POSTS)).isEqualTo("" + (ROWS - 1));
  }

  @ParameterizedTest
  @CsvSource({"\"\", /json/_, 40000", "\"\", /json/_[n != 77], 4000", "null, /json/_, 4000"})
  void aCommonEmptyKeyMeetsTheOneOfTheOtherSideButNullDoesNot(
      String common, String side, String pairs) {
    LocalDocument rows =
        LocalIngest.inMemory(
            LongStream.range(0, 40_000)
                .mapToObj(n ->
                    "{\"n\":%d,\"id\":\"%s\",\"re\":%s}\n"
                        .formatted(
                            n, n == 77 ? "" : "p" + n, n % 10 == 0 ? "\"p" + n + "\"" : common))
                .collect(Collectors.joining()),
            IngestOptions.of(Format.parse("jsonl")).withTileRows(500));
    assertThat(
            Answers.of(
                "count(for $r in /json/_, $p in "
                    + side
                    + " where $r/re = $p/id and $r/n + $p/n >= 0 return $r)",
                rows))
        .isEqualTo(pairs);
  }

  @Test
  void reversedPairsTakeAPosition() {
    String pairs = "for $r in reverse(/json/_[id = (10, 20)]), $p in /json/_ where $r/re = $p/id";
    assertThat(Answers.of("(" + pairs + " return concat($r/id, '>', $p/id))[last()]", POSTS))
        .isEqualTo("10>79190");
  }

  @Test
  void theKeysOfASmallSideSkipTiles() {
    String join =
        "for $r in /json/_[id = (10, 20)], $p in /json/_ where $r/re = $p/id return [$r/id, substring($p/name, 1, 8)]";
    assertThat(Answers.of(join, POSTS)).isEqualTo("10, 79190 is; 20, 28377 is");
    assertThat(Answers.run(join, POSTS).reading().bytes())
        .isLessThan(Answers.run("max(/json/_/concat(id, name, re))", POSTS).reading().bytes() / 4);
  }
}

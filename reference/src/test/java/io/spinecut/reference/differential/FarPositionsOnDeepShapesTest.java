package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine against the evaluator, on trees deep enough to fill wide ranges of positions. */
class FarPositionsOnDeepShapesTest {
  private static final int RECORDS = 300;
  private static final long MAX_WORK = 200_000_000;

  private static final List<String> AXES =
      List.of("ancestor", "ancestor-or-self", "following", "descendant", "preceding-sibling");

  private static final List<String> RANGES =
      List.of("position() <= 16", "position() = 3 to 45", "position() = 70");

  /** AXIS and RANGE stand for one of those each. */
  private static final List<String> ON_WINDOWS =
      List.of(
          "(sum(//_/sum(AXIS::_[RANGE]/v)), sum(//_/max(AXIS::_[RANGE]/v)))",
          "(sum(//_/min(AXIS::_[RANGE]/w)), sum(//_[w = 1]/AXIS::_[w > 2][RANGE]/v))");

  private static final List<String> OTHERS =
      List.of(
          "(sum(//_/(.//_/r/_)[16]/w), sum(//_[w = 1]/(ancestor::_/*)[position() = 3 to 9]/1))",
          "(sum(//_[w = 1]/(.//_/w)[position() > 7]), sum(//w/(ancestor::_/v)[last() - 4]))",
          "sum(//_/(for $o in ancestor::_ order by $o/w descending return $o)[5]/v)",
          "(sum(//_/count(preceding::w)), sum(//_/sum(following::v)), sum((//w)[position() < 40]))",
          "for $n in //_[w = 2] return $n/ancestor::_[w = 3][2]",
          "//w/data()");

  /** With so many chances in ten that a record ends, and so from a chain to a few deep bushes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void agree(int closing) {
    byte[] text = document(closing, new SplittableRandom(closing));
    List<Cut> cuts =
        List.of(
            Cut.of(text, Notation.JSON, text.length),
            new Cut(text, Notation.JSON, text.length / 3, TileLimits.ofRows(150)),
            new Cut(text, Notation.JSON, text.length / 7, TileLimits.ofRows(25)));
    Trial trial = new Trial(TreeReader.read(text, Notation.JSON), cuts, MAX_WORK);
    OTHERS.forEach(query -> check(trial, query));
    for (String axis : AXES) {
      for (String range : RANGES) {
        ON_WINDOWS.forEach(
            query -> check(trial, query.replace("AXIS", axis).replace("RANGE", range)));
      }
    }
  }

  private static void check(Trial trial, String query) {
    Verdict verdict = trial.judge(query);
    assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith("equal, and");
  }

  /** The field {@code w} stands before or after the nested records, and {@code v} may be long. */
  private static byte[] document(int closing, SplittableRandom random) {
    StringBuilder json = new StringBuilder("[");
    boolean[] weighsLater = new boolean[RECORDS + 1];
    for (int record = 1, depth = 0; record <= RECORDS; record++) {
      int open = ++depth;
      weighsLater[depth] = random.nextBoolean();
      json.append("{\"v\":").append(random.nextInt(-99, 99));
      json.append(record % 100 > 90 ? ".000000000000000000007" : record % 7 == 0 ? ".25" : "");
      json.append(weighsLater[depth] ? "" : ",\"w\":" + random.nextInt(1, 6)).append(",\"r\":[");
      for (; depth > 0 && (record == RECORDS || random.nextInt(10) < closing); depth--) {
        json.append(weighsLater[depth] ? "],\"w\":" + random.nextInt(1, 6) + "}" : "]}");
      }
      json.append(record == RECORDS ? "]" : depth < open ? "," : "");
    }
    return json.toString().getBytes(UTF_8);
  }
}

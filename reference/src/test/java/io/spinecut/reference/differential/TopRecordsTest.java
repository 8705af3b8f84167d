package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/**
 * Queries that name a list of records by its path, where the records have subtrees of their own. A
 * task may then leave out all below the roots of a tile, which random paths seldom let it.
 */
class TopRecordsTest {
  private static final List<String> TESTS =
      List.of(
          "n > 4",
          "n > 1 and s != 'b'",
          "s = 'a' or not(n)",
          "rare",
          "rare != 'r1'",
          "contains(s, 'b')",
          "big > 0.5",
          "@k = 1",
          "@k > 0 and n < 7",
          "count(n) = 1",
          "sum(.//n) > 6",
          ".//s = 'a'",
          ".//rare",
          "in/*/n > 4",
          "*[. = 'a']",
          "count(*) > 3",
          "contains(., 'ab')",
          "following-sibling::*[1]/n > n",
          "preceding-sibling::*/rare",
          "position() mod 3 = 0",
          "n > avg(../*/n)",
          "n = ../*[rare]/n");

  private static final List<String> QUERIES =
      List.of(
          "count(RECORDS)",
          "count(RECORDS[*])",
          "count(RECORDS//*)",
          "sum(RECORDS/n)",
          "max(RECORDS/big)",
          "sum(RECORDS/@k)",
          "sum(RECORDS//n)",
          "string((RECORDS/s)[1])",
          "count(distinct-values(RECORDS/rare))",
          "RECORDS",
          "RECORDS/s",
          "RECORDS/s/text()",
          "RECORDS/name()",
          "for $r in RECORDS order by $r/n descending return [$r/s, $r/@k, count($r/ancestor::*)]",
          "for $r in RECORDS order by $r/big return $r",
          "for $r in RECORDS group by $s := $r/s return [$s, count($r), sum($r/n)]");

  @Test
  void theEngineAgreesWithTheEvaluator() {
    Seeds.forCases(
        600,
        seed -> {
          SplittableRandom random = new SplittableRandom(seed);
          Records records = new Records(random, random.nextBoolean(), random.nextInt(3));
          Notation notation = records.isXml ? Notation.XML : Notation.JSON;
          byte[] text = records.document().getBytes(UTF_8);
          List<Cut> cuts =
              List.of(
                  Cut.of(text, notation, text.length / 5),
                  new Cut(text, notation, text.length, TileLimits.ofRows(20 + random.nextInt(99))));
          Trial trial = new Trial(TreeReader.read(text, notation), cuts, Cases.MAX_WORK);
          for (int left = Cases.QUERIES; left > 0; left--) {
            String path =
                (records.isXml ? "/r/e[" : "/json/_[")
                    + TESTS.get(random.nextInt(TESTS.size()))
                    + "]";
            String query = QUERIES.get(random.nextInt(QUERIES.size())).replace("RECORDS", path);
            Verdict verdict = trial.judge(query);
            assertThat(verdict.failed()).as("%s, seed %d: %s", query, seed, verdict).isFalse();
          }
        });
  }

  /**
   * @param sharing 0 if the nested records have names of their own, 1 if a few have those of the
   *     top ones, and 2 if all have
   */
  private record Records(SplittableRandom random, boolean isXml, int sharing) {
    String document() {
      String space = random.nextInt(4) == 0 ? "\n" : "";
      StringJoiner list =
          isXml ? new StringJoiner(space, "<r>", "</r>") : new StringJoiner(",", "[", "]");
      for (int left = 150; left > 0; left--) {
        StringJoiner nested = new StringJoiner(isXml ? space : ",");
        for (int inner = random.nextInt(6); inner > 0; inner--) {
          nested.add(record(sharing == 2 || random.nextInt(100) < sharing ? "" : "x", ""));
        }
        list.add(record("", nested.toString()));
      }
      return list.toString();
    }

    private String record(String prefix, String nested) {
      StringJoiner fields = new StringJoiner(isXml ? "" : ",");
      if (random.nextInt(8) > 0) {
        fields.add(field(prefix + "n", "" + random.nextInt(10)));
      }
      fields.add(field(prefix + "s", text(random.nextBoolean() ? "a" : "b")));
      if (!nested.isEmpty()) {
        fields.add(field("in", isXml ? nested : "[" + nested + "]"));
      }
      fields.add(field(prefix + "big", "0." + random.nextLong(1L << 60)));
      if (random.nextInt(20) == 0) {
        fields.add(field(prefix + "rare", text("r" + random.nextInt(4))));
      }
      return isXml
          ? "<e %sk='%d'>%s</e>".formatted(prefix, random.nextInt(3), fields)
          : "{" + fields + "}";
    }

    private String field(String name, String value) {
      return (isXml ? "<%1$s>%2$s</%1$s>" : "\"%s\":%s").formatted(name, value);
    }

    private String text(String value) {
      return isXml ? value : '"' + value + '"';
    }
  }
}

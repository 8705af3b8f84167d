package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Wildcards over records that have few of many keys. The engine unfolds a full tile of those, and
 * reads a small one field by field.
 */
class SparseKeysTest {
  private static final int RECORDS = 3_000;
  private static final int KEYS = 150;
  private static final long MAX_WORK = 5_000_000;

  private static final List<Trial> DOCUMENTS =
      List.of(
          trial(Notation.JSONL, "", "{\"k%d\":%d,\"k%d\":%d.5}\n", ""),
          trial(Notation.XML, "<r>", "<e> <k%1$d>%2$d</k%1$d> <k%3$d>%4$d.5</k%3$d></e>", "</r>"));

  private static Trial trial(Notation notation, String start, String record, String end) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] text =
        IntStream.range(0, RECORDS)
            .mapToObj(_ -> {
              int key = random.nextInt(KEYS);
              int other = (key + random.nextInt(1, KEYS)) % KEYS;
              return record.formatted(key, random.nextInt(100), other, random.nextInt(100));
            })
            .collect(joining("", start, end))
            .getBytes(UTF_8);
    List<Cut> cuts =
        List.of(
            Cut.of(text, notation, text.length),
            new Cut(text, notation, text.length / 3, TileLimits.ofRows(300)));
    return new Trial(TreeReader.read(text, notation), cuts, MAX_WORK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(/*/*/*[. > avg(../*)])",
        "/*/*/*[. = max(../*)][. < 9]",
        "/*/*[sum(*) > 190]/min(*)",
        "/*/*[*[. * . > 9800]]/count(.//*)",
        "distinct-values(/*/*/*[. > 97]/name())",
        "for $m in /*/*/* group by $k := name($m) return [$k, sum($m), max($m)]",
        "(for $m in /*/*/* order by number($m) descending return $m)[position() <= 50]"
      })
  void bothViewsGiveTheEvaluatorsAnswer(String query) {
    for (Trial document : DOCUMENTS) {
      Verdict verdict = document.judge(query);
      assertThat(verdict.name()).as(verdict.detail()).isEqualTo(Trial.ANSWERED);
    }
  }
}

package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows whose tables stay on the workers give the answers of one process. */
class WindowsOnWorkersTest {
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          IntStream.range(0, 6_000)
              .mapToObj(at ->
                  "<x k='%d' t='%d' n='%d.5'/>"
                      .formatted(at % 3 * (at % 97), at * 7_919 % 5_003, at % 11))
              .collect(Collectors.joining("", "<r>", "</r>")),
          IngestOptions.of(Format.XML).withChunkBytes(7 << 10));

  private static final ExchangeSettings SETTINGS =
      new ExchangeSettings(
          50, 2_000, 500, 100_000, ExchangeSettings.MAX_GROUPS, ExchangeSettings.MAX_KEY_BYTES);

  private static final String GROUPS =
      "for $s in /r/x order by number($s/@t) group by $k := $s/@k ";

  @TempDir Path dir;

  private static Answer answer(String query, SuperstepExecutor executor) {
    return Query.parse("sum(" + query + ")")
        .run(DOCUMENT.manifest(), Page.FIRST, executor)
        .answer();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GROUPS + "for $x at $i in $s return $x/@t * avg(subsequence($s, $i - 2, 3)/@n)",
        GROUPS
            + "for tumbling window $w in $s start $x previous $p when not($x/@t - $p/@t < 40)"
            + " return count($w) * max($w/@n)",
        "for $x in /r/x order by number($x/@n) descending count $c return $c * $x/@t",
        GROUPS + "for $x in $s return sum($s[@t > $x/@t - 99][@t <= number($x/@t)]/@n)",
        // Many ranges of few items, few ranges of many, and an item that fails outside them all.
        "let $s := /r/x[@t < 9] for $x in /r/x return sum($s[position() <= $x/@k mod 9]/@n)",
        "let $s := /r/x for $x in /r/x[@t < 9] return sum($s[position() <= $x/@k + 0]/@n)",
        "for $x at $i in /r/x return sum(/r/x[position() > $i]/(1 div (@t + @n - 0.5)))"
      })
  void theAnswerSurvivesTheLossOfAWorker(String query) {
    Answer expected = answer(query, new LocalExecutor(DOCUMENT.chunks()));
    var workers = new ManyWorkers(5, DOCUMENT.chunks(), SETTINGS, dir);
    assertThat(answer(query, workers)).isEqualTo(expected);
    assertThat(workers.fetches.sum()).isPositive();

    var mortal = new ManyWorkers(5, DOCUMENT.chunks(), SETTINGS, dir);
    mortal.beforeSuperstep =
        sent -> {
          if (sent == workers.supersteps / 2 + 1) {
            mortal.kill(mortal.lastUsed);
          }
        };
    assertThat(answer(query, mortal)).isEqualTo(expected);
  }
}

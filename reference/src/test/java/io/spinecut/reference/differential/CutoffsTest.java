package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.physical.Threshold;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A top ten whose tasks start from the best rows of a first wave. */
class CutoffsTest {
  private static final Cut RECORDS = Cut.of(records(), Notation.JSON, 1_500);
  private static final Map<Threshold, Integer> IN_WAVES = Map.of(Threshold.TASKS_FOR_A_CUTOFF, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $r in /json/_ order by $r/n descending return [$r/id, $r/n]",
        "for $r in /json/_ order by $r/id descending return [$r/id]",
        "for $r in /json/_ order by $r/few return [$r/id, $r/word]",
        "for $r in /json/_ order by $r/few descending, $r/word return [$r/id]",
        "for $r in //_[n] order by count($r//_) descending return [$r/id, $r/word]",
        "for $r in /json/_[id mod 400 = 7] order by $r/n return [$r/id]",
        "for $r in /json/_ order by $r/n return $r",
        "sum((for $r in /json/_ order by $r/n return $r)[position() <= 5]/id)"
      })
  void theAnswerIsThatOfOneWave(String text) {
    Query query = Query.parse(text);
    for (Page page : List.of(new Page(0, 10), new Page(0, 1), new Page(7, 5))) {
      Query.Result plain = query.run(RECORDS.layout(), page, RECORDS.oneThread());
      for (SuperstepExecutor workers : List.of(RECORDS.oneThread(), RECORDS.flakyWorkers(3))) {
        Query.Result waves =
            Threshold.lowered(IN_WAVES, () -> query.run(RECORDS.layout(), page, workers));
        assertThat(waves.answer()).isEqualTo(plain.answer());
        assertThat(waves.supersteps()).isGreaterThan(plain.supersteps());
      }
    }
  }

  @Test
  void tasksThatCannotBeatTheCutoffSendNoRows() {
    Query query = Query.parse("for $r in /json/_ order by $r/id descending return [$r/word]");
    assertThat(Threshold.lowered(IN_WAVES, () -> bytesSent(query)))
        .isLessThan(bytesSent(query) / 4);
  }

  private static long bytesSent(Query query) {
    long[] bytes = {0};
    var _ =
        query.run(
            RECORDS.layout(),
            new Page(0, 10),
            (Superstep superstep) -> {
              List<byte[]> outputs = RECORDS.oneThread().run(superstep);
              bytes[0] += outputs.stream().mapToInt(it -> it.length).sum();
              return outputs;
            });
    return bytes[0];
  }

  private static byte[] records() {
    SplittableRandom random = new SplittableRandom(9);
    return IntStream.range(0, 3_000)
        .mapToObj(id ->
            "{\"id\":%d,\"n\":%d,\"few\":%d,\"word\":\"w%d\",\"c\":[%s]}"
                .formatted(
                    id,
                    random.nextInt(2_000),
                    random.nextInt(3),
                    random.nextInt(50),
                    "1,".repeat(random.nextInt(6)) + 1))
        .collect(joining(",", "[", "]"))
        .getBytes(UTF_8);
  }
}

package io.spinecut.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.bench.load.Arrival.Outcome;
import io.spinecut.bench.load.BusyHourReport.Injected;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BusyHourReportTest {
  private static final Specimen CHAIN =
      new Specimen("chain", new SyntheticDocument(Shape.CHAIN, Notation.XML, 10, 0, 1));

  private static Outcome outcome(double time, QueryClass queryClass, double millis) {
    var arrival = new Arrival(time, CHAIN, new CheckedQuery(queryClass, "", ""));
    return new Outcome(
        arrival,
        millis,
        0,
        0,
        new Work(millis / 2, 2, 4, 0),
        Double.isInfinite(millis) ? "OVERLOADED" : "");
  }

  private static List<String> report(List<Injected> faults, Outcome... outcomes)
      throws IOException {
    var out = new ByteArrayOutputStream();
    new BusyHourReport(new BusyHourOptions(), List.of(), List.of(outcomes), faults)
        .print(new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false));
    return out.toString(UTF_8).lines().toList();
  }

  @Test
  void aRefusalIsAnInfiniteWait() throws IOException {
    Outcome refused = outcome(2, QueryClass.Q1, Double.POSITIVE_INFINITY);
    assertThat(report(List.of(), outcome(1, QueryClass.Q1, 10), refused).getLast())
        .isEqualTo("busy-hour p99: ∞ ms");
  }

  @Test
  void withoutABurstAQueryCountsHoweverLateItCame() throws IOException {
    Outcome late = outcome(2 * BusyHourOptions.DEFAULT_SECONDS, QueryClass.Q1, 900);
    assertThat(report(List.of(), outcome(1, QueryClass.Q1, 10), late).getLast())
        .isEqualTo("busy-hour p99: 900.0 ms");
  }

  @Test
  void textSearchesAreReportedApart() throws IOException {
    List<String> lines =
        report(List.of(), outcome(1, QueryClass.Q1, 10), outcome(2, QueryClass.CONTAINS, 900));
    assertThat(lines.getLast()).isEqualTo("busy-hour p99: 10.0 ms");
    assertThat(lines).anyMatch(line -> line.startsWith("text searches") && line.endsWith("900.0"));
  }

  @Test
  void theExtraWaitIsOverLikeQueriesThatMetNoFault() throws IOException {
    List<String> lines =
        report(
            List.of(new Injected(Fault.KILL_WORKER, "w1", 10, 18)),
            outcome(1, QueryClass.Q1, 20),
            outcome(2, QueryClass.Q5, 700),
            outcome(9.9, QueryClass.Q1, 320));
    assertThat(lines).anyMatch(line -> line.contains("w1") && line.endsWith("worst 300.0 ms"));
  }
}

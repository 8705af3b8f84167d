package io.spinecut.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void keepsTheRateFavoursTheFirstDocumentAndNeverRepeatsAQuery() {
    List<Specimen> documents =
        Stream.of(Shape.CHAIN, Shape.THREADS, Shape.BALANCED)
            .map(s -> new Specimen(s.toString(), new SyntheticDocument(s, Notation.XML, 99, 0, 1)))
            .toList();
    var options = new BusyHourOptions();
    options.seconds = 600;
    Schedule schedule = new Schedule(documents, options, 1);
    List<Arrival> all = new ArrayList<>(schedule.oneOfEach());
    List<Arrival> drawn = schedule.draw();
    all.addAll(drawn);

    assertThat(drawn).hasSizeBetween(2_200, 2_600);
    assertThat(drawn.stream().map(Arrival::time)).isSorted();
    // Zipf over three documents gives the first 6/11 of the queries.
    assertThat(drawn.stream().filter(a -> a.specimen().equals(documents.getFirst())))
        .hasSizeBetween(1_200, 1_420);
    assertThat(all.stream().map(a -> a.specimen().name() + a.query().text()))
        .doesNotHaveDuplicates();
  }
}

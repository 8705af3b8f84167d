package io.spinecut.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.results.store.NoShelf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A wildcard takes memory in proportion to a tile's nodes, and not to its rows times its keys. */
class ManyKeysTest {
  private static final long MAX_BYTES = 20 << 20;

  /** A query, and what a record with some values adds to its answer. */
  record Question(String query, ToIntFunction<List<Integer>> share) {
    @Override
    public String toString() {
      return query;
    }
  }

  static final List<Question> QUESTIONS =
      List.of(
          new Question(
              "count(/json/_/*[. = max(../*)])",
              values -> (int) values.stream().filter(value -> value == max(values)).count()),
          new Question("sum(/json/_/max(*))", ManyKeysTest::max),
          new Question(
              "sum(/json/_/*/(. * . + 3 * . - 1))",
              values -> values.stream().mapToInt(value -> value * value + 3 * value - 1).sum()),
          new Question("count(/json/_[*[. * . + . > 110]])", values -> max(values) > 10 ? 1 : 0));

  private static final Records SPARSE = new Records(10_000, 365, 2);
  private static final Records NARROW = new Records(40_000, 1, 1);
  private static final Records WIDE = new Records(300, 100, 100);

  @ParameterizedTest
  @FieldSource("QUESTIONS")
  void fewMembersUnderManyKeys(Question question) {
    Worker worker = new Worker();

    assertThat(worker.answer(question.query, SPARSE)).isEqualTo(SPARSE.total(question.share));
    assertThat(worker.footprint()).isLessThan(MAX_BYTES);
  }

  /** A worker keeps the arrays of the first, which are too long to have some for each field. */
  @ParameterizedTest
  @FieldSource("QUESTIONS")
  void wideRecordsAfterNarrowOnes(Question question) {
    Worker worker = new Worker();

    assertThat(worker.answer(question.query, NARROW)).isEqualTo(NARROW.total(question.share));
    assertThat(worker.answer(question.query, WIDE)).isEqualTo(WIDE.total(question.share));
    assertThat(worker.footprint()).isLessThan(MAX_BYTES);
  }

  /** Whether a text can be tested in the stored view depends on the condition before it. */
  @Test
  void aTestOfTextBehindAWildcard() {
    String xml =
        IntStream.range(0, 30_000)
            .mapToObj(
                id -> "<e> <k%1$d>%2$d</k%1$d> <j%1$d>77</j%1$d> </e>".formatted(id % 60, id % 10))
            .collect(joining("", "<r>", "</r>"));
    LocalDocument document = LocalIngest.inMemory(xml, IngestOptions.of(Format.XML));
    Worker worker = new Worker();

    assertThat(worker.answer("count(/r/e[sum(*) > 80][matches(., '77')])", document))
        .isEqualTo(18_000);
    assertThat(worker.footprint()).isLessThan(MAX_BYTES);
  }

  @Test
  void manyNamedFieldsBesideAWildcard() {
    String terms =
        IntStream.range(0, 40).mapToObj(key -> "2 * sum(k" + key + ")").collect(joining(" + "));
    Worker worker = new Worker();

    var _ =
        worker.answer("sum(/json/_[count(*) > 2]/(" + terms + "))", new Records(10_000, 120, 20));
    assertThat(worker.footprint()).isLessThan(MAX_BYTES);
  }

  private static int max(List<Integer> values) {
    return values.stream().reduce(0, Math::max);
  }

  /** JSON lines, each with {@code width} of the keys. */
  private static final class Records {
    private final List<List<Integer>> values;
    private final LocalDocument document;

    Records(int count, int keys, int width) {
      values =
          IntStream.range(0, count)
              .mapToObj(id -> IntStream.range(0, width).mapToObj(at -> (id + at * id) % 23))
              .map(Stream::toList)
              .toList();
      String lines =
          IntStream.range(0, count)
              .mapToObj(id ->
                  IntStream.range(0, width)
                      .mapToObj(at -> "\"k" + (id + at) % keys + "\":" + values.get(id).get(at))
                      .collect(joining(",", "{", "}\n")))
              .collect(joining());
      document = LocalIngest.inMemory(lines, IngestOptions.of(Format.JSONL));
    }

    long total(ToIntFunction<List<Integer>> share) {
      return values.stream().mapToLong(share::applyAsInt).sum();
    }
  }

  private static final class Worker {
    private final List<Scratch> scratches = new ArrayList<>();
    private final TaskRunner runner = new TaskRunner(NoShelf.OPENER, null, this::newScratch);

    private Scratch newScratch() {
      scratches.add(new Scratch());
      return scratches.getLast();
    }

    long answer(String query, Records records) {
      return answer(query, records.document);
    }

    long answer(String query, LocalDocument document) {
      SuperstepExecutor executor =
          superstep ->
              superstep.tasks().stream()
                  .map(task ->
                      runner.run(
                          superstep.shared(),
                          document.chunks().get(task.chunk()),
                          task.input(),
                          () -> false))
                  .toList();
      Answer answer = Query.parse(query).run(document.manifest(), Page.FIRST, executor).answer();
      return Long.parseLong(((Answer.Scalar) answer).value().text());
    }

    long footprint() {
      return scratches.stream().mapToLong(Scratch::footprint).max().orElseThrow();
    }
  }
}

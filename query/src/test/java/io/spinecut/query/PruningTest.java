package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.spine.Manifest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A look-up or a narrow window sends tasks to few chunks. */
class PruningTest {
  private static final int RECORDS = 6_000;
  private static final int SECONDS_APART = 7_200;

  private static final LocalDocument EVENTS =
      ingest(
          Format.JSONL,
          records(id ->
              "{\"id\":%d,\"key\":\"k%05d\",\"at\":\"%s\",\"ms\":%d,\"n\":%s%s}\n"
                  .formatted(
                      id,
                      id,
                      time(id),
                      1000L * id * SECONDS_APART,
                      id == 5_000 ? "\"many\"" : id % 7,
                      id >= 5_950 ? ",\"late\":1" : "")));

  private static final LocalDocument ROWS =
      ingest(
          Format.XML,
          "<t>" + records(id -> "<r id='%d' at='%s'/>".formatted(id, time(id))) + "<r/></t>");

  private static final LocalDocument CHAIN =
      ingest(
          Format.XML,
          records(id -> "<c id='%d' at='%s'>".formatted(id, time(id))) + "</c>".repeat(RECORDS));

  /** Every other one is nine hours ahead of UTC. */
  private static String time(int id) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        Instant.ofEpochSecond((long) id * SECONDS_APART).atOffset(ZoneOffset.ofHours(id % 2 * 9)));
  }

  private static String records(IntFunction<String> record) {
    return IntStream.range(0, RECORDS).mapToObj(record).collect(Collectors.joining());
  }

  private static LocalDocument ingest(Format format, String text) {
    return LocalIngest.inMemory(
        text.getBytes(UTF_8), IngestOptions.of(format).withChunkBytes(text.length() / 30));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          string(/json/_[id = 3000]/key) ~ k03000
          sum(//_[id = (10, 5990)]/id) ~ 6000
          number(/json/_[key = 'k04000']/id) ~ 4000
          count(//_[id = '77']) ~ 1
          count(//_[id > 1e390]) ~ 0
          count(//late) ~ 50
          count(/json/_[starts-with(at, '1970-06-01')]) ~ 12
          count(/json/_[at >= '1970-06-01' and at < '1970-06-02']) ~ 12
          count(/json/_[at < xs:dateTime('1970-01-02T00:00:00Z')]) ~ 12
          count(/json/_[xs:dateTime(at) = xs:dateTime('1970-06-01T02:00:00Z')]) ~ 1
          count(/json/_[xs:date(xs:dateTime(at)) = xs:date('1970-06-01')]) ~ 6
          count(/json/_[year-from-dateTime(at) = 1969]) ~ 0
          count(/json/_[from-unix-time(ms div 1000) < xs:dateTime('1970-01-02T00:00:00Z')]) ~ 12
          """)
  void onEvents(String query, String expected) {
    check(EVENTS, query, expected);
  }

  @Test
  void onAttributes() {
    check(ROWS, "count(/t/r[@at >= '1970-06-01' and @at < '1970-06-02'])", "12");
    check(ROWS, "count(//r[@id = 3000]/@at/..)", "1");
  }

  @Test
  void aRecordsOwnMemberIsToldFromNestedOnesOfItsName() {
    LocalDocument json =
        ingest(
            Format.JSONL,
            records(id -> "{\"id\":%d,\"by\":{\"id\":%d}}\n".formatted(id, id * 761 % RECORDS)));
    check(json, "sum(/json/_[id >= 10 and id < 12]/id)", "21");
    assertThat(run(json, "count(//*[id >= 10 and id < 12])", new BitSet())).isEqualTo("4");
    assertThat(run(json, "count(/json/_[id < 50 or by/id = 11])", new BitSet())).isEqualTo("51");
    LocalDocument xml =
        ingest(
            Format.XML,
            "<t>"
                + records(
                    id -> "<r id='%d'><by><u id='%d'/></by></r>".formatted(id, id * 761 % RECORDS))
                + "</t>");
    check(xml, "count(/t/r[@id = 3001])", "1");
    assertThat(run(xml, "count(/t/r/by/u[@id = 3001])", new BitSet())).isEqualTo("1");
  }

  @Test
  void onAChain() {
    check(CHAIN, "string(//c[@id = 3000]/@at)", time(3000));
  }

  @Test
  void aVersionWithoutRangesAsksEveryChunk() {
    BitSet asked = new BitSet();
    Manifest old = OldManifests.withoutRanges(ROWS.manifest());
    assertThat(run(ROWS, old, "count(//r[@id = 3000])", asked)).isEqualTo("1");
    assertThat(asked.cardinality()).isGreaterThan(25);
  }

  @Test
  void datesAreFoundBesideAChunkOfWhichNothingIsKnown() {
    String text =
        records(id ->
            id < 3_000
                ? "{\"day\": \"2024-01-%02d\"}\n".formatted(1 + id % 28)
                : "{\"k%d\": 1}\n".formatted(id - 3_000));
    LocalDocument days =
        LocalIngest.inMemory(text, IngestOptions.of(Format.JSONL).withChunkBytes(20_000));
    assertThat(run(days, "count(/json/_[day >= xs:date('2024-01-01')])", new BitSet()))
        .isEqualTo("3000");
  }

  @Test
  void aMissingValueIsStillBelowAnyBound() {
    assertThat(run(ROWS, "count(//r[string(@at) < '1960'])", new BitSet())).isEqualTo("1");
  }

  @Test
  void aValueThatIsNoNumberFailsTheQueryFromAnyChunk() {
    assertThatThrownBy(() -> run(EVENTS, "count(/json/_[n > 100])", new BitSet()))
        .hasMessageContaining("many");
  }

  private static void check(LocalDocument document, String query, String expected) {
    BitSet asked = new BitSet();
    assertThat(run(document, query, asked)).isEqualTo(expected);
    assertThat(document.manifest().chunkCount()).isGreaterThan(25);
    assertThat(asked.cardinality()).isLessThanOrEqualTo(3);
  }

  private static String run(LocalDocument document, String query, BitSet chunks) {
    return run(document, Manifest.fromBytes(document.manifest().toBytes()), query, chunks);
  }

  private static String run(
      LocalDocument document, Manifest manifest, String query, BitSet chunks) {
    var executor = new SerialExecutor(document.chunks());
    Answer answer =
        Query.parse(query)
            .run(
                manifest,
                Page.FIRST,
                superstep -> {
                  superstep.tasks().forEach(task -> chunks.set(task.chunk()));
                  return executor.run(superstep);
                })
            .answer();
    return ((Answer.Atom) ((Answer.Scalar) answer).value()).text();
  }
}

package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.SuperstepExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What records cost: one pass whatever their names, and for an odd one only its own tile. */
class RegularDataTest {
  private static final int RECORDS = 60_000;
  private static final int ODD_EVERY = 10_000;

  private static final LocalDocument CLEAN = records(_ -> "");

  /** In turn: a field with children, a repeated field, and a non-number that a guard spares. */
  private static final LocalDocument ODD =
      records(id ->
          id % ODD_EVERY != 5
              ? ""
              : switch (id / ODD_EVERY % 3) {
                case 0 -> "<note>a <b>bold</b> one</note>";
                case 1 -> "<note>one</note><note>two</note>";
                default -> "<size>n/a</size>";
              });

  /** More names than a census lists, so that it can promise nothing about the late ones. */
  private static LocalDocument records(IntFunction<String> oddity) {
    String xml =
        IntStream.range(0, RECORDS)
            .mapToObj(id -> {
              String odd = oddity.apply(id);
              String late = id >= 2_000 && odd.isEmpty() ? "<note>n</note><size>2</size>" : odd;
              return "<item><id>%d</id><k%d/>%s</item>\n".formatted(id, Math.min(id, 1_500), late);
            })
            .collect(Collectors.joining("", "<items>", "</items>"));
    return LocalIngest.inMemory(
        xml, IngestOptions.of(Format.XML).withChunkBytes(1 << 19).withTileRows(1_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          count(/items/item[size > 1]) ~ 58000
          number(//item[id = 31234]/size) ~ 2
          sum(/items/item[note = 'n' and id < 2010]/size) ~ 20
          count(/items/item[id > 59990]//note) ~ 9
          max(//size/sum(ancestor::item/id)) ~ 59999
          count(//item[k1400]) ~ 1
          """)
  void takesOnePass(String query, String answer) {
    Query.Result result = run(query, CLEAN);

    assertThat(text(result)).isEqualTo(answer);
    assertThat(result.supersteps()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          count(/*) ~ 1 ~ false
          /*/sum(.//size) - 1 ~ 115999 ~ false
          count(//item[exists(/items)]) ~ 60000 ~ true
          count(/* | //size) ~ 58001 ~ true
          """)
  void aPassThatOnlyReadsTheRootGoesToFewChunks(String query, String answer, boolean toAll) {
    SerialExecutor serial = new SerialExecutor(CLEAN.chunks());
    List<Integer> tasks = new ArrayList<>();
    SuperstepExecutor counting =
        superstep -> {
          tasks.add(superstep.tasks().size());
          return serial.run(superstep);
        };

    assertThat(text(Query.parse(query).run(CLEAN.manifest(), Page.FIRST, counting)))
        .isEqualTo(answer);
    assertThat(tasks.getLast() > 2).isEqualTo(toAll);
  }

  /** A whole string that may have children is first checked for overlap, by the synopses. */
  @Test
  void aLookUpSkipsMostTiles() {
    Query.Result result = run("string(//item[id = 31234]/note)", CLEAN);

    assertThat(text(result)).isEqualTo("n");
    assertThat(result.supersteps()).isLessThanOrEqualTo(4);
    assertThat(read(result.reading())).isLessThan(result.reading().tiles() / 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          count(//item[note = 'a bold one']) ~ 2
          count(//item[note = 'two']) ~ 2
          count(distinct-values(//item/note)) ~ 4
          count(//item[note = 'n'][size > 1]) ~ 57995
          """)
  void oddNodesCostOnlyTheirTiles(String query, String answer) {
    Query.Result odd = run(query, ODD);
    Query.Result clean = run(query, CLEAN);

    assertThat(text(odd)).isEqualTo(answer);
    assertThat(odd.supersteps()).isEqualTo(clean.supersteps());
    long passes = odd.supersteps() / 2;
    assertThat(read(odd.reading()) - read(clean.reading()))
        .isLessThanOrEqualTo(passes * RECORDS / ODD_EVERY);
  }

  private static long read(Reading reading) {
    return reading.tiles() - reading.skippedTiles();
  }

  private static Query.Result run(String query, LocalDocument document) {
    return Query.parse(query)
        .run(document.manifest(), Page.FIRST, new SerialExecutor(document.chunks()));
  }

  private static String text(Query.Result result) {
    return ((Answer.Scalar) result.answer()).value().text();
  }
}

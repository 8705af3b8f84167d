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
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A thousand odd nodes of one kind, scattered through records. The census shows them, so a plan may
 * have passes that a clean document's lacks. All that it reads more is the tiles that hold one.
 */
class OddNodesTest {
  private static final int ODD_NODES = 1_000;
  private static final int ODD_EVERY = 40;
  private static final int RECORDS = ODD_NODES * ODD_EVERY;

  /** About one tile in three then has an odd node. */
  private static final int TILE_ROWS = 16;

  private static final LocalDocument CLEAN_XML = records(Format.XML, null);
  private static final LocalDocument CLEAN_JSON = records(Format.JSON, null);

  /** An odd record's fields, and then queries with their answers. */
  enum Oddity {
    FIELD_WITH_CHILDREN(
        "<note>a <b>bold</b> one</note><size>2</size>",
        "\"note\":{\"b\":\"a bold one\"},\"size\":2",
        "count(//RECORD[string(note) = 'a bold one']) ~ 1000",
        "count(//RECORD[contains(string(note), 'bold')]) ~ 1000",
        "sum(//RECORD[note = 'n']/size) ~ 78000",
        "count(distinct-values(//RECORD/string(note))) ~ 2"),
    REPEATED_FIELD(
        "<note>one</note><note>two</note><size>2</size>",
        "\"note\":\"one\",\"note\":\"two\",\"size\":2",
        "count(//RECORD[note = 'two']) ~ 1000",
        "sum(//RECORD[string(note[1]) = 'n']/size) ~ 78000",
        "sum(//RECORD[count(note) = 1]/string-length(note)) ~ 39000",
        "count(distinct-values(//RECORD/note)) ~ 3"),
    SPARED_NON_NUMBER(
        "<note>none</note><size>n/a</size>",
        "\"note\":\"none\",\"size\":\"n/a\"",
        "count(//RECORD[note = 'n'][size > 1]) ~ 39000",
        "sum(//RECORD[note = 'n']/size) ~ 78000",
        "sum(//RECORD/(if (size = 'n/a') then 0 else size * 2)) ~ 156000",
        "max(//RECORD[note = 'n']/sum(ancestor-or-self::RECORD/size)) ~ 2");

    final String xml;
    final String json;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> cases;

    Oddity(String xml, String json, String... cases) {
      this.xml = xml;
      this.json = json;
      this.cases = List.of(cases);
    }
  }

  private static LocalDocument records(Format format, @Nullable Oddity oddity) {
    boolean isXml = format == Format.XML;
    String usual = isXml ? "<note>n</note><size>2</size>" : "\"note\":\"n\",\"size\":2";
    String odd = oddity == null ? usual : isXml ? oddity.xml : oddity.json;
    String form = isXml ? "<item><id>%d</id>%s</item>" : "{\"id\":%d,%s}";
    String text =
        IntStream.range(0, RECORDS)
            .mapToObj(id -> form.formatted(id, id % ODD_EVERY == 5 ? odd : usual))
            .collect(
                Collectors.joining(
                    isXml ? "" : ",", isXml ? "<items>" : "[", isXml ? "</items>" : "]"));
    return LocalIngest.inMemory(
        text, IngestOptions.of(format).withChunkBytes(1 << 20).withTileRows(TILE_ROWS));
  }

  @ParameterizedTest
  @EnumSource
  void theExtraPassesReadOnlyTheirTiles(Oddity oddity) {
    check(oddity, "item", records(Format.XML, oddity), CLEAN_XML);
    check(oddity, "_", records(Format.JSON, oddity), CLEAN_JSON);
  }

  private static void check(Oddity oddity, String record, LocalDocument odd, LocalDocument clean) {
    for (String each : oddity.cases) {
      String[] parts = each.replace("RECORD", record).split(" ~ ", -1);
      Query.Result result = run(parts[0], odd);
      Query.Result usual = run(parts[0], clean);
      assertThat(((Answer.Scalar) result.answer()).value().text()).as(parts[0]).isEqualTo(parts[1]);
      long passes = result.supersteps() / 2;
      assertThat(result.reading().tiles() / passes).isGreaterThan(2 * ODD_NODES);
      // The two documents are cut in other places, and a cut may go through a record.
      long allowed = passes * ODD_NODES + odd.chunks().size();
      assertThat(read(result) - read(usual)).as(parts[0]).isLessThanOrEqualTo(allowed);
    }
  }

  private static long read(Query.Result result) {
    return result.reading().tiles() - result.reading().skippedTiles();
  }

  private static Query.Result run(String query, LocalDocument document) {
    return Query.parse(query)
        .run(document.manifest(), Page.FIRST, new SerialExecutor(document.chunks()));
  }
}

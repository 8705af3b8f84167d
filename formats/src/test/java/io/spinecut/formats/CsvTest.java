package io.spinecut.formats;

import static io.spinecut.formats.Tables.rows;
import static io.spinecut.formats.input.InputFormat.CSV;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  private static final String ROWS = rows("{'id':1,'a b':'é😀'} {'id':2,'a b':null}");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,a b\n1,é😀\n2,\n",
        "\ufeffid,a b\r\n1,é😀\r\n\r\n2,",
        "\nid,a b\r1,é😀\r2,\r",
        "\"id\";\"a b\"\n\"1\";\"é😀\"\n\"2\";\"\"\n",
        "id\ta b\n1\té😀\n2\t\n",
        "id, a b\n1, \"é😀\"\n  \n2, \n",
        " id ,a b \n1,é😀\n2,\n",
        "sep=:\nid:a b\n1:é😀\n2:\n",
        "sep=,\r\nid,a b\n1,é😀\n2,\n"
      })
  void readsATableHoweverItIsSaved(String source) {
    assertThat(Converted.of(CSV, false, source).outcome()).isEqualTo(ROWS);
    assertThat(Converted.of(new Reading(CSV, false), source.getBytes(UTF_16LE)).outcome())
        .isEqualTo(ROWS);
  }

  @Test
  void cellsKeepTheirText() {
    assertThat(Converted.of(CSV, false, "a,b\n\"x,\r\n\"\"y\\\",5\" \1\n").outcome())
        .isEqualTo(rows("{'a':'x,\\r\\n\\'y\\\\','b':'5\\' \\u0001'}"));
  }

  @Test
  void eachSourceHasItsOwnHeading() {
    assertThat(Converted.of(CSV, false, "id,a b\n1,é😀", "x\n", "id;a b\n2;").outcome())
        .isEqualTo(ROWS);
    assertThat(Converted.of(CSV, false, "id,a b\n").outcome()).isEqualTo("(json:array)");
  }

  @Test
  void aCommaInANameDoesNotOutvoteTheSeparator() {
    for (String separator : List.of("\t", ";", "|")) {
      assertThat(Converted.of(CSV, false, "a~b,c\nx~1,5\n".replace("~", separator)).outcome())
          .isEqualTo(rows("{'a':'x','b,c':'1,5'}"));
    }
  }

  @Test
  void aHeadingIsNoRowAndARowIsNoHeading() {
    assertThat(Converted.of(CSV, false, "a,b\n1,2\n", "3,4\n5,6\n").outcome())
        .startsWith("!MALFORMED_CSV f2: Line 1");
    String joined = "id,a b\n1,é😀\n\ufeffid,a b\n2,\n";
    assertThat(Converted.of(CSV, false, joined).outcome()).startsWith("!MALFORMED_CSV f1: Line 3");
    assertThat(Converted.of(CSV, true, joined).outcome()).startsWith("!MALFORMED_CSV f1: Line 3");
  }

  @Test
  void aRefusalNamesTheLine() {
    for (String bad : List.of("3", "3,4,5", "3,\"4", "3,\"4\"x", "3,\0")) {
      assertThat(Converted.of(CSV, false, "a,b\n\"1\n\",2\n" + bad + "\n5,6\n").outcome())
          .startsWith("!MALFORMED_CSV f1: Line 4: ")
          .contains("--skip-bad-lines");
    }
    assertThat(Converted.of(new Reading(CSV, false), "a\n1\né\n".getBytes(ISO_8859_1)).outcome())
        .startsWith("!BAD_ENCODING f1: Line 3");
    assertThat(Converted.of(CSV, true, "Sales,,\na,b,c\n1,2,3\n").outcome()).contains("title");
    assertThat(Converted.of(CSV, true, "Sales\na,b\n1,2\n").outcome()).contains("title");
    assertThat(Converted.of(CSV, true, "").outcome()).contains("no heading");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void aBadRowTakesNoOtherWithIt(String end) {
    var random = new SplittableRandom(3);
    var source = new StringBuilder("a,b" + end);
    var good = new StringBuilder(source);
    List<Long> bad = new ArrayList<>();
    for (long line = 2; line < 60_000; line++) {
      if (random.nextInt(800) == 0) {
        source
            .append(List.of("1", "1,2,3", "1,\"cut", "\"1\"x,2").get(random.nextInt(4)))
            .append(end);
        bad.add(line);
      } else {
        boolean twoLines = random.nextInt(50) == 0;
        String row = line + (twoLines ? ",\"x" + end + "y\"" : ",z") + end;
        source.append(row);
        good.append(row);
        line += twoLines ? 1 : 0;
      }
    }
    Converted read = Converted.of(CSV, true, source.toString());
    Cuts.assertSame(read.outcome(), Converted.of(CSV, false, good.toString()).outcome(), "rows");
    assertThat(read.lines()).isEqualTo(bad);
  }

  @Test
  void aRowOverTheLimitIsABadLine() {
    Converted read = Converted.of(CSV, true, "id,a b\n1,é😀\n" + "\0".repeat(17 << 20) + "\n2,\n");
    assertThat(read.outcome()).isEqualTo(ROWS);
    assertThat(read.lines()).containsExactly(3L);
  }
}

package io.spinecut.formats;

import static io.spinecut.formats.input.InputFormat.JSON;
import static io.spinecut.formats.input.InputFormat.JSONL;
import static io.spinecut.formats.input.InputFormat.XML;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TableOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Several sources as one document. */
class JoinTest {
  @Test
  void theFirstRootGetsTheChildrenOfAll() {
    assertJoins(
        XML,
        "<!--a--><r v='1'><a/>x<b/>y</r><?z?>",
        "<?xml version='1.0'?><!--a--><r v='1'><a/>x</r><?z?>\n",
        "\ufeff<!DOCTYPE r><r v=\"1\" />",
        "<r\n><b/>y</r ><!-- </r> --><?p <q?>");
    assertJoins(XML, "<r a='1'><r/></r>", "<r a='1'/>", "<r></r>", "<r><r/></r>");
    assertJoins(XML, "<r>]]&gt;<a/><a/></r>", "<r>]]</r>", "<r>><a/></r>", "<r><a/></r>");
    assertJoins(JSON, "[1,[2],\"]\"]", "[ ]", "\ufeff [1,[2]]\n", "[]", "[\"]\"]");
    assertJoins(JSON, "{\"a\":1,\"a\":2}", "{\"a\":1}", "{}", "{\"a\":2}");
    assertJoins(JSONL, "1 2 [3]", "1", "", "2", "\ufeff[\n3]");
  }

  @Test
  void largeAndDeepSources() {
    String chain = "<a>".repeat(300_000) + "x".repeat(700_000) + "</a>".repeat(300_000);
    assertJoins(
        XML, "<a>" + chain + chain + "</a>", "<a>" + chain + "</a>", "<a>" + chain + "</a>");
    String items = "[1],\n".repeat(300_000) + "2";
    assertJoins(JSON, "[" + items + "," + items + "]", "[" + items + "]", "[" + items + "]");
    assertThat(Converted.of(JSON, false, "[" + items + "]", "\n[" + items + ",x]").outcome())
        .startsWith("!MALFORMED_JSON f2: Line 300002, byte 1500004:");
  }

  @Test
  void eachSourceHasItsOwnEncoding() {
    var reading = new Reading(XML, false);
    String declaration = "<?xml version='1.0' encoding='windows-1252'?>";
    byte[] latin = (declaration + "<r>é</r>").getBytes(ISO_8859_1);
    assertThat(
            Converted.of(
                    reading, latin, "<r>€</r>".getBytes(UTF_8), "\ufeff<r>ß</r>".getBytes(UTF_16LE))
                .outcome())
        .isEqualTo("(r 'é€ß')");
    assertThat(
            Converted.of(reading, latin, (declaration + "<r>\né\u0081</r>").getBytes(ISO_8859_1))
                .outcome())
        .startsWith("!BAD_ENCODING f2: Line 2: ")
        .contains("windows-1252");
  }

  @Test
  void rootsThatDifferAreRefused() {
    for (String other :
        List.of(
            "<s xmlns='u'/>",
            "<r/>",
            "<r xmlns='v'/>",
            "<r xmlns='u' xmlns:p='w'/>",
            "<r xmlns='u' xml:lang='de'/>",
            "<!DOCTYPE r [<!ENTITY e 'x'>]><r xmlns='u'/>")) {
      assertThat(Converted.of(XML, false, "<r xmlns='u'/>", other).outcome())
          .startsWith("!DIFFERENT_ROOTS f2: ");
    }
    for (String other : List.of("{}", "1", "")) {
      assertThat(Converted.of(JSON, false, "[]", other).outcome())
          .startsWith("!DIFFERENT_ROOTS f2: ");
    }
    assertJoins(
        XML, "<r xml:lang='de'>ab</r>", "<r xml:lang='de'>a</r>", "<r xml:lang=\"de\">b</r>");
    String withEntity = "<!DOCTYPE r [<!ENTITY e 'x'>]><r>&e;</r>";
    assertJoins(XML, "<r>xx</r>", withEntity, withEntity);
  }

  @Test
  void aLaterRootLosesNoAttributeUnasked() {
    String first = "<r day='1' v='>'>a</r>";
    assertJoins(XML, "<r day='1' v='>'>ab</r>", first, "<r v='>' day='1'>b</r>", "<r/>");
    for (String later : List.of("<r day='2'>b</r>", "<r v='>' é=''>b</r>")) {
      assertThat(Converted.of(XML, false, first, later).outcome())
          .matches("!DIFFERENT_ROOTS f2: .*'(day|é)'.*--drop-root-attributes");
      assertThat(dropping(first, later))
          .isEqualTo(Converted.plain(Format.XML, first.replace("a<", "ab<")));
    }
    assertThat(dropping(first, "<r xml:lang='de'>b</r>")).contains("lose its xml:lang");
  }

  private static String dropping(String first, String later) {
    return Converted.of(
            new Reading(XML, false, TableOptions.NONE, true),
            first.getBytes(UTF_8),
            later.getBytes(UTF_8))
        .outcome();
  }

  /** Each byte is deleted, or is the last. No neighbour may make up for that, or get the blame. */
  @Test
  void aDamagedSourceIsRefusedWithItsNameAndLine() {
    Map.of(
            XML, "<r>\n<a b='1'>x</a>\n<!--c--><r><![CDATA[</r>]]></r>\n</r>\n<!--d-->",
            JSON, "[\n{\"a\":[1,\"]\"]},\n[2]\n]\n",
            JSONL, "{\"a\":[1]}\n\"b\"\n[true,\n2]\n")
        .forEach((format, good) -> {
          for (int at = 3; at < good.length(); at++) {
            assertSameRefusal(format, good, good.substring(0, at));
            assertSameRefusal(format, good, good.substring(0, at) + good.substring(at + 1));
            assertSameRefusal(format, good, good + good.substring(0, at));
          }
        });
  }

  @Test
  void whatIsLeftOutOfALaterSourceIsCheckedToo() {
    for (String damaged :
        List.of(
            "<r k='2' k='1'><a/></r>",
            "<r from='a&b'/>",
            "<r from='&lost;'/>",
            "<r>\n<a/>\n</r\f>",
            "<!-- a -- b --><r/>",
            "<r>\n</r>\n<!-- a -- b -->\n",
            "<r/><?xml?>",
            "<r/><!--\u0001-->")) {
      String alone = Converted.plain(Format.XML, damaged);
      var reading = new Reading(XML, false, TableOptions.NONE, true);
      assertThat(alone).startsWith("!");
      assertThat(
              Converted.of(reading, "<r k='1'/>".getBytes(UTF_8), damaged.getBytes(UTF_8))
                  .outcome())
          .isEqualTo(alone.replaceFirst(" ", " f2: "));
    }
  }

  @Test
  void onlyAnEmptySourceIsRefusedAloneAndAcceptedAmongOthers() {
    for (InputFormat format : List.of(XML, JSON, JSONL)) {
      String good = format == XML ? "<r/>" : "[1]";
      for (String odd :
          List.of(
              " \n",
              "\ufeff",
              "\ufeff\ufeff" + good,
              "\f" + good,
              good + "\f",
              good + "\0",
              "<?xml?>" + good,
              " <?xml version='1.0'?>" + good,
              good + good,
              good + ",")) {
        if (Outcome.isRefusal(Converted.plain(format.stored(), odd))) {
          assertThat(Converted.of(format, false, good, odd).outcome())
              .as(format + odd)
              .startsWith("!");
          assertThat(Converted.of(format, false, odd, good).outcome())
              .as(format + odd)
              .startsWith("!");
        }
      }
    }
  }

  private static void assertSameRefusal(InputFormat format, String good, String damaged) {
    String alone = Converted.plain(format.stored(), damaged);
    for (int place = 0; place < 3; place++) {
      String[] sources = {good, good, good};
      sources[place] = damaged;
      String joined = Converted.of(format, false, sources).outcome();
      if (!Outcome.isRefusal(alone)) {
        assertThat(joined).as(damaged).doesNotStartWith("!");
      } else {
        assertThat(joined)
            .as(damaged)
            .matches("(?s)!\\w+ f" + (place + 1) + ": Line \\d+, byte .*");
        if (!alone.startsWith("!TRUNCATED") && !damaged.contains("<")) {
          assertThat(joined)
              .as(damaged)
              .contains(alone.substring(alone.indexOf("Line"), alone.indexOf(',')));
        }
      }
    }
  }

  private static void assertJoins(InputFormat format, String whole, String... sources) {
    String expected = Converted.plain(format.stored(), whole);
    assertThat(expected).doesNotStartWith("!");
    Cuts.assertSame(Converted.of(format, false, sources).outcome(), expected, "joined");
  }
}

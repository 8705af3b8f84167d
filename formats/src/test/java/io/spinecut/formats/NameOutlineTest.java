package io.spinecut.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.census.NameOutline;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameOutlineTest {
  @Test
  void aRecursionIsFoldedIntoTheEntryThatItRepeats() {
    String thread =
        "{\"by\":\"ada\",\"replies\":[".repeat(5000) + "{\"by\":null}" + "]}".repeat(5000);
    assertThat(outline(thread, Format.JSON, 1 << 20))
        .containsExactly(
            "0 json 1 [OBJECT]  -1",
            "1 by 1 [STRING] ada -1",
            "1 replies 1 [ARRAY]  -1",
            "2 _ 1 [OBJECT]  -1",
            "3 by 5000 [STRING, NULL] ada -1",
            "3 replies 4999 [ARRAY]  -1",
            "4 _ 4999 [OBJECT]  2");
  }

  @Test
  void thousandsOfKeysShareAnEntry() {
    String keys =
        IntStream.range(0, 5000)
            .mapToObj(it -> "\"k" + it + "\":1")
            .collect(Collectors.joining(","));
    assertThat(outline("{\"map\":{" + keys + "},\"last\":true}", Format.JSON, 1 << 20))
        .hasSize(154)
        .endsWith("2 null 4850 [NUMBER] 1 -1", "1 last 1 [BOOLEAN] true -1");
  }

  @Test
  void itStopsAtItsLimitAndTakesNoCommentAsASample() {
    String xml = "<r> <!--no-->" + "<a v='7'/>".repeat(100_000) + "<b/></r>";
    assertThat(outline(xml, Format.XML, 24))
        .containsExactly("0 r 1 []  -1", "1 a 10 []  -1", "2 @v 10 [] 7 -1");
  }

  private static List<String> outline(String text, Format format, long nodes) {
    var document = LocalIngest.inMemory(text, IngestOptions.of(format));
    NameOutline outline = new NameOutline(nodes, 1 << 20);
    DocumentWalk.walk(document.manifest(), document.chunks()::get, outline);
    return outline.entries().stream()
        .map(it ->
            "%s %s %s %s %s %s"
                .formatted(
                    it.level(), it.name(), it.count(), it.types(), it.sample(), it.repeats()))
        .toList();
  }
}

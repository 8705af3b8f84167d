package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Page;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first rows of an order, in tiles that hold far more rows than are kept, and many ties. */
class TopRowsTest {
  private record Item(int id, int key, int other) {}

  @ParameterizedTest
  @CsvSource({"3, 200, false", "40, 5000, false", "100000, 300, false", "7, 150, true"})
  void areThoseOfAStableSort(int keys, int tileRows, boolean nested) {
    Random random = new Random(keys);
    List<Item> items =
        IntStream.range(0, 3000)
            .mapToObj(id -> new Item(id, random.nextInt(keys), random.nextInt(50)))
            .toList();
    StringBuilder xml = new StringBuilder("<r>");
    int open = 0;
    for (Item item : items) {
      xml.append("<a id='%d' k='%d' o='%d'>".formatted(item.id, item.key, item.other));
      int closed = nested && (item.id < 1500 || open == 0) ? 0 : Math.min(open + 1, nested ? 2 : 1);
      xml.append("</a>".repeat(closed));
      open += 1 - closed;
    }
    LocalDocument document =
        LocalIngest.inMemory(
            xml + "</a>".repeat(open) + "</r>",
            IngestOptions.of(Format.XML).withChunkBytes(40_000).withTileRows(tileRows));
    Comparator<Item> byNumber = Comparator.comparingInt(Item::key);
    Comparator<Item> byString = Comparator.comparing(item -> Integer.toString(item.key));
    Map.of(
            "number($a/@k)", byNumber,
            "number($a/@k) descending", byNumber.reversed(),
            "$a/@k", byString,
            "$a/@k descending, number($a/@o)", byString.reversed().thenComparingInt(Item::other),
            "number($a/@k), number($a/@id) descending", byNumber.thenComparingInt(item -> -item.id))
        .forEach((key, order) -> {
          String sorted = "(for $a in //a order by " + key + " return string($a/@id))";
          List<String> ids = items.stream().sorted(order).map(item -> "" + item.id).toList();
          assertThat(Answers.of(sorted + "[position() <= 12]", document))
              .as(key)
              .isEqualTo(String.join("; ", ids.subList(0, 12)));
          assertThat(Answers.of(sorted, document))
              .as(key)
              .isEqualTo(String.join("; ", ids.subList(0, Page.FIRST.limit())));
          assertThat(Answers.of(sorted + "[2222]", document)).as(key).isEqualTo(ids.get(2221));
        });
  }

  /** A field after the nested child comes later in the document than those below it. */
  @Test
  void fieldsThatTieComeInDocumentOrder() {
    StringBuilder json = new StringBuilder("{\"in\": ".repeat(900) + "0");
    for (int at = 0; at < 900; at++) {
      json.append(", \"v\": %d}".formatted(at));
    }
    LocalDocument document = LocalIngest.inMemory(json.toString(), IngestOptions.of(Format.JSON));
    assertThat(
            Answers.of(
                "(for $v in //v order by $v mod 3 return data($v))[position() < 4]", document))
        .isEqualTo("0; 3; 6");
  }

  /** The keys are listed in ascending order, with equal ones side by side. */
  @ParameterizedTest
  @ValueSource(strings = {"", "descending", "empty greatest", "descending empty greatest"})
  void jsonKeysOfEveryTypeCompeteInTheirOrder(String direction) {
    List<List<String>> spellings =
        Stream.of(
                "null",
                "-10 -1e1",
                "-0 0 0.0",
                "0.5 0.50 5e-1",
                "9",
                "12345678901234567890",
                "12345678901234567891",
                "false",
                "true",
                "\"\"",
                "\"10th\"",
                "\"9th\"")
            .map(equal -> List.of(equal.split(" ")))
            .toList();
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      int least = random.nextInt(spellings.size());
      int bound = random.nextInt(least, spellings.size()) + 1;
      int[] ranks = random.ints(600, least, bound).toArray();
      StringBuilder json = new StringBuilder();
      for (int id = 0; id < ranks.length; id++) {
        List<String> equal = spellings.get(ranks[id]);
        json.append("{\"id\": %d, \"k\": %s}\n".formatted(id, equal.get(id % equal.size())));
      }
      Comparator<Integer> ascending =
          Comparator.comparingInt(id ->
              ranks[id] == 0 && direction.contains("greatest") ? spellings.size() : ranks[id]);
      LocalDocument document =
          LocalIngest.inMemory(json.toString(), IngestOptions.of(Format.JSONL).withTileRows(150));
      String sorted = "for $r in /json/_ order by $r/k " + direction + " return data($r/id)";
      assertThat(Answers.of("(" + sorted + ")[position() <= 12]", document))
          .isEqualTo(
              IntStream.range(0, ranks.length)
                  .boxed()
                  .sorted(direction.startsWith("descending") ? ascending.reversed() : ascending)
                  .limit(12)
                  .map(String::valueOf)
                  .collect(joining("; ")));
    }
  }
}

package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.engine.KeptOutputs;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queries that take tasks' outputs from earlier ones, against those that don't. */
class KeptOutputsTest {
  private static final IngestOptions XML = IngestOptions.of(Format.XML).withChunkBytes(300);

  private static final List<String> QUERIES =
      List.of(
          "count(//a[@w > 4])",
          "count(//a[@w > 5])",
          "sum(//a/(@w * count(ancestor::a)))",
          "count(//a[@w = 9]//b)",
          "max(//*/sum(ancestor-or-self::*/@w))",
          "count(//*[@w = max(//b/@w)])",
          "string((//b[@w > 6])[last()]/@id)",
          "sum(//a/(.//b)[1]/@id)",
          "sum(//b/following-sibling::*[1]/@id)",
          "//*[@w = 3]/string(@id)",
          "//b[@w = 2][not(*)]",
          "for $a in //a order by number($a/@id) return string($a/@w)",
          "for $a in //a group by $w := $a/@w order by $w return count($a)",
          "sum(//*[@w = 1]/xs:integer(concat(@id, name()[. = 'b'])))");

  private int tasks;

  @Test
  void outputsOfAnyQueryOnAnyVersionChangeNoAnswer() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 12; round++) {
      String text = tree(150, round % 3, random);
      Grown grown = Grown.of(text, XML);
      byte[][] left = new byte[QUERIES.size()][0];
      for (int append = 0; append < 6; append++) {
        for (int at = 0; at < left.length; at++) {
          String query = QUERIES.get(at);
          String expected = answer(Query.parse(query), grown);
          for (byte[] earlier : List.of(left[Math.max(0, at - 1)], left[at])) {
            KeptOutputs kept = kept(grown, earlier);
            assertThat(answer(Query.parse(query).reusing(kept), grown))
                .as("%s on %s", query, text)
                .isEqualTo(expected);
            left[at] = kept.toBytes();
          }
        }
        var before = new EditedText(text, Format.XML);
        var target = before.elements.get(random.nextInt(before.elements.size()));
        String source = tree(5, 2, random);
        grown = grown.append(source, XML, target.position(), target.depth(), 100);
        text = before.with(new EditedText(source, Format.XML), target);
      }
    }
  }

  @Test
  void afterAnAppendAtTheRootOnlyNewChunksHaveTasks() {
    IngestOptions lines = IngestOptions.of(Format.JSONL).withChunkBytes(1_000);
    Grown before = Grown.of(records(2_000), lines);
    Grown after = before.append(records(20), lines, 1, 1, 100);
    for (String query :
        List.of(
            "count(/json/_[kind = 'k1'][user/age > 30])",
            "sum(/json/_/user/age)",
            "/json/_[id = 77]/string(kind)")) {
      assertSpares(query, before, after);
    }
  }

  @Test
  void aCountIsSparedEvenWhereLaterNodesHaveMoved() {
    Grown before = Grown.of("<r>" + "<a w='5'><b/></a><a w='1'/>".repeat(1_000) + "</r>", XML);
    Grown after = before.append("<r><a w='7'/></r>", XML, 2, 2, 100);
    assertSpares("count(//a[@w > 4])", before, after);
  }

  @Test
  void anEqualTextThatIsStoredAnewSharesNothing() {
    Grown grown = Grown.of("<r>" + "<a w='5'/>".repeat(100) + "</r>", XML);
    Query query = Query.parse("sum(//@w)");
    KeptOutputs first = kept(grown, new byte[0]);
    assertThat(answer(query.reusing(first), grown)).contains("500");
    int all = tasks;
    var _ =
        answer(query.reusing(new KeptOutputs(grown.manifest(), "other", first.toBytes())), grown);
    assertThat(tasks).isEqualTo(all);
  }

  private void assertSpares(String text, Grown before, Grown after) {
    Query query = Query.parse(text);
    KeptOutputs first = kept(before, new byte[0]);
    var _ = answer(query.reusing(first), before);
    String expected = answer(query, after);
    assertThat(answer(query.reusing(kept(after, first.toBytes())), after)).isEqualTo(expected);
    assertThat(tasks).as(text).isLessThan(after.chunks().size() / 10);
  }

  private static KeptOutputs kept(Grown grown, byte[] earlier) {
    return new KeptOutputs(grown.manifest(), grown.id(), earlier);
  }

  private String answer(Query query, Grown grown) {
    var executor = new SerialExecutor(grown.chunks());
    tasks = 0;
    try {
      return query
          .run(
              grown.manifest(),
              Page.FIRST,
              superstep -> {
                tasks += superstep.tasks().size();
                return executor.run(superstep);
              })
          .answer()
          .toString();
    } catch (SpinecutException e) {
      return e.toString();
    }
  }

  private static String records(int count) {
    return IntStream.range(0, count)
        .mapToObj(at ->
            "{\"id\":%d,\"kind\":\"k%d\",\"user\":{\"age\":%d}}\n"
                .formatted(at * 761 % 2_000, at % 3, at * 37 % 70))
        .collect(Collectors.joining());
  }

  private static String tree(int nodes, int mostClosed, RandomGenerator random) {
    var text = new StringBuilder();
    var open = new ArrayDeque<String>();
    for (int node = 0; node < nodes; node++) {
      open.push(random.nextBoolean() ? "a" : "b");
      text.append(
          "<%s id='%d' w='%d'>"
              .formatted(open.peek(), random.nextInt(100_000), random.nextInt(10)));
      for (int left = random.nextInt(mostClosed + 1); left > 0 && open.size() > 1; left--) {
        text.append("</").append(open.pop()).append('>');
      }
    }
    open.forEach(name -> text.append("</").append(name).append('>'));
    return text.toString();
  }
}

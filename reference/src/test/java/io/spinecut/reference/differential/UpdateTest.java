package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.query.Query;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.Description;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Repacking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A document that was updated, against an ingest of the edited text. */
class UpdateTest {
  private static final IngestOptions XML = IngestOptions.of(Format.XML);

  private static final List<String> SAMPLES =
      List.of(
          "<!--c--><?p q?><r>\n <a i='1'>12</a>\n <b/>\n</r><!--a longer note--><?z?>",
          "<r>a text that is long<a>x<a>another long text é€</a>y</a>and a long last one</r>",
          "<r><!--first--><a><a>1<a x='1' y=''/>2</a></a><?last one?></r>",
          "<r><s>1<a/>2<a/>3<a/>4</s><s><a/>5<a/></s></r>",
          "[1,[2,[]],{\"a\":[\"a long string value\"]}]",
          "{\"_\":{\"c\":[{\"c\":[]}]},\"w\":null,\"w\":\"\"}");

  @Test
  void everyNodeIsDeletedAndReplacedAtEveryCut() {
    var random = new SplittableRandom(1);
    for (String text : SAMPLES) {
      Notation notation = text.startsWith("<") ? Notation.XML : Notation.JSON;
      IngestOptions whole = IngestOptions.of(Format.parse(notation.toString()));
      List<UpdatedText> updates = new ArrayList<>();
      for (TreeNode node : new UpdatedText(text, notation).targets()) {
        updates.add(new UpdatedText(text, notation).delete(node));
        updates.add(new UpdatedText(text, notation).replace(node, random));
        updates.add(new UpdatedText(text, notation).atRandom(random));
      }
      for (UpdatedText update : updates) {
        Grown expected = Grown.of(update.text(notation), whole);
        String what = update.query() + " on " + text;
        Grown uncut = Grown.of(text, whole).update(update.query(), whole.tiles());
        assertThat(uncut.manifest().description())
            .as(what)
            .isEqualTo(expected.manifest().description());
        for (int bytes = 1; bytes <= text.length(); bytes++) {
          IngestOptions cut = AppendTest.anyCut(whole.format(), text, random).withChunkBytes(bytes);
          assertSame(Grown.of(text, cut).update(update.query(), cut.tiles()), expected, what);
        }
      }
    }
  }

  @Test
  void randomQueriesAgreeAfterRandomUpdates() {
    Tally tally = new Tally();
    Seeds.forCases(2_000, seed -> updateAndAsk(seed, tally));
    tally.conclude("Updates against an ingest of the edited text");
  }

  private static void updateAndAsk(long seed, Tally tally) {
    var random = new SplittableRandom(seed);
    Cases cases =
        seed % 3 == 0
            ? Cases.ofRecords(seed)
            : seed % 6 == 1
                ? Cases.ofStrings(seed)
                : Cases.ofTree(seed, List.of(Cases.Palette.values()));
    String text = cases.document();
    if (text.length() > 4_000 || text.contains("xmlns")) {
      return;
    }
    IngestOptions whole = IngestOptions.of(Format.parse(cases.notation.toString()));
    Grown grown = Grown.of(text, AppendTest.anyCut(whole.format(), text, random));
    Grown uncut = Grown.of(text, whole);
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      var update = new UpdatedText(text, cases.notation).atRandom(random);
      text = update.text(cases.notation);
      grown = grown.update(update.query(), AppendTest.anyCut(whole.format(), "", random).tiles());
      uncut = uncut.update(update.query(), whole.tiles());
      grown = random.nextInt(4) == 0 ? AppendTest.repack(grown, random) : grown;
    }
    Grown expected = Grown.of(text, whole);
    assertSame(grown, expected, "seed " + seed);
    if (expected.manifest().description().unlisted() == 0) {
      assertThat(uncut.manifest().description())
          .as("seed " + seed)
          .isEqualTo(expected.manifest().description());
    }
    byte[] bytes = text.getBytes(UTF_8);
    var cuts = List.of(Cut.of(bytes, cases.notation, bytes.length + 1), new Cut(grown, "updates"));
    var trial = new Trial(TreeReader.read(bytes, cases.notation), cuts, Cases.MAX_WORK);
    for (Derivation query : cases.queries) {
      Trial.Verdict verdict = trial.judge(query.toString());
      if (verdict.failed()) {
        tally.fail(verdict.name(), () -> query + ": " + verdict.detail() + ", seed " + seed);
      } else {
        tally.count(verdict.name());
      }
    }
  }

  @Test
  void whatWasDeletedStaysGoneOnceTheSharedChunksAreConverted() {
    IngestOptions lines = IngestOptions.of(Format.JSONL).withChunkBytes(500);
    String kept = "{\"pay\":7,\"level\":\"a\"}\n".repeat(200);
    Grown before = Grown.of(kept + "{\"pay\":999.25,\"level\":3,\"secret\":1}\n", lines);
    Manifest updated = before.update("delete node /json/_[secret = 1]", lines.tiles()).manifest();
    var successor = new Repacking.Successor(before.id() + "c5", before.manifest());
    Manifest converted =
        new Repacking(updated, 0, _ -> false)
            .finish("updated", Map.of(before.id(), successor), List.of());

    Manifest ingested = Grown.of(kept, lines).manifest();
    for (Manifest same : List.of(updated, converted)) {
      assertThat(same.description()).isEqualTo(ingested.description());
      assertThat(same.profile().places(LabelTest.named(NodeKind.ELEMENT, "pay"))).isZero();
    }
  }

  @Test
  void aNameKeepsOnlyTheDecimalPlacesOfTheNumbersThatAreLeft() {
    IngestOptions lines = IngestOptions.of(Format.JSONL).withChunkBytes(500);
    String whole = "{\"n\":1}\n{\"n\":9}\n".repeat(100);
    Grown grown = Grown.of(whole + "{\"n\":2.125}\n" + whole + "{\"n\":3.5}\n" + whole, lines);
    LabelTest n = LabelTest.named(NodeKind.ELEMENT, "n");
    grown = grown.update("delete node /json/_[n = 2.125]", lines.tiles());
    assertThat(grown.manifest().profile().places(n)).isOne();
    grown = grown.update("delete node /json/_[n = 3.5]", lines.tiles());
    assertThat(grown.manifest().profile().places(n)).isZero();
  }

  @Test
  void aChainIsCutAtAnyDepth() {
    String chain = "<a w='1'>".repeat(3_000) + "</a>".repeat(3_000);
    Grown before = Grown.of(chain, XML.withChunkBytes(700));
    for (int kept : new int[] {1, 15, 16, 77, 78, 1_024, 2_048, 2_900, 2_999}) {
      Grown after =
          before.update("delete node //a[count(ancestor::a) = %d]".formatted(kept), XML.tiles());
      Grown expected = Grown.of("<a w='1'>".repeat(kept) + "</a>".repeat(kept), XML);
      assertSame(after, expected, "down to " + kept);
      assertThat(after.manifest().description()).isEqualTo(expected.manifest().description());
      assertThat(written(after)).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void oneValueTakesOneChunkAndTheDescriptionFollows() {
    IntFunction<String> record =
        at -> "{\"id\":%d,\"v\":%s}\n".formatted(at, at == 900 ? "true" : at);
    String lines = IntStream.range(0, 2_000).mapToObj(record).collect(Collectors.joining());
    IngestOptions options = IngestOptions.of(Format.JSONL);
    Grown after =
        Grown.of(lines, options.withChunkBytes(1_000))
            .update(
                "replace value of node /json/_[id = 900]/v with /json/_[1]/id + 5,"
                    + " delete node /json/_[id = 1999]",
                options.tiles());
    Grown expected = Grown.of(lines.replace("true", "5").replace(record.apply(1_999), ""), options);
    assertSame(after, expected, "two records");
    assertThat(ranges(after)).isEqualTo(ranges(expected));
    assertThat(written(after)).isEqualTo(2);
  }

  @Test
  void theBlanksBetweenDeletedRecordsStayInTheirChunks() {
    String text = "<r>" + "\n  <a><b>1</b></a>".repeat(2_000) + "\n</r>";
    Grown after = Grown.of(text, XML.withChunkBytes(500)).update("delete nodes /r/a", XML.tiles());
    assertSame(after, Grown.of("<r>" + "\n  ".repeat(2_000) + "\n</r>", XML), "all records");
    assertThat(after.manifest().chunkCount()).isGreaterThan(50);
    assertThat(new Cut(after, "blanks").run(Query.parse("string-length(/r/text())")))
        .hasToString("6001");
  }

  @Test
  void namesThatAreTooManyToListAreFoundAndCounted() {
    IntFunction<String> member = at -> "\"k%d\":%d".formatted(at % 3_000, at);
    IngestOptions options = IngestOptions.of(Format.JSON);
    String text =
        IntStream.range(0, 6_000).mapToObj(member).collect(Collectors.joining(",", "{", "}"));
    Grown after =
        Grown.of(text, options.withChunkBytes(20_000))
            .update("delete nodes /json/*[. < 3000]", options.tiles());
    assertThat(after.manifest().elements()).isEqualTo(3_001);
    for (int key : new int[] {0, 7, 1_100, 2_999}) {
      assertThat(new Cut(after, "names").run(Query.parse("sum(//k" + key + ")")))
          .hasToString(String.valueOf(3_000 + key));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <r xmlns:n="u"><n:a xmlns="v" i="1">x<b/></n:a></r> | replace value of node //n:a with 5 | <r xmlns:n="u"><n:a xmlns="v" i="1">5</n:a></r>
          <r><a i="1" j="007"/><a i="2"/></r> | for $a in //a return replace value of node $a/@i with $a/@j | <r><a i="007" j="007"/><a i=""/></r>
          <r><a>1</a><a>2</a></r> | for $t in //a/text() return if ($t = 1) then delete node $t else replace value of node $t with $t * 2 | <r><a/><a>4</a></r>
          <r><a i="1"><b/></a></r> | (replace value of node //b with 'x', delete node //a, delete nodes (//@i, //a)) | <r/>
          <r><a/><a/></r> | if (count(//a) > 1) then delete node (//a)[1] else () | <r><a/></r>
          <r><a/><b/></r> | if (//a) then replace value of node //b with 1 else delete node //b | <r><a/><b>1</b></r>
          <r><a/></r> | delete nodes //nothing | <r><a/></r>
          <r><a k="1"/><a k="1"/><a k="2"/></r> | for $a in //a group by $k := $a/@k return delete nodes $a[position() > 1] | <r><a k="1"/><a k="2"/></r>
          <r><p><a/><a/></p><p><a/></p></r> | for $p in //p let $n := count($p/a) return for $a in $p/a return replace value of node $a with $n | <r><p><a>2</a><a>2</a></p><p><a>1</a></p></r>
          <r><a>x</a><a>y</a></r> | for $a at $i in //a return replace value of node $a with $i | <r><a>1</a><a>2</a></r>
          <r><p u="x"><p u="y"><p u="x"/></p></p></r> | for $p in //p[@u = 'y'] return (delete node $p/@u, delete nodes $p//p) | <r><p u="x"><p/></p></r>
          [{"a":1,"b":"2"},{"a":"x","b":true},{"a":3,"b":null}] | for $r in /json/_ return replace value of node $r/a with $r/b | [{"a":"2","b":"2"},{"a":true,"b":true},{"a":null,"b":null}]
          [{"a":1,"b":2}] | replace value of node //a with //b, replace value of node //b with //a | [{"a":2,"b":1}]
          [{"a":{"x":[1]},"b":[1,2]}] | replace value of node //a with (), delete node //b/_[1] | [{"a":null,"b":[2]}]
          [{"a":1}] | replace value of node //a with xs:date('2024-01-31') | [{"a":"2024-01-31"}]
          """)
  void anUpdateMeansWhatTheStandardSays(String text, String update, String expected) {
    IngestOptions options = IngestOptions.of(text.startsWith("<") ? Format.XML : Format.JSON);
    assertSame(
        Grown.of(text, options).update(update, options.tiles()),
        Grown.of(expected, options),
        update);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <r><a/></r> | delete node /r | BAD_TARGET
          <r><a/></r> | delete node (/) | BAD_TARGET
          [1] | replace value of node /json with 1 | BAD_TARGET
          [1] | delete node //text() | BAD_TARGET
          <r><a/></r> | replace value of node //b with 1 | BAD_TARGET
          <r><a/><a/></r> | replace value of node //a with 1 | MORE_THAN_ONE
          <r><a/></r> | replace value of node //a with (1, 2) | MORE_THAN_ONE
          <r><a/></r> | delete node 1 | TYPE_ERROR
          <r><a/></r> | replace value of node 'a' with 1 | TYPE_ERROR
          <r><a><b/><b/></a></r> | for $b in //b return replace value of node $b/.. with 1 | CONFLICTING_TARGETS
          <r><a i="1"/></r> | delete node //a, replace value of node //@i with 1, replace value of node //@i with 2 | CONFLICTING_TARGETS
          <r><!--c--></r> | replace value of node //comment() with 'a--b' | BAD_VALUE
          <r><?p c?></r> | replace value of node /r/node() with '?>' | BAD_VALUE
          [1] | replace value of node /json/_ with number('x') | BAD_VALUE
          [{"a":1,"b":{"c":1}}] | replace value of node //a with //b | TYPE_ERROR
          [{"a":1,"b":[1,2]}] | replace value of node //a with //b | TYPE_ERROR
          [{"a":1,"b":[1]}] | replace value of node //a with //b | TYPE_ERROR
          <r><a/></r> | //a | QUERY_SYNTAX
          <r><a/></r> | count(delete node //a) | QUERY_SYNTAX
          <r><a/></r> | let $x := delete node //a return delete node $x | QUERY_SYNTAX
          <r><a/></r> | insert node <b/> into //a | UNSUPPORTED
          """)
  void aBadUpdateIsRefused(String text, String update, String code) {
    IngestOptions options = IngestOptions.of(text.startsWith("<") ? Format.XML : Format.JSON);
    for (int bytes : new int[] {1, 100}) {
      assertThatThrownBy(
              () -> Grown.of(text, options.withChunkBytes(bytes)).update(update, options.tiles()))
          .isInstanceOfSatisfying(
              SpinecutException.class,
              e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
    }
  }

  @Test
  void aQueryNamesTheCommandForAnUpdate() {
    assertThatThrownBy(() -> Query.parse("delete nodes //a"))
        .hasMessageContaining("spinecut update");
  }

  private static long written(Grown version) {
    Manifest manifest = version.manifest();
    return IntStream.range(0, manifest.chunkCount())
        .filter(it -> manifest.segmentOf(it).isEmpty())
        .count();
  }

  private static List<?> ranges(Grown version) {
    return version.manifest().description().names().stream()
        .map(it -> Arrays.asList(it.name(), it.types(), it.minimum(), it.maximum()))
        .toList();
  }

  private static void assertSame(Grown updated, Grown expected, String what) {
    AppendTest.assertSame(updated, expected, what);
    assertThat(updated.manifest().depth()).as(what).isEqualTo(expected.manifest().depth());
    if (expected.manifest().description().unlisted() == 0) {
      assertThat(types(updated)).as(what).isEqualTo(types(expected));
    }
  }

  private static List<?> types(Grown version) {
    return version.manifest().description().names().stream().map(Description.Name::types).toList();
  }
}

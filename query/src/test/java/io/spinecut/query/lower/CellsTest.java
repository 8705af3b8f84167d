package io.spinecut.query.lower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Answer.Atom;
import io.spinecut.query.model.Answer.Node;
import io.spinecut.query.model.Answer.Type;
import io.spinecut.query.model.Page;
import io.spinecut.tree.TileLimits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The types of cells, and how much of a node's values they hold. */
class CellsTest {
  private static final String FULL = "😀".repeat(200);
  private static final String LONG = FULL + "é".repeat(900);
  private static final String MARKED = FULL + "…";
  private static final String XML =
      "<r><a v='%s'>%s<!---->.</a><a v='%s'>%s</a></r>".formatted(LONG, LONG, FULL, FULL);

  private static LocalDocument ingest(String name, String text, int chunkBytes) {
    return LocalIngest.inMemory(
        text.getBytes(UTF_8),
        IngestOptions.of(Format.ofFileName(name))
            .withChunkBytes(chunkBytes)
            .withTiles(chunkBytes == 1 ? new TileLimits(3, 64) : TileLimits.DEFAULT));
  }

  private static List<Answer.Cell> cells(String query, LocalDocument document, boolean whole) {
    Answer answer =
        Query.parse(query)
            .run(document.manifest(), new Page(0, 100, whole), new LocalExecutor(document.chunks()))
            .answer();
    return ((Answer.Table) answer).rows().stream().flatMap(List::stream).toList();
  }

  private static List<Node> nodes(String query, LocalDocument document, boolean whole) {
    return cells(query, document, whole).stream().map(Node.class::cast).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void aVariableThatIsAContainerShowsAsANode(int chunkBytes) {
    LocalDocument document = ingest("d.json", "[1, {\"a\": 2}, \"x\"]", chunkBytes);
    assertThat(cells("for $n in //*, $m in $n/.. return [$m, name($n)]", document, false))
        .map(cell -> cell instanceof Node node ? node.kind() + node.depth() : ((Atom) cell).text())
        .containsExactly(
            "document0",
            "json",
            "element1",
            "_",
            "element1",
            "_",
            "element2",
            "a",
            "element1",
            "_");
    String siblings = "for $n in /json/_, $m in $n/following-sibling::*[1] return [$m]";
    assertThat(cells(siblings, document, false))
        .map(cell -> cell instanceof Node node ? node.jsonType() : ((Atom) cell).text())
        .containsExactly("object", "x");
    assertThat(nodes("for $n in //a return [$n/..]", document, false))
        .extracting(Node::text)
        .containsExactly("{\"a\":2}");
    assertThatThrownBy(() -> cells("for $n in //a return [data($n/..)]", document, false))
        .hasMessageContaining("object");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void aContainerHasItsJsonText(int chunkBytes) {
    String record = "{\"a\":[1.0,null,{}],\"%s\":\"%s\",\"a\":\"\\n\"}".formatted(LONG, LONG);
    LocalDocument document = ingest("d.json", "[" + record + ",[]]", chunkBytes);
    assertThat(nodes("/json/_", document, true))
        .extracting(Node::text)
        .containsExactly(record, "[]");
    assertThat(nodes("/json/_", document, false))
        .extracting(Node::text, Node::cut)
        .containsExactly(
            tuple(record.substring(0, record.offsetByCodePoints(0, 200)) + "…", true),
            tuple("[]", false));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void deeplyNestedContainersAreListedOnlyByTheirStarts(int chunkBytes) {
    LocalDocument document = ingest("d.json", "[".repeat(33) + "]".repeat(33), chunkBytes);
    assertThat(nodes("//_", document, true)).hasSize(32);
    assertThat(nodes("//*", document, false)).hasSize(33);
    assertThatThrownBy(() -> cells("//*", document, true)).hasMessageContaining("outermost");
  }

  @Test
  void aContainerThatIsTooLongToHoldIsAnError() {
    String json = "[[" + "1,".repeat(Text.MAX_BYTES) + "1]]";
    assertThatThrownBy(() -> cells("/json/_", ingest("d.json", json, 1 << 20), true))
        .hasMessageContaining("export --path");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void aValueIsMarkedWhereItIsCut(int chunkBytes) {
    assertThat(nodes("//a", ingest("d.xml", XML, chunkBytes), false))
        .extracting(Node::text, node -> node.attributes().get("v"), Node::cut)
        .containsExactly(tuple(MARKED, MARKED, true), tuple(FULL, FULL, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void aWholePageCutsOnlyTheTextOfParents(int chunkBytes) {
    LocalDocument document = ingest("d.xml", XML, chunkBytes);
    assertThat(nodes("//*", document, true))
        .extracting(Node::text, node -> node.attributes().get("v"), Node::cut, Node::wholeLeaf)
        .containsExactly(
            tuple(MARKED, null, true, false),
            tuple(LONG + ".", LONG, false, true),
            tuple(FULL, FULL, false, true));
    assertThat(nodes("//@v", document, true)).extracting(Node::text).containsExactly(LONG, FULL);
    assertThat(nodes("for $a in //a return $a/../a[1]", document, true))
        .extracting(Node::text)
        .containsExactly(LONG + ".", LONG + ".");
  }

  @Test
  void aLeafOfSeveralFragmentsIsHeldWhole() {
    String text = "x".repeat(Text.MAX_BYTES + 1);
    assertThat(nodes("//a", ingest("d.xml", "<r><a>" + text + "</a></r>", 1 << 20), true))
        .extracting(Node::text)
        .containsExactly(text);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void jsonValuesKeepTheirTypes(int chunkBytes) {
    LocalDocument document = ingest("d.json", "[1.50, \"1.50\", true, null, [1, 2]]", chunkBytes);
    assertThat(cells("data(/json/_[not(_)])", document, false))
        .containsExactly(
            new Atom(Type.NUMBER, "1.5"),
            new Atom(Type.STRING, "1.50"),
            new Atom(Type.BOOLEAN, "true"),
            new Atom(Type.EMPTY, ""));
    for (boolean whole : List.of(false, true)) {
      assertThat(nodes("/json/_", document, whole))
          .extracting(node -> node.jsonType() + " " + node.text())
          .containsExactly("number 1.50", "string 1.50", "boolean true", "null ", "array [1,2]");
    }
  }

  @Test
  void keysOfSeveralTypesTakeNoMoreSuperstepsThanStrings() {
    String query =
        "for $r in /json/_[v > 0] group by $k := $r/k order by $k return [$k, count($r)]";
    String records = "{\"v\": 1, \"k\": %s} {\"v\": 1, \"k\": \"a\"}";
    assertThat(Answers.run(query, ingest("d.jsonl", records.formatted("1"), 1)).supersteps())
        .isEqualTo(
            Answers.run(query, ingest("d.jsonl", records.formatted("\"b\""), 1)).supersteps());
  }
}

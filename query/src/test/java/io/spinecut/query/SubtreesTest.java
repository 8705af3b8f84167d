package io.spinecut.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.tree.TileLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubtreesTest {
  private final Set<Integer> chunksRead = new HashSet<>();

  private final Path folder;

  SubtreesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  private String export(LocalDocument document, String path) throws IOException {
    var executor = new LocalExecutor(document.chunks());
    // All at once, because a local task could open a tile on the walk's own thread.
    LongStream.Builder roots = LongStream.builder();
    Subtrees.select(
            path,
            Parameters.NONE,
            new FolderShelf(folder),
            (query, page) -> query.run(document.manifest(), page, executor))
        .forEachRemaining(roots);
    var out = new ByteArrayOutputStream();
    Exporter.exportSubtrees(
        document.manifest(),
        chunk -> {
          chunksRead.add(chunk);
          return document.chunks().get(chunk);
        },
        roots.build().iterator(),
        out);
    return out.toString(UTF_8);
  }

  private static List<String> strings(LocalDocument document, String query) {
    var executor = new LocalExecutor(document.chunks());
    List<List<Answer.Cell>> rows =
        switch (Query.parse(query).run(document.manifest(), Page.FIRST, executor).answer()) {
          case Answer.Scalar scalar -> List.of(List.of(scalar.value()));
          case Answer.Table table -> table.rows();
        };
    return rows.stream().map(row -> ((Answer.Atom) row.getFirst()).text()).toList();
  }

  @Test
  void exportsTheElementsThatGroupsPick() throws IOException {
    List<String> lines =
        List.of("{\"k\":2,\"v\":1}", "{\"k\":1}", "{\"k\":2,\"v\":[3]}", "{\"k\":3}");
    LocalDocument document = ingest(String.join("\n", lines), Format.JSONL, 20);
    String groups = "for $r in /json/_ group by $k := $r/k ";

    assertThat(export(document, groups + "return $r[1]").lines())
        .containsExactly(lines.get(0), lines.get(1), lines.get(3));
    assertThat(export(document, groups + "where count($r) > 1 return $r").lines())
        .containsExactly(lines.get(0), lines.get(2));
    assertThatThrownBy(() -> export(document, groups + "return ($r, $r/v)"))
        .hasMessageContaining("inside others");
  }

  @Test
  void aLateAttributeIsRefusedBeforeAnyElementIsGiven() {
    LocalDocument document =
        ingest("<d>" + "<r/>".repeat(400_000) + "<z k='1'/></d>", Format.XML, 1 << 20);
    var executor = new LocalExecutor(document.chunks());

    assertThatThrownBy(() ->
            Subtrees.select(
                "//r | //z/@k",
                Parameters.NONE,
                new FolderShelf(folder),
                (query, page) -> query.run(document.manifest(), page, executor)))
        .hasMessageContaining("gives attribute nodes");
  }

  @Test
  void anErrorQuotesTheQueryAsWritten() {
    LocalDocument document = ingest("{\"k\":0}", Format.JSONL, 20);

    assertThatThrownBy(() -> export(document, "//_[1 div k = 1]"))
        .hasMessageContaining("column 7:\n  //_[1 div k = 1]\n");
  }

  @Test
  void serializeHasALimitAndRefusesNodesThatNest() {
    // The longest recording for its text, at the limit and one byte over.
    String digits = "[" + "1,".repeat((1 << 17) - 2) + "22";
    for (int chunkBytes : List.of(50_000, 1 << 20)) {
      String source = "{\"fits\":%s],\"over\":%s3],\"a\":{\"a\":[]}}".formatted(digits, digits);
      LocalDocument document = ingest(source, Format.JSON, chunkBytes);
      assertThat(strings(document, "serialize(/json/fits)")).containsExactly(digits + "]");
      assertThat(strings(document, "//a/a/serialize(..)")).containsExactly("{\"a\":[]}");
      Map.of(
              "serialize(//over)",
              "export --path",
              "serialize(/)",
              "export --path",
              "//a/serialize(.)",
              "outermost",
              "serialize((//text())[1])",
              "takes an element")
          .forEach((query, advice) ->
              assertThatThrownBy(() -> strings(document, query)).hasMessageContaining(advice));
    }
  }

  private static LocalDocument ingest(String source, Format format, int chunkBytes) {
    return LocalIngest.inMemory(source, IngestOptions.of(format).withChunkBytes(chunkBytes));
  }

  /**
   * A random element as an export writes it. Its outermost elements named t are added to a list.
   */
  private static String element(Random random, int size, boolean json, List<String> outermost) {
    boolean wanted = random.nextInt(8) == 0;
    List<String> children = new ArrayList<>();
    for (int left = size - 1, part; left > 0; left -= part) {
      part = 1 + random.nextInt(left);
      children.add(element(random, part, json, wanted ? new ArrayList<>() : outermost));
    }
    String name = wanted ? "t" : List.of("a", "_").get(random.nextInt(2));
    String text;
    if (json) {
      List<String> leaves = List.of("1.50", "\"\"", "null", "\"a\\nb\"", "[]", "[true,{}]");
      text =
          size == 1
              ? leaves.get(random.nextInt(leaves.size()))
              : "{" + String.join(",", children) + "}";
    } else {
      String between =
          List.of("", "x&amp;y", "<!--c-->", "long ".repeat(60)).get(random.nextInt(4));
      String inside = between + String.join(between, children);
      text =
          "<"
              + name
              + (random.nextBoolean() ? " k=\"" + size + "\" e=\"\"" : "")
              + (inside.isEmpty() ? "/>" : ">" + inside + "</" + name + ">");
    }
    if (wanted) {
      outermost.add(text + "\n");
    }
    return json ? "\"" + name + "\":" + text : text;
  }

  @Test
  void writesTheSourceOfEachSubtreeHoweverTheDocumentIsCut() throws IOException {
    for (int seed = 0; seed < 24; seed++) {
      Random random = new Random(seed);
      boolean json = seed % 2 == 0;
      List<String> expected = new ArrayList<>();
      String root = element(random, 400, json, expected);
      String source = json ? "{" + root + "}" : root;
      IngestOptions options =
          IngestOptions.of(json ? Format.JSON : Format.XML)
              .withChunkBytes(20 << random.nextInt(10))
              .withTiles(TileLimits.ofRows(8 << random.nextInt(5)));
      LocalDocument document = LocalIngest.inMemory(source, options);
      assertThat(export(document, "outermost(//t)"))
          .as("seed %d", seed)
          .isEqualTo(String.join("", expected));
      assertThat(export(document, "(outermost(//t))[last()]")).isEqualTo(expected.getLast());
      assertThat(export(document, "/")).isEqualTo(source + "\n");
      assertThat(strings(document, "outermost(//t)/concat(serialize(.), '\n')"))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(strings(document, "serialize(/), serialize(//none)")).containsExactly(source, "");
      assertThat(strings(document, "(//t)[1]/serialize(.)"))
          .containsExactly(expected.getFirst().strip());
    }
  }

  @Test
  void aRootDeclaresTheNamespacesInScope() throws IOException {
    String source =
        "<r xmlns='d' xmlns:p='1'><s xmlns:q='2'/><t xmlns:p='3'><p:u xmlns:z='4'/></t><t k='v'/></r>";
    for (int chunkBytes : List.of(1, 20, 1000)) {
      assertThat(export(ingest(source, Format.XML, chunkBytes), "//t"))
          .isEqualTo(
              """
              <t xmlns="d" xmlns:p="3"><p:u xmlns:z="4"/></t>
              <t xmlns="d" xmlns:p="1" k="v"/>
              """);
    }
  }

  @Test
  void aCopyStaysOutOfANewDefaultNamespace() {
    assertThat(strings(ingest("<r><a/></r>", Format.XML, 100), "<o xmlns='u'>{/r/a}</o>"))
        .containsExactly("<o xmlns=\"u\"><a xmlns=\"\"/></o>");
  }

  @Test
  void soDoesOneThatIsSerializedFarBelowThem() {
    String chain =
        IntStream.range(0, 20_000)
            .mapToObj(level -> "<a xmlns:p%d='%d'>".formatted(level % 2, level))
            .collect(Collectors.joining("", "", "<b/>" + "</a>".repeat(20_000)));
    for (int chunkBytes : List.of(5_000, 1 << 20)) {
      assertThat(strings(ingest(chain, Format.XML, chunkBytes), "//b/serialize(.)"))
          .containsExactly("<b xmlns:p0=\"19998\" xmlns:p1=\"19999\"/>");
      LocalDocument crowded =
          ingest(chain.replaceAll("p.='(\\d+)", "p$1='urn:$1"), Format.XML, chunkBytes);
      assertThatThrownBy(() -> strings(crowded, "//b/serialize(.)"))
          .hasMessageContaining("serialize gives at most");
    }
  }

  @Test
  void takesAnyDepthAndRefusesNodesThatNest() throws IOException {
    String chain = "<a>".repeat(100_000) + "x" + "</a>".repeat(100_000);
    LocalDocument document = ingest("<r><b k='1'/>" + chain + "</r>", Format.XML, 50_000);
    assertThat(export(document, "outermost(//a)")).isEqualTo(chain + "\n");
    assertThat(export(document, "//a[not(a)], //b, //b (: once :)"))
        .isEqualTo("<b k=\"1\"/>\n<a>x</a>\n");
    assertThat(export(document, "//none")).isEmpty();
    assertThatThrownBy(() -> export(document, "//a"))
        .hasMessageContainingAll("99999 of", "outermost");
    assertThatThrownBy(() -> export(document, "//b/name()")).hasMessageContaining("expected nodes");
    for (String path : List.of("count(//a)", "//@k", "//text()")) {
      assertThatThrownBy(() -> export(document, path)).hasMessageContaining("takes elements");
    }
  }

  @Test
  void readsOnlyTheChunksThatItNeedsAndGoesPastOnePage() throws IOException {
    String lines =
        IntStream.range(0, 25_000).mapToObj("{\"id\":%d}\n"::formatted).collect(joining());
    LocalDocument document = ingest(lines, Format.JSONL, 4_000);
    assertThat(export(document, "/json/_[id = 12345]")).isEqualTo("{\"id\":12345}\n");
    assertThat(document.manifest().chunkCount()).isGreaterThan(50);
    assertThat(chunksRead).hasSizeLessThan(6);
    assertThat(export(document, "/json/_")).isEqualTo(lines);
  }
}

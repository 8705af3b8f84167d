package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.lower.Compiler;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.ExactChecks;
import io.spinecut.query.lower.value.Guarding;
import io.spinecut.query.lower.value.SetPlan;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.syntax.Parser;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The laws of {@link Homomorphism}, for every implementation, on the summaries of real tiles. */
class HomomorphismLawsTest {
  private static final List<String> AXES =
      List.of(
          "parent", "child", "ancestor", "descendant", "preceding-sibling", "following-sibling");

  private static final List<String> OTHERS =
      List.of(
          "sum((//a)[3]/@w)",
          "sum((//a)[last() - 2]/@w)",
          "max(//*/count(.//a//b))",
          "sum(//*/max(following::a[3]/@w)) + count(//b/following::a[position() < 4])",
          "sum(//*/sum(descendant::a[last() - 2]/@w)) + count(//b/descendant::a[last() - 2])",
          "count(//*[preceding::a[@w > 8]][following::a[@w > 8]])",
          "count(//*[ancestor::a[1]/@w > 0])",
          "max(//*/sum(following::a/preceding-sibling::b/@w))",
          "count(//*[@w = preceding::a[2]/@w][../* except .//b/ancestor::*])",
          "count(//*[@w = ancestor::*/@w][max(.//*/name()) = 'b'])",
          "sum(//*/sum((ancestor::*/*)[position() = 3 to 5]/@w))",
          "count(//b/(ancestor::*/*)[position() = 3 to 5])",
          "count(//*[contains(., 'xyx')])",
          "count(//*[starts-with(., 'xy')])",
          "count(//*[matches(., '^x.*y x|yx$')])",
          "count(//*[ends-with(., 'yx')])",
          "string-length(serialize(/*))",
          "count(//*[normalize-space(.) = 'x y'])",
          fold("$n/@w + max((0, $n/*/local:f(.)))"),
          fold("max(($n/@w, sum($n/*/local:f(.))))"),
          fold("$n/@w - sum($n/*/local:f(.))"),
          fold("$n/@w > 5 or not($n/a[local:f(.)]) and (every $c in $n/b satisfies local:f($c))"));

  private final SplittableRandom random = new SplittableRandom(5);

  private static String fold(String body) {
    return "declare function local:f($n) { " + body + " }; local:f(/*)";
  }

  private static Stream<String> queries() {
    return Stream.concat(
        OTHERS.stream(),
        AXES.stream()
            .flatMap(axis ->
                Stream.of(
                        "count(//*[%s::a])",
                        "sum(//*/sum(%s::*/@w))",
                        "sum(//*/max(%s::*/@w))",
                        "sum(//*/min(%s::*/@w))",
                        "sum(//*/sum(%s::a[position() = 2 to 4]/@w))",
                        "count(//b/%s::a[position() = 2 to 4])",
                        "count(//*[@w = %s::*[1]/@w])",
                        "count(//*[@w = %s::*[last()]/@w])")
                    .map(query -> query.formatted(axis))));
  }

  @Test
  void everyHomomorphismObeysThem() throws IOException {
    Set<String> checked = new HashSet<>();
    LocalDocument document =
        LocalIngest.inMemory(document(), IngestOptions.of(Format.XML).withTileRows(3));
    assertThat(document.manifest().skeleton().size()).isEqualTo(1);
    queries()
        .forEach(query ->
            check(
                query,
                document.manifest().profile(),
                document.chunks().getFirst().piece(0),
                checked));

    try (Stream<Path> sources = Files.walk(Path.of("../operators/src/main/java"))) {
      for (Path source : sources.filter(Files::isRegularFile).toList()) {
        if (Files.readString(source).contains(" extends Homomorphism<")) {
          assertThat(checked).contains(source.getFileName().toString().replace(".java", ""));
        }
      }
    }
  }

  private String document() {
    StringBuilder xml = new StringBuilder("<r w='1'>");
    List<Character> open = new ArrayList<>();
    for (int step = 0; step < 400 || !open.isEmpty(); step++) {
      if (step < 400 && (open.isEmpty() || random.nextInt(20) < 11)) {
        open.add((char) ('a' + random.nextInt(3)));
        xml.append("<%c w='%d'>".formatted(open.getLast(), random.nextInt(-9, 10)));
      } else {
        xml.append("</").append(open.removeLast()).append('>');
      }
      xml.append(List.of("", "", "x", "y", " ").get(random.nextInt(5)));
    }
    return xml.append("</r>").toString();
  }

  private void check(String query, Profile profile, Piece piece, Set<String> checked) {
    Plan plan =
        new Plan(
            Compiler.lower(
                Parser.parse(query),
                AnswerForm.EITHER,
                SetPlan.IN_PLACE,
                Guarding.EXACT,
                ExactChecks.NONE,
                profile,
                Arguments.NONE),
            WantedRows.FIRST);
    Graph graph = plan.graph();
    int[] none = {};
    Pass pass = new Pass(none, none, none, none, Guesses.none(graph), none);
    Skeleton skeleton = piece.skeleton();
    TileFrame frame = new TileFrame(graph, pass.guesses(), new Object[0], new Scratch());
    Origin[] origins = Solver.origins(skeleton, new Origin(0, 0, 0));
    for (int id = 0; id < graph.size(); id++) {
      if (graph.isScan(id) && !needsSink(graph, id)) {
        Homomorphism<Object, ?> scan = graph.scan(id);
        Object[] summaries = new Object[skeleton.size()];
        List<Object> forests = new ArrayList<>(List.of(scan.empty()));
        List<Object> contexts = new ArrayList<>(List.of(scan.hole()));
        for (int part = 0; part < summaries.length; part++) {
          Tile tile = piece.tile(part);
          frame.open(
              part,
              plan.isExpanded() ? tile.expanded() : tile.unfolded(),
              origins[part],
              skeleton.extent(part));
          summaries[part] = scan.summarize(frame);
          (frame.tile().hole() < 0 ? forests : contexts).add(summaries[part]);
        }
        frame.learn(
            id,
            Solver.solve(skeleton, scan, summaries, new Boundary<>(scan.hole(), scan.empty()))
                ::get);
        for (int trial = 0; trial < 100; trial++) {
          checkLaws(query, scan, forests, contexts);
        }
        for (Class<?> type = scan.getClass(); type != null; type = type.getSuperclass()) {
          checked.add(type.getSimpleName());
        }
      }
    }
  }

  /** Only the scans that look for a fold's errors do, and they are of kinds that others cover. */
  private static boolean needsSink(Graph graph, int id) {
    BitSet scan = new BitSet();
    scan.set(id);
    return graph.below(scan).stream().anyMatch(graph::isSink);
  }

  private void checkLaws(
      String query, Homomorphism<Object, ?> h, List<Object> forests, List<Object> contexts) {
    Object f = any(forests);
    Object g = any(forests);
    Object c = any(contexts);
    Object d = any(contexts);
    Object x = random.nextBoolean() ? any(forests) : any(contexts);
    Object[][] equalPairs = {
      {h.beside(h.empty(), x), x},
      {h.beside(x, h.empty()), x},
      {h.beside(h.beside(x, f), g), h.beside(x, h.beside(f, g))},
      {h.beside(h.beside(f, x), g), h.beside(f, h.beside(x, g))},
      {h.beside(h.beside(f, g), x), h.beside(f, h.beside(g, x))},
      {h.nest(h.hole(), x), x},
      {h.nest(c, h.hole()), c},
      {h.nest(f, h.empty()), f},
      {h.nest(h.nest(c, d), x), h.nest(c, h.nest(d, x))},
      {h.nest(h.beside(f, c), x), h.beside(f, h.nest(c, x))},
      {h.nest(h.beside(c, f), x), h.beside(h.nest(c, x), f)},
      {h.nest(c, decoded(h, x)), h.nest(c, x)},
    };
    for (int law = 0; law < equalPairs.length; law++) {
      assertThat(encoded(h, equalPairs[law][0]))
          .as("law %d of %s in %s", law, h.name(), query)
          .isEqualTo(encoded(h, equalPairs[law][1]));
    }
    forests.add(h.beside(f, h.nest(c, g)));
    contexts.add(h.nest(h.beside(f, c), h.beside(d, g)));
  }

  private Object any(List<Object> summaries) {
    return summaries.get(random.nextInt(summaries.size()));
  }

  private static byte[] encoded(Homomorphism<Object, ?> scan, Object summary) {
    return Wire.encode(out -> scan.write(summary, out));
  }

  private static Object decoded(Homomorphism<Object, ?> scan, Object summary) {
    try {
      return scan.read(Wire.reader(encoded(scan, summary)));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}

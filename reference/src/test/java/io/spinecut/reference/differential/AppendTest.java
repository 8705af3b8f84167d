package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.reference.grammar.Derivation;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.Description;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Repacking;
import io.spinecut.tree.splice.Rewrite;
import io.spinecut.tree.splice.Splice;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A document that was appended to, against an ingest of the edited text. */
class AppendTest {
  private static final int[] TILE_ROWS = {1, 2, 5, 70, TileLimits.DEFAULT.rows()};
  private static final int[] FRAGMENT_BYTES = {4, 7, TileLimits.DEFAULT.fragmentBytes()};
  private static final int[] MERGED_BYTES = {1, 40, 400, 1 << 20};

  private static final List<String> XML =
      List.of(
          "<a/>",
          "<w k='1'>5</w>",
          "<!--c--><?p q?><r xmlns:n='u'>\n <a n:i='1'>12</a>\n <b/>\n</r><!--a longer note--><?z?>",
          "<r>a text that is long enough<a>x<a>another long text é€</a>y</a>and a long last one</r>",
          "<r>only one long text</r>",
          "<r><!--first--><a><a><a x='1' y=''/></a></a><?last one?></r>");
  private static final List<String> JSON =
      List.of(
          "[]",
          "{}",
          "[1,[2,[]],{\"a\":[\"a long string value\"]}]",
          "{\"_\":{\"c\":[{\"c\":[]}]},\"w\":null}");

  @Test
  void everyTargetTakesEverySourceUnderManyCuts() {
    var random = new SplittableRandom(1);
    for (Format format : List.of(Format.XML, Format.JSON)) {
      List<String> samples = format == Format.XML ? XML : JSON;
      for (String base : samples) {
        samples.forEach(source -> appendEverywhere(base, source, format, random));
      }
    }
  }

  private static void appendEverywhere(
      String base, String source, Format format, RandomGenerator random) {
    var before = new EditedText(base, format);
    var added = new EditedText(source, format);
    for (EditedText.Element target : targets(before, added)) {
      Grown expected = Grown.of(before.with(added, target), IngestOptions.of(format));
      for (int cut = 0; cut < 12; cut++) {
        Grown grown = append(Grown.of(base, anyCut(format, base, random)), source, target, random);
        assertSame(grown, expected, "%s into %s at %s".formatted(source, base, target));
        assertSame(repack(grown, new SplittableRandom(cut)), expected, "compacted");
      }
    }
  }

  @Test
  void oneQueryOnTwoVersionsAtOnceKeepsTheirSummariesApart() {
    IngestOptions options =
        IngestOptions.of(Format.XML).withChunkBytes(120).withTiles(new TileLimits(2, 4));
    Grown first = Grown.of("<a>".repeat(200) + "</a>".repeat(200), options);
    Grown second = first.append("<r><a/><a/></r>", options, 200, 200, 1);
    Query query = Query.parse("sum(//a/sum(descendant::a/sum(ancestor::a/count(descendant::a))))");
    Answer alone =
        query.run(first.manifest(), Page.FIRST, new SerialExecutor(first.chunks())).answer();
    TaskRunner worker = new TaskRunner();
    // The other query is a superstep behind, so each of its passes follows the same one of this.
    List<Superstep> others = new ArrayList<>();
    var _ =
        query.run(
            second.manifest(),
            Page.FIRST,
            step -> {
              others.add(step);
              return run(new TaskRunner(), second, step);
            });
    SuperstepExecutor shared =
        step -> {
          List<byte[]> outputs = run(worker, first, step);
          if (others.size() > 1) {
            var _ = run(worker, second, others.removeFirst());
          }
          return outputs;
        };
    assertThat(query.run(first.manifest(), Page.FIRST, shared).answer()).isEqualTo(alone);
  }

  private static List<byte[]> run(TaskRunner worker, Grown version, Superstep step) {
    return step.tasks().stream()
        .map(it ->
            worker.run(step.shared(), version.chunks().get(it.chunk()), it.input(), () -> false))
        .toList();
  }

  @Test
  void valuesAreCountedAsAnIngestCountsThem() {
    IngestOptions whole = IngestOptions.of(Format.XML);
    for (String base : XML) {
      var before = new EditedText(base, Format.XML);
      for (String source : XML.stream().filter(it -> !it.contains("xmlns")).toList()) {
        for (EditedText.Element target : before.elements) {
          Grown grown =
              Grown.of(base, whole)
                  .append(source, whole, target.position(), target.depth(), 1 << 20);
          Grown expected = Grown.of(before.with(new EditedText(source, Format.XML), target), whole);
          assertThat(grown.manifest().description().names())
              .as("%s into %s at %s", source, base, target)
              .isEqualTo(expected.manifest().description().names());
        }
      }
    }
  }

  @Test
  void randomQueriesAgreeAfterRandomAppends() {
    Tally tally = new Tally();
    Seeds.forCases(4_000, seed -> growAndAsk(seed, tally));
    tally.conclude("Appends against an ingest of the edited text");
  }

  private static void growAndAsk(long seed, Tally tally) {
    var random = new SplittableRandom(seed);
    var compactions = new SplittableRandom(~seed);
    LongFunction<Cases> draw =
        seed % 3 == 0
            ? Cases::ofRecords
            : seed % 9 == 1
                ? Cases::ofStrings
                : it -> Cases.ofTree(it, List.of(Cases.Palette.values()));
    Cases cases = draw.apply(seed);
    Cases others = draw.apply(~seed);
    Format format = Format.parse(cases.notation.toString());
    String text = cases.document();
    if (text.length() + others.document().length() > 4_000) {
      return; // In chunks of a few bytes, its queries would take most of the time.
    }
    Grown grown = Grown.of(text, anyCut(format, text, random));
    for (int left = random.nextInt(1, 6); left > 0 && text.length() < 4_000; left--) {
      String source =
          (others.notation == cases.notation && random.nextBoolean() ? others : cases).document();
      var before = new EditedText(text, format);
      var added = new EditedText(source, format);
      List<EditedText.Element> targets = targets(before, added);
      if (!targets.isEmpty()) {
        var target =
            random.nextInt(3) == 0
                ? targets.getLast()
                : targets.get(random.nextInt(targets.size()));
        text = before.with(added, target);
        grown = append(grown, source, target, random);
        if (compactions.nextInt(3) == 0) {
          grown = repack(grown, compactions);
        }
      }
    }
    assertSame(grown, Grown.of(text, IngestOptions.of(format)), "seed " + seed);
    byte[] bytes = text.getBytes(UTF_8);
    var cuts = List.of(Cut.of(bytes, cases.notation, bytes.length + 1), new Cut(grown, "appends"));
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

  @ParameterizedTest
  @ValueSource(strings = {"root", "tip", "anywhere"})
  void manyAppendsLeaveFewChunksAndWriteLittle(String where) {
    IngestOptions options = IngestOptions.of(Format.XML).withChunkBytes(2_000);
    String source = "<r>\n<a><b>1</b><c>two</c><a/></a>\n</r>";
    var added = new EditedText(source, Format.XML);
    String text = "<r>" + "<a><b>1</b><c>two</c><a/></a>\n".repeat(500) + "</r>";
    Grown grown = Grown.of(text, options);
    var random = new SplittableRandom(2);
    for (int append = 0; append < 300; append++) {
      var before = new EditedText(text, Format.XML);
      EditedText.Element target =
          switch (where) {
            case "root" -> before.elements.getLast();
            case "tip" ->
                Collections.max(
                    before.elements, Comparator.comparingLong(EditedText.Element::depth));
            default -> before.elements.get(random.nextInt(before.elements.size()));
          };
      text = before.with(added, target);
      grown =
          grown.append(source, options, target.position(), target.depth(), options.chunkBytes());
      Manifest manifest = grown.manifest();
      assertThat(
              IntStream.range(0, manifest.chunkCount())
                  .filter(it -> manifest.segmentOf(it).isEmpty())
                  .mapToLong(manifest::chunkCost)
                  .sum())
          .as("the rows written")
          .isLessThan(2_000);
    }
    Grown ingested = Grown.of(text, options);
    assertSame(grown, ingested, where);
    assertThat(grown.manifest().chunkCount()).isLessThan(ingested.manifest().chunkCount() + 8);
    assertThat(grown.manifest().skeleton().size())
        .isLessThan(16 * ingested.manifest().chunkCount());

    var whole = new Repacking(grown.manifest(), options.chunkBytes(), _ -> true);
    var step = new Repacking(grown.manifest(), options.chunkBytes(), _ -> true, 1);
    assertThat(step.rewrites()).isNotEmpty().hasSizeLessThan(whole.rewrites().size());
    assertSame(grown.repack(options.tiles(), step), ingested, where);

    Grown compacted = grown.repack(options.tiles(), options.chunkBytes(), _ -> false);
    assertSame(compacted, ingested, where);
    assertThat(compacted.manifest().skeleton().size())
        .isLessThan(ingested.manifest().skeleton().size() * 3 / 2);
  }

  @Test
  void theCheckOfACompactionNoticesAnotherValue() {
    IngestOptions options = IngestOptions.of(Format.XML);
    Grown grown = Grown.of("<a><b>1</b></a>", options);
    Rewrite rewrite = new Repacking(grown.manifest(), 1 << 20, _ -> true).rewrites().getFirst();
    var result =
        rewrite.run(
            grown.chunks()::get, options.tiles(), OutputStream.nullOutputStream(), () -> {});
    Chunk other = Grown.of("<a><b>2</b></a>", options).chunks().getFirst();
    assertThatThrownBy(() -> rewrite.check(grown.chunks()::get, result, other, () -> {}))
        .hasMessage(Manifest.conversionDiffers().getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          json | [1] | {"a":1} | DIFFERENT_ROOTS
          json | 5 | 6 | BAD_TARGET
          xml | <r xmlns:p="u"/> | <r xmlns:p="v"><p:a/></r> | DIFFERENT_ROOTS
          """)
  void aSourceThatDoesNotFitIsRefused(String format, String base, String source, String code) {
    IngestOptions options = IngestOptions.of(Format.parse(format));
    assertThatThrownBy(() -> Grown.of(base, options).append(source, options, Splice.ROOT, 1, 1))
        .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private static List<EditedText.Element> targets(EditedText base, EditedText source) {
    JsonType type = source.elements.getLast().type();
    boolean fits =
        Set.of(JsonType.NONE, JsonType.ARRAY, JsonType.OBJECT).contains(type)
            && base.rootNamespaces.containsAll(source.rootNamespaces);
    return base.elements.stream().filter(it -> fits && it.type() == type).toList();
  }

  private static Grown append(
      Grown base, String source, EditedText.Element target, RandomGenerator random) {
    return base.append(
        source,
        anyCut(Format.parse(base.manifest().format()), source, random),
        target.depth() == 1 && random.nextBoolean() ? Splice.ROOT : target.position(),
        target.depth(),
        any(MERGED_BYTES, random));
  }

  static Grown repack(Grown grown, RandomGenerator random) {
    int odds = random.nextInt(1, 5);
    return grown.repack(
        anyCut(Format.XML, "", random).tiles(),
        any(MERGED_BYTES, random),
        _ -> random.nextInt(odds) == 0);
  }

  static IngestOptions anyCut(Format format, String text, RandomGenerator random) {
    return IngestOptions.of(format)
        .withChunkBytes(
            1
                + random.nextInt(
                    1 + any(new int[] {3, text.length() / 3, 2 * text.length()}, random)))
        .withTiles(new TileLimits(any(TILE_ROWS, random), any(FRAGMENT_BYTES, random)));
  }

  private static int any(int[] choices, RandomGenerator random) {
    return choices[random.nextInt(choices.length)];
  }

  static void assertSame(Grown grown, Grown expected, String what) {
    assertThat(grown.export()).as(what).isEqualTo(expected.export());
    assertThat(counts(grown.manifest())).as(what).isEqualTo(counts(expected.manifest()));
  }

  private static List<Object> counts(Manifest manifest) {
    Description description = manifest.description();
    return List.of(
        manifest.nodes(),
        description.depths(),
        manifest.elements(),
        // Which of too many names are listed depends on the cut.
        description.names().stream()
            .filter(_ -> description.unlisted() == 0)
            .map(it -> List.of(it.kind(), it.name(), it.count()))
            .toList());
  }
}

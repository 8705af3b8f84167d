package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.ProjectedQuery;
import io.spinecut.query.Query;
import io.spinecut.query.materialize.GroupSizes;
import io.spinecut.query.materialize.ProjectionPlan;
import io.spinecut.query.materialize.ProjectionText;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.results.store.KeyRange;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.RunShelf;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Builds projections in memory, and compares their answers with those of their documents. */
final class ProjectionTrials {
  record Built(Projection projection, Cut cut, String text) {}

  private ProjectionTrials() {}

  static Grammar grammar(KeyedRecords records, boolean isXml, List<String> key) {
    return new Grammar(
        List.of(
            "keyed.grammar",
            "keyed-groups.grammar",
            "keyed-lists.grammar",
            "keyed-joins.grammar",
            "keyed-pairs.grammar",
            "keyed-irregular.grammar"),
        Map.of(),
        Map.of(
            "rows",
            _ -> records.rows(),
            "others",
            _ -> records.others(),
            "key",
            _ -> key.getFirst(),
            "key-of-r",
            _ -> key.getLast(),
            "u",
            _ -> isXml ? "@u" : "u",
            "kids",
            _ -> isXml ? "p" : "kids/_",
            "lines",
            _ -> isXml ? "line" : "lines/_",
            "tag",
            _ -> isXml ? "tags" : "tags/_"));
  }

  static void checkWanted(
      String kind, boolean isIrregular, long seed, AtomicInteger asked, AtomicInteger served) {
    var random = new SplittableRandom(seed);
    boolean isXml = random.nextBoolean();
    var records = new KeyedRecords(random, isXml, isIrregular);
    String text = records.text();
    Cut source = cut(text, isXml, 100 + random.nextInt(text.length()));
    Grammar grammar = grammar(records, isXml, List.of("id", "$r/id"));
    Map<String, Optional<Built>> builds = new HashMap<>();
    int chunkBytes = 200 + random.nextInt(4_000);
    for (int left = Cases.QUERIES; left > 0; left--) {
      String query = grammar.derive(kind, 2, random).toString();
      boolean isServed = false;
      for (Definition wanted :
          attempt(() -> Query.parse(query).wantedProjections()).orElse(List.of())) {
        Optional<Built> built =
            builds.computeIfAbsent(
                wanted.id(), _ -> attempt(() -> build(source, isXml, wanted, chunkBytes)));
        isServed |=
            built.isPresent()
                && isServed(
                    query,
                    source,
                    built.get(),
                    "seed %d: %s%n%s".formatted(seed, query, built.get().text));
      }
      asked.incrementAndGet();
      served.addAndGet(isServed ? 1 : 0);
    }
  }

  /** It compares the answers of all that can be built. */
  static boolean isServedByAWish(String text, String query) {
    boolean isXml = text.startsWith("<");
    Cut source = cut(text, isXml, 50);
    boolean isServed = false;
    for (Definition wanted : Query.parse(query).wantedProjections()) {
      if (attempt(() -> build(source, isXml, wanted, 50)).orElse(null) instanceof Built built) {
        isServed |= isServed(query, source, built, query);
      }
    }
    return isServed;
  }

  static boolean isServed(String text, Cut source, Built built, String label) {
    Optional<Query> query = attempt(() -> Query.parse(text));
    if (!(query.flatMap(it -> it.on(built.projection, source.layout())).orElse(null)
        instanceof ProjectedQuery projected)) {
      return false;
    }
    if (projected.nameCheck().orElse(null) instanceof ProjectedQuery.NameCheck check
        && attempt(() -> check.query().run(source.layout(), Page.FIRST, source.oneThread()))
            .isEmpty()) {
      return false;
    }
    try {
      return answersAlike(query.orElseThrow(), projected, source, built, label);
    } catch (RuntimeException e) {
      throw new AssertionError(label, e);
    }
  }

  private static boolean answersAlike(
      Query query, ProjectedQuery projected, Cut source, Built built, String label) {
    boolean answered = false;
    for (Page page : List.of(Page.FIRST, new Page(1, 2), Page.FIRST.storingOn(new MemoryShelf()))) {
      var copied = attempt(() -> projected.run(built.cut.layout(), page, built.cut.oneThread()));
      if (copied.isPresent()) {
        var own = attempt(() -> query.run(source.layout(), page, source.oneThread()));
        assertThat(copied.map(ProjectionTrials::shown))
            .as(label)
            .isEqualTo(own.map(ProjectionTrials::shown));
        answered = true;
      }
    }
    return answered;
  }

  private static List<Object> shown(Query.Result result) {
    return List.of(
        result.answer(),
        result.hints(),
        result.stringKind(),
        result.table() == null ? List.of() : result.table().columns());
  }

  static <T> Optional<T> attempt(Supplier<T> work) {
    try {
      return Optional.of(work.get());
    } catch (SpinecutException e) {
      assertThat(e.kind()).as(e.getMessage()).isEqualTo(SpinecutException.Kind.INVALID);
      return Optional.empty();
    }
  }

  static Cut cut(String text, boolean isXml, int chunkBytes) {
    return Cut.of(text.getBytes(UTF_8), isXml ? Notation.XML : Notation.JSON, chunkBytes);
  }

  static Built build(Cut source, boolean isXml, Definition definition, int chunkBytes) {
    ProjectionPlan plan =
        ProjectionPlan.of(
            definition,
            isXml,
            Declaring.NOTHING,
            (query, page) -> query.run(source.layout(), page, source.oneThread()).answer());
    var shelf = new MemoryShelf();
    Page all = new Page(0, 0, true).storingOn(new RunShelf(shelf));
    List<Run> runs =
        plan.listings().stream()
            .map(it ->
                requireNonNull(it.run(source.layout(), all, source.oneThreadWith(shelf)).table()))
            .flatMap(it -> it.runs().stream())
            .toList();
    var bytes = new ByteArrayOutputStream();
    var sizes = new GroupSizes();
    List<KeyRange> ranges = KeyRange.of(runs, chunkBytes, shelf::homeOf, shelf::merge);
    for (int at = 0; at < ranges.size(); at++) {
      var writer = new ProjectionText(plan.projection(), bytes);
      ranges.get(at).fetchedFrom(shelf).forEachRow(writer::skip, writer::write);
      sizes.append(writer.finish(at == ranges.size() - 1));
    }
    Projection projection = Projection.fromBytes(plan.counted(sizes).toBytes());
    String text = (isXml ? "<all>%s</all>" : "[%s]").formatted(bytes.toString(UTF_8));
    try {
      return new Built(projection, cut(text, isXml, chunkBytes), text);
    } catch (SpinecutException e) {
      throw new AssertionError(text, e);
    }
  }
}

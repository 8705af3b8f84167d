package io.spinecut.reference.workload;

import static java.util.Objects.requireNonNull;

import io.spinecut.synthetic.SyntheticDocument;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The benchmark queries of one synthetic document. Once made, any thread may use it. */
public final class Workload implements QuerySet {
  private final Map<QueryClass, Family> families;
  private final SyntheticDocument document;
  private final @Nullable Path folder;
  private long depth;
  private @Nullable Map<QueryClass, Family> further;

  private Workload(
      SyntheticDocument document,
      @Nullable Path folder,
      Function<Workload, Map<QueryClass, Family>> pass) {
    this.document = document;
    this.folder = folder;
    families = saved("standard", () -> pass.apply(this));
  }

  private Map<QueryClass, Family> saved(String pass, Supplier<Map<QueryClass, Family>> answers) {
    Supplier<Map<String, Family>> byName =
        () ->
            answers.get().entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().name(), Map.Entry::getValue));
    Map<QueryClass, Family> byClass = new EnumMap<>(QueryClass.class);
    SavedAnswers.of(folder, document.label() + "-" + pass, byName)
        .forEach((name, family) -> byClass.put(QueryClass.valueOf(name), family));
    return byClass;
  }

  private Map<QueryClass, Family> standard() {
    if (document.spines() > 1) {
      return combine(List.of(partial(document, 0, 1)));
    }
    try (StandardPass pass = new StandardPass(document)) {
      document.walk(pass);
      return finish(pass);
    }
  }

  private Map<QueryClass, Family> combine(List<long[]> partials) {
    try (StandardPass pass = atRoot(document)) {
      partials.forEach(pass::absorb);
      pass.close(0, 0, false);
      return finish(pass);
    }
  }

  private Map<QueryClass, Family> finish(StandardPass pass) {
    depth = pass.levels();
    return pass.families();
  }

  private static StandardPass atRoot(SyntheticDocument document) {
    StandardPass pass = new StandardPass(document);
    pass.open(0, -1, 0, true, false);
    return pass;
  }

  /**
   * What one of {@code parts} machines contributes to Q1 to Q6, from its share of a document's
   * {@linkplain SyntheticDocument#spines spines}, on all its cores. Parts count from 0.
   */
  public static long[] partial(SyntheticDocument document, int part, int parts) {
    AtomicLong next = new AtomicLong(document.spines() * part / parts);
    long end = document.spines() * (part + 1) / parts;
    try (StandardPass all = atRoot(document)) {
      LongStream.range(0, Math.min(end - next.get(), Runtime.getRuntime().availableProcessors()))
          .parallel()
          .mapToObj(_ -> takeSpines(document, next, end))
          .toList()
          .forEach(all::absorb);
      return all.save();
    }
  }

  private static long[] takeSpines(SyntheticDocument document, AtomicLong next, long end) {
    try (StandardPass pass = atRoot(document)) {
      for (long spine; (spine = next.getAndIncrement()) < end; ) {
        document.walkSpine(spine, pass);
      }
      return pass.save();
    }
  }

  /** From every part's {@link #partial}, in any order. */
  public static Workload ofPartials(SyntheticDocument document, List<long[]> partials) {
    return new Workload(document, null, workload -> workload.combine(partials));
  }

  /**
   * Evaluates the standard classes in one pass, on one thread for each spine. A deep document
   * spills about five bytes a level to a temporary file; a bare chain spills nothing. The first
   * query of any other class takes a second pass, which spills about fifteen.
   */
  public static Workload of(SyntheticDocument document) {
    return of(document, null);
  }

  /** With a folder, the answers are saved there, and a pass that is found there isn't repeated. */
  public static Workload of(SyntheticDocument document, @Nullable Path folder) {
    return new Workload(document, folder, Workload::standard);
  }

  /**
   * The standard classes that apply to the document: Q1 to Q6 always, the rest to realistic shapes.
   */
  public List<QueryClass> classes() {
    return List.copyOf(families.keySet());
  }

  /** Whether a class, standard or not, applies to the document. */
  @Override
  public boolean has(Form form) {
    return form instanceof QueryClass queryClass
        && (document.shape().isRealistic() || !queryClass.needsRealisticShape());
  }

  /** The standard classes, evenly. */
  @Override
  public SequencedMap<Form, Double> mix() {
    SequencedMap<Form, Double> shares = new LinkedHashMap<>();
    classes().forEach(queryClass -> shares.put(queryClass, 1.0 / families.size()));
    return shares;
  }

  @Override
  public int variants(Form form) {
    return family((QueryClass) form).variants();
  }

  /** Variant 0 is the reference query. */
  @Override
  public CheckedQuery query(Form form, int variant) {
    return family((QueryClass) form).query(form, variant);
  }

  /** The levels of items in the document. */
  public synchronized long depth() {
    if (depth == 0) {
      var _ = standard();
    }
    return depth;
  }

  private Family family(QueryClass queryClass) {
    if (!has(queryClass)) {
      throw new IllegalArgumentException(queryClass + " needs a realistic shape");
    }
    return requireNonNull(
        (families.containsKey(queryClass) ? families : further()).get(queryClass));
  }

  private synchronized Map<QueryClass, Family> further() {
    if (further == null) {
      further = saved("further", () -> FurtherPass.families(document));
    }
    return further;
  }
}

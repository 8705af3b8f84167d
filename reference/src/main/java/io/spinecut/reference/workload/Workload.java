package io.spinecut.reference.workload;

import static java.util.Objects.requireNonNull;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.ItemVisitor;
import io.spinecut.synthetic.SyntheticDocument;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The benchmark queries of one synthetic document. Once made, any thread may use it. */
public final class Workload implements QuerySet {
  private final Map<QueryClass, Family> families;
  private final SyntheticDocument document;
  private final @Nullable Path folder;
  private long depth;
  private @Nullable Map<QueryClass, Family> further;

  private Workload(SyntheticDocument document, @Nullable Path folder) {
    this.document = document;
    this.folder = folder;
    families = saved("standard", this::standard);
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
    Map<QueryClass, Family> families = new EnumMap<>(QueryClass.class);
    Dialect dialect = Dialect.of(document.shape(), document.notation());
    try (SpillingStack stack = new SpillingStack()) {
      Pass pass = new Pass(document, dialect, stack);
      document.walk(pass);
      depth = pass.deepest + 1;
      families.put(QueryClass.Q1, pass.children);
      families.put(QueryClass.Q2, pass.ancestors);
      families.put(QueryClass.Q3, pass.paths);
      families.put(QueryClass.Q4, pass.descendants);
      families.put(QueryClass.Q5, pass.subtrees.balance());
      families.put(QueryClass.Q6, pass.subtrees.independentSet());
      if (pass.realistic) {
        families.putAll(pass.details.families());
      }
    }
    return families;
  }

  /**
   * Evaluates the standard classes in one pass on this thread. A deep document spills about five
   * bytes a level to a temporary file; a bare chain spills nothing. The first query of any other
   * class takes a second pass, which spills about fifteen.
   */
  public static Workload of(SyntheticDocument document) {
    return of(document, null);
  }

  /** With a folder, the answers are saved there, and a pass that is found there isn't repeated. */
  public static Workload of(SyntheticDocument document, @Nullable Path folder) {
    return new Workload(document, folder);
  }

  /**
   * The standard classes that apply to the document: Q1 to Q6 always, the rest to realistic shapes.
   */
  public List<QueryClass> classes() {
    return List.copyOf(families.keySet());
  }

  /** Whether a class, standard or not, applies to the document. */
  public boolean has(QueryClass queryClass) {
    return document.shape().isRealistic() || !queryClass.needsRealisticShape();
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

  /** Hands each item, with its fields and the sum of the weights above it, to every family. */
  private static final class Pass implements ItemVisitor {
    final ChildCounts children;
    final CountsUnderAncestors ancestors;
    final HeaviestPaths paths;
    final CountsOverDescendants descendants;
    final SubtreeFolds subtrees;
    final DetailCounts details;
    final boolean realistic;
    long deepest;
    private final Fields fields;
    private final long topDepth;
    private long above;

    Pass(SyntheticDocument document, Dialect dialect, SpillingStack stack) {
      fields = document.fields();
      realistic = document.shape().isRealistic();
      topDepth = document.shape().isList() ? 1 : 0;
      children = new ChildCounts(dialect);
      ancestors = new CountsUnderAncestors(dialect);
      paths = new HeaviestPaths(dialect);
      descendants = new CountsOverDescendants(dialect);
      subtrees = new SubtreeFolds(dialect, stack);
      details = new DetailCounts(dialect, fields, realistic);
    }

    @Override
    public void open(long id, long parent, long depth, boolean first, boolean leaf) {
      if (depth < topDepth) {
        return;
      }
      int name = fields.name(id);
      int weight = fields.weight(id);
      deepest = Math.max(deepest, depth);
      above += weight;
      if (depth > topDepth) {
        children.add(fields.name(parent), name, weight);
      }
      ancestors.open(depth, name, weight);
      paths.add(weight, leaf, above);
      descendants.open(depth, name, weight);
      if (realistic) {
        details.add(id, weight);
      }
    }

    @Override
    public void close(long id, long depth, boolean leaf) {
      if (depth < topDepth) {
        return;
      }
      int weight = fields.weight(id);
      above -= weight;
      if (!leaf) {
        descendants.close(depth, fields.name(id));
      }
      ancestors.close(depth);
      subtrees.close(depth, weight, above);
    }
  }
}

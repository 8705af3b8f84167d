package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.ItemVisitor;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Hands each item, with its fields and the sum of the weights above it, to every family. */
final class StandardPass implements ItemVisitor, AutoCloseable {
  private final ChildCounts children;
  private final CountsUnderAncestors ancestors;
  private final HeaviestPaths paths;
  private final CountsOverDescendants descendants;
  private final SubtreeFolds subtrees;
  private final DetailCounts details;
  private final boolean realistic;
  private long deepest;
  private final Fields fields;
  private final long topDepth;
  private final SpillingStack stack = new SpillingStack();
  private long above;

  StandardPass(SyntheticDocument document) {
    Dialect dialect = Dialect.of(document.shape(), document.notation());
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

  /** What the pass has found while only the root is open, for another in that state to absorb. */
  long[] save() {
    LongStream.Builder out = LongStream.builder().add(deepest);
    children.save(out);
    ancestors.save(out);
    paths.save(out);
    descendants.save(out);
    subtrees.save(out);
    return out.build().toArray();
  }

  void absorb(long[] saved) {
    LongSupplier in = Arrays.stream(saved).iterator()::nextLong;
    deepest = Math.max(deepest, in.getAsLong());
    children.absorb(in);
    ancestors.absorb(in);
    paths.absorb(in);
    descendants.absorb(in);
    subtrees.absorb(in);
  }

  long levels() {
    return deepest + 1;
  }

  Map<QueryClass, Family> families() {
    Map<QueryClass, Family> families = new EnumMap<>(QueryClass.class);
    families.put(QueryClass.Q1, children);
    families.put(QueryClass.Q2, ancestors);
    families.put(QueryClass.Q3, paths);
    families.put(QueryClass.Q4, descendants);
    families.put(QueryClass.Q5, subtrees.balance());
    families.put(QueryClass.Q6, subtrees.independentSet());
    if (realistic) {
      families.putAll(details.families());
    }
    return families;
  }

  @Override
  public void close() {
    stack.close();
  }
}

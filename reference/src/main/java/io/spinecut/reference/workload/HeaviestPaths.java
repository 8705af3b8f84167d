package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Q3: the heaviest path to a leaf. Variants also let it end at any item above a threshold. */
final class HeaviestPaths implements Family {
  private final Dialect dialect;
  private final long[] byLastWeight = new long[2 * Fields.MAX_WEIGHT + 1];
  private long toLeaf = Long.MIN_VALUE;

  HeaviestPaths(Dialect dialect) {
    this.dialect = dialect;
    Arrays.fill(byLastWeight, Long.MIN_VALUE);
  }

  void add(int weight, boolean leaf, long pathSum) {
    int slot = weight + Fields.MAX_WEIGHT;
    byLastWeight[slot] = Math.max(byLastWeight[slot], pathSum);
    toLeaf = Math.max(toLeaf, leaf ? pathSum : Long.MIN_VALUE);
  }

  @Override
  public int variants() {
    return 2000;
  }

  @Override
  public String text(int variant) {
    String orHeavy =
        variant == 0 ? "" : " or " + dialect.weight() + " > " + (Fields.MAX_WEIGHT - variant);
    String children = dialect.list().isEmpty() ? dialect.child() : dialect.list().replace("/", "");
    return "max(//%s[not(%s)%s]/%s)"
        .formatted(dialect.anyItem(), children, orHeavy, dialect.sumOver("ancestor-or-self"));
  }

  @Override
  public String answer(int variant) {
    long heaviest = toLeaf;
    for (int i = 1; i <= variant; i++) {
      heaviest = Math.max(heaviest, byLastWeight[byLastWeight.length - i]);
    }
    return Long.toString(heaviest);
  }

  void save(LongConsumer out) {
    Arrays.stream(byLastWeight).forEachOrdered(out);
    out.accept(toLeaf);
  }

  void absorb(LongSupplier in) {
    Arrays.setAll(byLastWeight, slot -> Math.max(byLastWeight[slot], in.getAsLong()));
    toLeaf = Math.max(toLeaf, in.getAsLong());
  }
}

package io.spinecut.bench.load;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Form;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Hands out queries so that no document is asked the same text twice, unless its set repeats. */
public final class QuerySupply {
  private record Key(String document, Form form) {}

  private final Map<Key, Iterator<Integer>> unused = new HashMap<>();
  private final long seed;
  private final int skipped;

  public QuerySupply(long seed) {
    this(seed, 0);
  }

  /** Leaves out the first texts of each form. */
  QuerySupply(long seed, int skipped) {
    this.skipped = skipped;
    this.seed = seed;
  }

  /** The reference query first, then its variants in an order that all documents share. */
  public CheckedQuery next(Specimen specimen, Form form) {
    int count = specimen.workload().variants(form);
    Iterator<Integer> variants =
        unused.computeIfAbsent(
            new Key(specimen.name(), form),
            _ ->
                specimen.workload().repeats()
                    ? IntStream.iterate(0, i -> (i + 1) % count).iterator()
                    : shuffled(count));
    if (!variants.hasNext()) {
      throw new UsageException(
          "this run needs more than the " + count + " distinct texts of " + form);
    }
    return specimen.workload().query(form, variants.next());
  }

  private Iterator<Integer> shuffled(int count) {
    List<Integer> variants = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(variants.subList(1, count), new Random(seed));
    return variants.listIterator(Math.clamp(skipped, 0, count));
  }
}

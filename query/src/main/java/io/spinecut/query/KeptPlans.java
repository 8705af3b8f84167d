package io.spinecut.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Assumptions;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * What has been planned for each form of query. It holds nothing read from a document, and no plan
 * that a string of its query went into.
 */
final class KeptPlans<K, V> {
  /** In operators or nodes, of which a hundred make an everyday plan. */
  private static final long MAX_WEIGHT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 15, 16_000, 256_000);

  private static final int MAX_VARIANTS = 6;

  private record Variant<V>(Assumptions assumptions, V plan) {}

  private final Cache<K, List<Variant<V>>> variants;

  KeptPlans(ToIntFunction<V> weight) {
    variants =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_WEIGHT)
            .<K, List<Variant<V>>>weigher(
                (_, all) -> all.stream().mapToInt(it -> weight.applyAsInt(it.plan)).sum())
            .build();
  }

  /** A plan that suits these arguments. The planner may depend only on the key and on them. */
  V get(K key, Arguments arguments, Supplier<V> planner) {
    List<Variant<V>> known = variants.getIfPresent(key);
    known = known == null ? List.of() : known;
    for (Variant<V> variant : known) {
      if (variant.assumptions.holdFor(arguments)) {
        return variant.plan;
      }
    }
    Assumptions assumptions = new Assumptions();
    V plan = assumptions.during(arguments, planner);
    if (assumptions.areOnlyOfNumbers()) {
      variants.put(
          key,
          Stream.concat(Stream.of(new Variant<>(assumptions, plan)), known.stream())
              .limit(MAX_VARIANTS)
              .toList());
    }
    return plan;
  }

  void clear() {
    variants.invalidateAll();
  }
}

package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * What some pieces report about their {@link Settling}: the range of keys that each has, and the
 * sinks' partial results over the groups that they took for complete.
 */
final class Claims {
  /** A piece's keys are from {@code start} up to {@code end}. It settled so many groups. */
  private record Claim(int chunk, long start, long end, long settled) {}

  private static final Comparator<Claim> ASCENDING =
      Comparator.comparingLong(Claim::start)
          .thenComparingLong(Claim::end)
          .thenComparingLong(Claim::settled)
          .thenComparingInt(Claim::chunk);

  private final Graph graph;
  private final List<Integer> targets;
  private final Map<Integer, Object> partials = new HashMap<>();
  private final List<Claim> claims = new ArrayList<>();
  private final Quotas quotas;
  private final int few;
  private boolean hasFailed;

  /** A sink that groups the groups again may have {@code few} of its own. */
  Claims(Graph graph, List<Integer> targets, int few) {
    this.few = few;
    this.graph = graph;
    this.targets = targets;
    this.quotas = new Quotas(graph);
    targets.forEach(id -> partials.put(id, graph.sink(id).start()));
  }

  /** By sink. */
  Map<Integer, Object> partials() {
    return partials;
  }

  Quotas quotas() {
    return quotas;
  }

  /** The chunk is negative if the task doesn't know it. */
  void add(int chunk, long start, long end, long settled) {
    if (start < end) {
      claims.add(new Claim(chunk, start, end, settled));
    }
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** More would have to be exchanged, which partial results over settled groups never are. */
  void requireFewGroups() {
    if (partials.values().stream()
        .anyMatch(it -> it instanceof GroupTable table && table.size() > few)) {
      fail();
    }
  }

  /** A sink has grown too large, or has thrown, perhaps because some group wasn't complete. */
  void fail() {
    hasFailed = true;
    targets.forEach(id -> partials.put(id, graph.sink(id).start()));
  }

  boolean hasSettledAny() {
    return claims.stream().anyMatch(claim -> claim.settled > 0);
  }

  /** Whether no piece has a key that another may have settled. */
  boolean hold(int margin) {
    claims.sort(ASCENDING);
    long seenEnd = Long.MIN_VALUE;
    long settledEnd = Long.MIN_VALUE;
    for (Claim claim : claims) {
      if (claim.start < settledEnd || (claim.settled > 0 && claim.start + margin < seenEnd)) {
        return false;
      }
      seenEnd = Math.max(seenEnd, claim.end);
      settledEnd = claim.settled > 0 ? Math.max(settledEnd, claim.end - margin) : settledEnd;
    }
    return !hasFailed;
  }

  /** Passes the chunks that may have settled a key that passes, given a range of keys. */
  IntPredicate chunksWith(BiPredicate<Long, Long> hasKey) {
    Set<Integer> chunks = new HashSet<>();
    for (Claim claim : claims) {
      if (claim.settled > 0 && hasKey.test(claim.start, claim.end)) {
        chunks.add(claim.chunk);
      }
    }
    return among(chunks);
  }

  /** Passes some chunks, or all if a task didn't know its own. */
  static IntPredicate among(Set<Integer> chunks) {
    return chunk -> chunks.contains(chunk) || chunks.contains(-1);
  }

  /** For claims that {@link #hold}: whether they are what some chunks claimed before. */
  boolean repeat(Claims before, IntPredicate chunks) {
    return claims.equals(before.claims.stream().filter(it -> chunks.test(it.chunk)).toList());
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(hasFailed);
    Wire.writeLong(out, claims.size());
    for (Claim claim : claims) {
      Wire.writeLong(out, claim.chunk + 1L);
      Wire.writeLong(out, claim.start);
      Wire.writeLong(out, claim.end - claim.start);
      Wire.writeLong(out, claim.settled);
    }
    quotas.write(out);
    for (int id : targets) {
      graph.sink(id).write(requireNonNull(partials.get(id)), out);
    }
  }

  /** Adds claims that were written. */
  void absorb(DataInput in) throws IOException {
    hasFailed |= in.readBoolean();
    for (int left = Wire.readInt(in); left > 0; left--) {
      int chunk = Wire.readInt(in) - 1;
      long start = Wire.readLong(in);
      add(chunk, start, start + Wire.readLong(in), Wire.readLong(in));
    }
    quotas.absorb(in);
    for (int id : targets) {
      partials.put(id, graph.sink(id).absorb(requireNonNull(partials.get(id)), in));
    }
    requireFewGroups();
  }
}

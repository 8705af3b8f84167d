package io.spinecut.tree.range;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Chooses what a {@link RangeIndex} keeps for each chunk: whatever best tells chunks apart. */
final class ColumnChoice {
  private static final int MAX_NAMES = 256;

  /** Where keys are data, no more names than this compete. */
  private static final int MAX_COUNTED_NAMES = 1 << 16;

  private static final int SAMPLED_CHUNKS = 64;

  private record Candidate(Name name, Aspect aspect, double worth) {}

  /** The ranges of all chunks together. */
  final ChunkRanges whole;

  private final int chunks;

  /** The first chunk, the last, and some evenly between them. */
  private final List<Ranges> sample = new ArrayList<>();

  private final Set<Name> withVaryingFacts = new HashSet<>();

  ColumnChoice(int chunks, IntFunction<Ranges> ranges) {
    this.chunks = chunks;
    whole = new ChunkRanges(commonestNames(chunks, ranges));
    for (int at = 0, count = Math.min(chunks, SAMPLED_CHUNKS); at < count; at++) {
      sample.add(ranges.apply((int) (at * (chunks - 1L) / Math.max(1, count - 1))));
    }
    List<Name> names = whole.names().stream().filter(name -> name.text() != null).toList();
    long[] first = names.stream().mapToLong(name -> facts(sample.getFirst(), name)).toArray();
    for (int chunk = 0; chunk < chunks; chunk++) {
      Ranges own = ranges.apply(chunk);
      whole.add(own);
      for (int at = 0; at < first.length; at++) {
        if (facts(own, names.get(at)) != first[at]) {
          withVaryingFacts.add(names.get(at));
        }
      }
    }
  }

  private static long facts(Ranges ranges, Name name) {
    return ranges.of(name).words[Aspect.FACTS.start];
  }

  private static List<Name> commonestNames(int chunks, IntFunction<Ranges> ranges) {
    Map<Name, Integer> counts = new LinkedHashMap<>();
    for (int chunk = 0; chunk < chunks; chunk++) {
      for (Name name : ranges.apply(chunk).names()) {
        if (counts.size() < MAX_COUNTED_NAMES || counts.containsKey(name)) {
          counts.merge(name, 1, Integer::sum);
        }
      }
    }
    return counts.entrySet().stream()
        .sorted(Map.Entry.<Name, Integer>comparingByValue().reversed())
        .limit(MAX_NAMES)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The best columns that fit in so many bytes, still to be filled. */
  List<RangeIndex.Column> within(int mostBytes) {
    List<Candidate> candidates = new ArrayList<>();
    whole.names().stream().filter(it -> it.text() != null).forEach(it -> propose(it, candidates));
    candidates.sort(Comparator.comparingDouble(Candidate::worth).reversed());
    List<RangeIndex.Column> columns = new ArrayList<>();
    long room = mostBytes / Long.BYTES;
    for (Candidate candidate : candidates) {
      long words = (long) chunks * candidate.aspect.words;
      if (words <= room) {
        room -= words;
        columns.add(new RangeIndex.Column(candidate.name, candidate.aspect, new long[(int) words]));
      }
    }
    return columns;
  }

  /** A name's facts go with its best range, since they rule out the checks on its values. */
  private void propose(Name name, List<Candidate> into) {
    int first = into.size();
    double best = 0;
    List<long[]> sampled = sample.stream().map(ranges -> ranges.of(name).words).toList();
    for (Aspect aspect : List.of(Aspect.NUMBERS, Aspect.TIMES, Aspect.TEXTS)) {
      double worth = (double) disjointPairs(sampled, aspect) / aspect.words;
      if (worth > 0) {
        into.add(new Candidate(name, aspect, worth));
        best = Math.max(best, worth);
      }
    }
    if (withVaryingFacts.contains(name)) {
      into.add(first, new Candidate(name, Aspect.FACTS, best));
    }
  }

  private static int disjointPairs(List<long[]> sampled, Aspect aspect) {
    List<long[]> held = sampled.stream().filter(it -> !aspect.precedes(it, it)).toList();
    int pairs = 0;
    for (long[] one : held) {
      for (long[] other : held) {
        pairs += aspect.precedes(one, other) ? 1 : 0;
      }
    }
    return pairs;
  }
}

package io.spinecut.bench.peers;

import io.spinecut.bench.engine.Answers;
import io.spinecut.bench.load.Waits;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Times engines on the same variants of a query, and checks every answer. */
record Race(Workload workload, int runs, int limitSeconds) {
  /** An engine's median wait with its best formulation. */
  record Time(double millis, String formulation) {}

  /** The variants before the timed ones warm up, and pick a formulation. */
  private static final int WARMUPS = 2;

  /** A formulation this many times slower than the best gets no second try. */
  private static final int HOPELESS = 4;

  /** The median of the waits that {@code millis} reports. */
  double median(QueryClass queryClass, ToDoubleFunction<CheckedQuery> millis) {
    return new Waits(
            IntStream.rangeClosed(WARMUPS + 1, WARMUPS + runs)
                .mapToDouble(variant -> millis.applyAsDouble(workload.query(queryClass, variant))))
        .median();
  }

  /** Nothing, if no formulation finishes within the time limit and the peer's memory. */
  Optional<Time> best(Peer peer, QueryClass queryClass) {
    Map<Formulation, Double> tried = new LinkedHashMap<>();
    double fastest = Double.POSITIVE_INFINITY;
    for (int variant = 1; variant <= WARMUPS; variant++) {
      for (Formulation formulation : peer.formulations()) {
        double before = tried.getOrDefault(formulation, 0.0);
        if (formulation.queryClass() == queryClass && before < HOPELESS * fastest) {
          double millis = time(peer, formulation, workload.query(queryClass, variant));
          tried.put(formulation, millis);
          fastest = Math.min(fastest, millis);
        }
      }
    }
    return tried.entrySet().stream()
        .filter(entry -> Double.isFinite(entry.getValue()))
        .min(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .map(best -> new Time(median(queryClass, query -> time(peer, best, query)), best.name()));
  }

  private double time(Peer peer, Formulation formulation, CheckedQuery query) {
    String text = formulation.translate(query);
    long start = System.nanoTime();
    Optional<String> answer = peer.run(text, limitSeconds);
    double millis = (System.nanoTime() - start) / 1e6;
    answer.ifPresent(
        value -> Answers.check(new CheckedQuery(query.form(), text, query.expected()), value));
    return answer.isPresent() ? millis : Double.POSITIVE_INFINITY;
  }
}

package io.spinecut.bench.peers;

import io.spinecut.bench.engine.Answers;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.SpinecutClient;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Form;
import io.spinecut.reference.workload.QuerySet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Times engines on the same variants of a query, and checks every answer. */
record Race(QuerySet workload, int runs, int limitSeconds) {
  /** An engine's median wait with its best formulation. */
  record Time(double millis, String formulation) {}

  /** The variants before the timed ones warm up, and pick a formulation. */
  private static final int WARMUPS = 2;

  /** A formulation this many times slower than the best gets no second try. */
  private static final int HOPELESS = 4;

  /** New nodes need some queries to compile their code, whatever the size of the document. */
  private static final int SPINECUT_WARMUPS = 30;

  /** The median wait of each form through the API. */
  <F extends Form> Map<F, Double> spinecut(
      SpinecutClient client, Specimen specimen, List<F> forms) {
    for (int round = 1; round <= SPINECUT_WARMUPS; round++) {
      for (F form : forms) {
        specimen.ask(client, workload.query(form, workload.variants(form) - round));
      }
    }
    Map<F, Double> medians = new LinkedHashMap<>();
    forms.forEach(
        form -> medians.put(form, median(form, query -> specimen.ask(client, query).millis())));
    return medians;
  }

  /** The median of the waits that {@code millis} reports. */
  private double median(Form form, ToDoubleFunction<CheckedQuery> millis) {
    return new Waits(
            IntStream.rangeClosed(WARMUPS + 1, WARMUPS + runs)
                .mapToDouble(variant -> millis.applyAsDouble(workload.query(form, variant))))
        .median();
  }

  /** Nothing, if no formulation finishes within the time limit and the peer's memory. */
  Optional<Time> best(Peer peer, Form form) {
    Map<Formulation, Double> tried = new LinkedHashMap<>();
    double fastest = Double.POSITIVE_INFINITY;
    for (int variant = 1; variant <= WARMUPS; variant++) {
      for (Formulation formulation : peer.formulations()) {
        double before = tried.getOrDefault(formulation, 0.0);
        if (formulation.form().equals(form.name()) && before < HOPELESS * fastest) {
          double millis = time(peer, formulation, workload.query(form, variant));
          tried.put(formulation, millis);
          fastest = Math.min(fastest, millis);
        }
      }
    }
    return tried.entrySet().stream()
        .filter(entry -> Double.isFinite(entry.getValue()))
        .min(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .map(best -> new Time(median(form, query -> time(peer, best, query)), best.name()));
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

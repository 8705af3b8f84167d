package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.CheckedQuery;

/** A query that an analyst submits {@code time} seconds into the run, whatever else is waiting. */
public record Arrival(double time, Specimen specimen, CheckedQuery query) {
  /**
   * How it went.
   *
   * @param millis from the planned time, not from when it was sent; infinite for a refusal
   * @param error the refusal's code, or ""
   */
  record Outcome(
      Arrival arrival,
      double millis,
      long retriedTasks,
      long hedgedTasks,
      Work work,
      String error) {
    static Outcome refused(Arrival arrival, String code) {
      return new Outcome(arrival, Double.POSITIVE_INFINITY, 0, 0, Work.NONE, code);
    }

    double end() {
      return arrival.time() + millis / 1e3;
    }

    boolean overlaps(double from, double to) {
      return arrival.time() < to && end() >= from;
    }
  }

  /** Whether the two should take about as long. */
  boolean isLike(Arrival other) {
    return specimen.equals(other.specimen) && query.form().equals(other.query.form());
  }
}

package io.spinecut.client;

import java.util.List;

/** A finished query. {@code json} is the whole reply, as docs/reference/api.md describes it. */
public record QueryResult(JsonObject json) {
  /** What it took to answer. */
  public record Stats(
      long supersteps,
      long tasks,
      long retriedTasks,
      long hedgedTasks,
      long summaryBytes,
      long millis) {}

  public String id() {
    return json.text("id");
  }

  public long version() {
    return json.number("version");
  }

  /** A version that a query has read. */
  public record Read(String document, long version) {}

  /** Its own version and those of its {@code doc} and {@code collection}, by name and number. */
  public List<Read> versions() {
    return (json.has("versions") ? json.objects("versions") : List.of(json))
        .stream().map(it -> new Read(it.text("document"), it.number("version"))).toList();
  }

  public Answer answer() {
    return Answer.of(json);
  }

  /** The answer of a query that gives one value, as the command line prints it. */
  public String scalar() {
    if (answer() instanceof Answer.Scalar scalar) {
      return scalar.text();
    }
    throw new IllegalStateException("the answer to " + id() + " is a table");
  }

  /** Remarks for the analyst, such as that a name occurs nowhere in the document. */
  public List<String> hints() {
    return json.texts("hints");
  }

  /** The IDs of the projections that gave the answer. */
  public List<String> projections() {
    return json.object("stats").texts("projections");
  }

  /**
   * For the result of {@link SpinecutClient#analyze}: what each step took, and for which clauses.
   * Its {@code text} is the whole report.
   */
  public JsonObject analysis() {
    if (!json.has("analysis")) {
      throw new IllegalStateException("query " + id() + " was not analyzed");
    }
    return json.object("analysis");
  }

  public Stats stats() {
    JsonObject stats = json.object("stats");
    return new Stats(
        stats.count("supersteps"),
        stats.count("tasks"),
        stats.count("retriedTasks"),
        stats.count("hedgedTasks"),
        stats.count("summaryBytes"),
        stats.count("millis"));
  }
}

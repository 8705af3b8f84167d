package io.spinecut.bench.analysts;

import io.spinecut.client.Answer;
import io.spinecut.client.ApiException;
import io.spinecut.client.JsonObject;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A question on a stored document, and what each asking of it has taken. */
public final class Trial {
  private static final String COLUMNS = "%-48s %9s %9s %10s %12s %10s";
  public static final String HEADING =
      String.format(
          COLUMNS, "question", "first ms", "median ms", "supersteps", "task ms a GB", "projected");

  private record Timing(
      double waitMillis, long supersteps, double taskMillis, boolean isProjected) {}

  private final String name;
  private final String document;
  private final long sourceBytes;
  private final Question question;
  private final List<String> expected;
  private final List<Timing> timings = new ArrayList<>();
  private @Nullable ApiException refusal;

  public Trial(String name, String document, long sourceBytes, Question question) {
    this.name = name;
    this.document = document;
    this.sourceBytes = sourceBytes;
    this.question = question;
    expected = question.expected().get();
  }

  /**
   * Asks once more, with no reuse of earlier results, unless it has been refused.
   *
   * @throws IOException if the answer is wrong
   */
  public void ask(SpinecutClient client) throws IOException {
    ask(client, true);
  }

  /** The same, and only from the source unless {@code projects}. */
  public void ask(SpinecutClient client, boolean projects) throws IOException {
    if (refusal != null) {
      return;
    }
    QueryRequest request =
        QueryRequest.of(document, question.query())
            .withLimit(question.limit())
            .withReuse(false)
            .withProjections(projects);
    long start = System.nanoTime();
    QueryResult result;
    try {
      result = client.query(request);
    } catch (ApiException e) {
      refusal = e;
      return;
    }
    double waitMillis = (System.nanoTime() - start) / 1e6;

    List<String> rows = rows(result.answer());
    if (!rows.equals(expected)) {
      throw new IOException(
          "wrong answer to %s:%n%s%nexpected %s%n but got %s"
              .formatted(name, question.query(), expected, rows));
    }
    JsonObject stats = result.json().object("stats");
    double taskMillis =
        stats.objects("timeline").stream()
            .mapToDouble(step -> Double.parseDouble(String.valueOf(step.get("taskMillis"))))
            .sum();
    timings.add(
        new Timing(
            waitMillis, stats.number("supersteps"), taskMillis, !result.projections().isEmpty()));
  }

  /** As {@link Answers#row} writes them. */
  public static List<String> rows(Answer answer) {
    if (answer instanceof Answer.Table table) {
      return table.rows().stream()
          .map(cells -> Answers.row(cells.stream().map(Trial::text).toArray()))
          .toList();
    }
    String text = text(answer);
    return text.isEmpty() ? List.of() : List.of(text);
  }

  private static String text(@Nullable Object cell) {
    return cell instanceof Answer.Scalar scalar ? scalar.text() : Objects.toString(cell, "");
  }

  public String name() {
    return name;
  }

  public boolean isKeyed() {
    return question.isKeyed();
  }

  public long supersteps() {
    return timings.getLast().supersteps();
  }

  public String query() {
    return question.query();
  }

  public String document() {
    return document;
  }

  public void forgetTimings() {
    timings.clear();
  }

  /** Whether its last asking read a projection. */
  public boolean isProjected() {
    return isAnswered() && timings.getLast().isProjected();
  }

  public boolean isJoin() {
    return question.isJoin();
  }

  public boolean isAnswered() {
    return refusal == null;
  }

  public double taskMillisPerGigabyte() {
    return median(Timing::taskMillis) * 1e9 / (double) sourceBytes;
  }

  public String row() {
    if (refusal != null) {
      return name + " was refused with " + refusal.code() + ": " + refusal.getMessage();
    }
    return String.format(
        COLUMNS,
        name,
        Math.round(timings.getFirst().waitMillis()),
        Math.round(median(Timing::waitMillis)),
        timings.getLast().supersteps(),
        String.format(Locale.ROOT, "%.1f", taskMillisPerGigabyte()),
        timings.stream().filter(Timing::isProjected).count() + " of " + timings.size());
  }

  /** Of all askings but the first. */
  private double median(ToDoubleFunction<Timing> figure) {
    double[] sorted = timings.stream().skip(1).mapToDouble(figure).sorted().toArray();
    return sorted[sorted.length / 2];
  }
}

package io.spinecut.query.engine;

import io.spinecut.query.model.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a query did as it ran: the report of {@code explain --analyze}. */
public record Analysis(List<Step> steps, long nanos) {
  /** What the executor has spent. All is 0 for one that doesn't count. */
  public record Cost(long tasks, long taskNanos, long summaryBytes) {
    public static final Cost NONE = new Cost(0, 0, 0);

    Cost minus(Cost before) {
      return new Cost(
          tasks - before.tasks, taskNanos - before.taskNanos, summaryBytes - before.summaryBytes);
    }
  }

  /**
   * One superstep on the workers, and the coordinator's work until the next.
   *
   * @param superstep the workers', or 0 for work that only the coordinator does
   */
  public record Step(
      int superstep,
      String work,
      long nanos,
      Cost cost,
      Reading reading,
      List<String> notes,
      List<Clause> clauses) {}

  /**
   * A clause's part in a step. A step evaluates all of its clauses together, so they share its
   * time.
   *
   * @param rows the most that it has counted or collected, or null
   * @param mayStayOnWorkers whether it collects by key, which may take further supersteps
   */
  public record Clause(
      int line,
      int column,
      String text,
      String work,
      @Nullable RowCount rows,
      boolean mayStayOnWorkers) {
    String describe(String mark) {
      return "  %-7s%s  -- %s%s%s\n"
          .formatted(line + ":" + column + " ", text, work, rows == null ? "" : ": " + rows, mark);
    }
  }

  public String text() {
    long supersteps = 2 * steps.stream().filter(it -> it.superstep > 0).count();
    long bytes = steps.stream().mapToLong(it -> it.reading.bytes()).sum();
    var text =
        new StringBuilder(
            "%d supersteps, %s, %s read\n".formatted(supersteps, time(nanos), size(bytes)));
    for (Step step : steps) {
      if (step.superstep > 0) {
        text.append("supersteps %d-%d, ".formatted(step.superstep, step.superstep + 1));
      }
      text.append(step.work).append(": ").append(figures(step)).append('\n');
      step.clauses.forEach(clause -> text.append(clause.describe("")));
      step.notes.forEach(note -> text.append("  (").append(note).append(")\n"));
    }
    return text.toString();
  }

  private String figures(Step step) {
    List<String> figures = new ArrayList<>();
    figures.add("%s (%d%%)".formatted(time(step.nanos), 100 * step.nanos / Math.max(1, nanos)));
    if (step.reading.tiles() > 0) {
      figures.add(size(step.reading.bytes()) + " read");
    }
    if (step.reading.disk().bytes() > 0) {
      figures.add(size(step.reading.disk().bytes()) + " from disk");
    }
    if (step.cost.tasks > 0) {
      figures.add(
          "%d %s for %s in all"
              .formatted(
                  step.cost.tasks,
                  step.cost.tasks == 1 ? "task" : "tasks",
                  time(step.cost.taskNanos)));
      figures.add(size(step.cost.summaryBytes) + " to and from the coordinator");
    }
    return String.join(", ", figures);
  }

  private static String time(long nanos) {
    return String.format(Locale.ROOT, "%,.1f ms", nanos / 1e6);
  }

  private static String size(long bytes) {
    int power = bytes < 1000 ? 0 : (int) Math.log10((double) bytes) / 3;
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, power), "kMGTPE".charAt(power - 1));
  }
}

package io.spinecut.bench.engine;

import io.spinecut.cli.output.Terminal;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.reference.workload.dump.Mix;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cost of each form of query, perhaps beside an earlier run's. Mix it into a command. */
public final class FormReport {
  /**
   * @param taskMillis the tasks' time for each GB of source
   * @param otherMillis what the report's other column of times shows
   */
  public record Cost(
      DumpForm form, double taskMillis, double otherMillis, long supersteps, int runs) {}

  @Option(names = "--save", paramLabel = "FILE", description = "Write each form's task time there.")
  private @Nullable Path saveTo;

  @Option(
      names = "--against",
      paramLabel = "FILE",
      description = "Show the task times that an earlier run saved there, divided by this run's.")
  private @Nullable Path against;

  private final List<Cost> costs = new ArrayList<>();
  private final Properties earlier = new Properties();

  /** Prints the headings. */
  public void start(Terminal terminal, String otherHeading) throws IOException {
    if (against != null) {
      try (Reader in = Files.newBufferedReader(against)) {
        earlier.load(in);
      }
    }
    print(
        terminal,
        "form",
        "topic",
        "task ms a GB",
        otherHeading,
        "supersteps",
        "runs",
        against == null ? "" : "gain");
  }

  public void add(Terminal terminal, Cost cost) throws IOException {
    costs.add(cost);
    double before = before(cost);
    print(
        terminal,
        cost.form(),
        cost.form().topic(),
        figure(cost.taskMillis()),
        figure(cost.otherMillis()),
        cost.supersteps(),
        cost.runs(),
        Double.isNaN(before) ? "" : figure(before / cost.taskMillis()));
  }

  private static void print(Terminal terminal, Object... cells) throws IOException {
    terminal.println("%-5s%-16s%13s%11s%12s%6s%9s".formatted(cells).stripTrailing());
  }

  /** Prints the summaries, with the busy hour's last. */
  public void finish(Terminal terminal) throws IOException {
    terminal.println("");
    summarize(terminal, "held out", form -> form.schema().isHeldOut() ? form.share() : 0);
    summarize(terminal, "busy-hour forms", Mix::weight);
    if (saveTo != null) {
      Files.write(
          saveTo, costs.stream().map(cost -> cost.form() + "=" + cost.taskMillis()).toList());
    }
  }

  private void summarize(Terminal terminal, String title, ToDoubleFunction<DumpForm> weight)
      throws IOException {
    List<Cost> counted =
        costs.stream().filter(cost -> weight.applyAsDouble(cost.form()) > 0).toList();
    if (counted.isEmpty()) {
      return;
    }
    double mean = mean(counted, weight, Cost::taskMillis);
    double geometric = geometricMean(counted, Cost::taskMillis);
    String gains =
        counted.stream().anyMatch(cost -> Double.isNaN(before(cost)))
            ? ""
            : "; gains %s and %s"
                .formatted(
                    figure(mean(counted, weight, this::before) / mean),
                    figure(geometricMean(counted, this::before) / geometric));
    terminal.println(
        "%s (%d): at most %d supersteps; task ms a GB: %s weighted by the mix, geometric mean %s%s"
            .formatted(
                title,
                counted.size(),
                counted.stream().mapToLong(Cost::supersteps).max().orElseThrow(),
                figure(mean),
                figure(geometric),
                gains));
  }

  private double before(Cost cost) {
    return Double.parseDouble(earlier.getProperty(cost.form().name(), "NaN"));
  }

  private static double mean(
      List<Cost> costs, ToDoubleFunction<DumpForm> weight, ToDoubleFunction<Cost> value) {
    return costs.stream()
            .mapToDouble(cost -> weight.applyAsDouble(cost.form()) * value.applyAsDouble(cost))
            .sum()
        / costs.stream().map(Cost::form).mapToDouble(weight).sum();
  }

  public static <T> double geometricMean(List<T> items, ToDoubleFunction<T> value) {
    return Math.exp(items.stream().mapToDouble(value).map(Math::log).average().orElse(Double.NaN));
  }

  /** About three significant digits. */
  public static String figure(double value) {
    if (Double.isNaN(value)) {
      return "-";
    }
    return String.format(Locale.ROOT, value < 10 ? "%.2f" : value < 100 ? "%.1f" : "%.0f", value);
  }
}

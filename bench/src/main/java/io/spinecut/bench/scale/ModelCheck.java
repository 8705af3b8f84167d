package io.spinecut.bench.scale;

import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Prints how far a model is from what was measured. */
record ModelCheck(Terminal terminal) {
  private static final int TOLERANCE_PERCENT = 25;

  void loneQueries(CostModel model, List<Run> checks) throws IOException {
    var table =
        new TextTable("not fitted to", "runs", "within 25%", "median error %", "worst error %");
    var misses = new TextTable("missed", "query", "GB", "measured ms", "error %");
    Run.grouped(checks, Run::setting)
        .forEach((setting, runs) -> {
          double[] errors =
              runs.stream()
                  .mapToDouble(run -> percentOff(model.millis(run), run.millis()))
                  .sorted()
                  .toArray();
          double least = errors[0];
          double most = errors[errors.length - 1];
          table.row(
              setting,
              errors.length,
              Arrays.stream(errors).filter(error -> Math.abs(error) <= TOLERANCE_PERCENT).count(),
              Math.round(errors[errors.length / 2]),
              Math.round(-least > most ? least : most));
        });
    for (Run run : checks) {
      double error = percentOff(model.millis(run), run.millis());
      if (Math.abs(error) > TOLERANCE_PERCENT) {
        misses.row(
            run.setting(),
            run.kind(),
            run.gigabytes(),
            Waits.format(run.millis()),
            Math.round(error));
      }
    }
    table.print(terminal);
    terminal.println("");
    misses.print(terminal);
  }

  void busyHours(QueueModel model, List<Hour> hours) throws IOException {
    var table = new TextTable("measured ms (error)", "use", "busy %", "p50", "p90", "p99");
    for (Hour hour : hours) {
      QueueModel.Replay replay = model.replay(hour);
      table.row(
          hour.name(),
          hour.use(),
          Math.round(100 * replay.busyShare()),
          compare(replay.waits(), hour.measured(), 50),
          compare(replay.waits(), hour.measured(), 90),
          compare(replay.waits(), hour.measured(), 99));
    }
    terminal.println("");
    table.print(terminal);
  }

  private static String compare(Waits modelled, Waits measured, int percent) {
    double millis = measured.percentile(percent);
    return String.format(
        Locale.ROOT, "%.0f (%+.0f%%)", millis, percentOff(modelled.percentile(percent), millis));
  }

  private static double percentOff(double modelled, double measured) {
    return 100 * (modelled / measured - 1);
  }
}

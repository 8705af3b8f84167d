package io.spinecut.bench.load;

import io.spinecut.bench.analysts.Trial;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.Projection;
import io.spinecut.client.SpinecutClient;
import io.spinecut.query.Query;
import io.spinecut.query.projection.Definition;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Compares a settled cluster's keyed questions with the source, and says why some read that. */
final class KeyedReport {
  private KeyedReport() {}

  /** It asks them again, of the source, in place of the settled timings. */
  static void print(SpinecutClient client, List<Trial> trials, int runs, Terminal terminal)
      throws IOException {
    List<Trial> keyed = trials.stream().filter(it -> it.isKeyed() && it.isAnswered()).toList();
    long served = keyed.stream().filter(Trial::isProjected).count();
    List<String> costs = keyed.stream().map(KeyedReport::costOf).toList();
    List<String> routes =
        keyed.stream().map(it -> routeOf(it, client.projections(it.document()))).toList();
    keyed.forEach(Trial::forgetTimings);
    for (int round = 0; round <= runs; round++) {
      for (Trial trial : keyed) {
        trial.ask(client, false);
      }
    }
    var table = new TextTable("task ms a GB (supersteps)", "source", "settled", "which reads");
    for (int at = 0; at < keyed.size(); at++) {
      table.row(keyed.get(at).name(), costOf(keyed.get(at)), costs.get(at), routes.get(at));
    }
    terminal.println("");
    table.print(terminal);
    terminal.println("%d of %d keyed questions read a projection".formatted(served, keyed.size()));
  }

  private static String costOf(Trial trial) {
    return trial.isAnswered()
        ? String.format(Locale.ROOT, "%.0f (%d)", trial.taskMillisPerGigabyte(), trial.supersteps())
        : "refused";
  }

  private static String routeOf(Trial trial, List<Projection> listed) {
    if (trial.isProjected()) {
      return "a projection";
    }
    List<Definition> wanted = Query.parse(trial.query()).wantedProjections();
    if (wanted.isEmpty()) {
      return "the source: no projection can serve this form";
    }
    return listed.stream()
        .filter(it -> new Definition(it.rows(), it.key()).includes(wanted.getFirst()))
        .findFirst()
        .map(it -> "the source: " + it.failure().orElse("its projection is dearer, or declines"))
        .orElse("the source: none was chosen");
  }
}

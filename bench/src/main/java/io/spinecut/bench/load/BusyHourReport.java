package io.spinecut.bench.load;

import io.spinecut.bench.engine.FormReport;
import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.load.Arrival.Outcome;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.reference.workload.dump.DumpForm;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The figures of a busy hour.
 *
 * @param idle one query of each kind on the idle cluster
 */
record BusyHourReport(
    BusyHourOptions options, List<Outcome> idle, List<Outcome> outcomes, List<Injected> faults) {

  /** A fault as it happened, in seconds from the start. */
  record Injected(Fault fault, String victim, double from, double to) {}

  void print(Terminal terminal) throws IOException {
    List<Outcome> all =
        select(outcomes, o -> !options.burst || o.arrival().time() < options.seconds);
    List<Outcome> peak = select(all, o -> !isHeldOut(o));
    List<Outcome> headline = select(peak, o -> !isTextSearch(o));
    var table =
        new TextTable(
            "",
            "queries",
            "refused",
            "projected",
            "task ms a GB",
            "supersteps",
            "p50 ms",
            "p90 ms",
            "p99 ms",
            "worst ms");
    addGroups(table, headline, o -> o.arrival().specimen().document().kind());
    addGroups(table, peak, BusyHourReport::form);
    if (options.heldOut) {
      addRow(table, "held out (apart)", select(all, o -> isHeldOut(o) && !isTextSearch(o)));
    }
    addRow(table, "text searches (apart)", select(peak, BusyHourReport::isTextSearch));
    addRow(table, "all but text searches", headline);
    terminal.println("");
    table.print(terminal);
    terminal.println("");
    for (Injected fault : faults) {
      terminal.println(describe(fault));
    }
    if (options.burst) {
      terminal.println(describeBurst());
    }
    Map<String, Long> refusals =
        select(outcomes, o -> !o.error().isEmpty()).stream()
            .collect(Collectors.groupingBy(Outcome::error, TreeMap::new, Collectors.counting()));
    terminal.println(
        "%d answers, all right; refusals: %s; tasks retried %d, hedged %d"
            .formatted(
                select(outcomes, o -> o.error().isEmpty()).size(),
                refusals.isEmpty() ? "none" : refusals,
                outcomes.stream().mapToLong(Outcome::retriedTasks).sum(),
                outcomes.stream().mapToLong(Outcome::hedgedTasks).sum()));
    terminal.println(describeWork(select(peak, o -> o.error().isEmpty())));
    terminal.println("busy-hour p99: " + Waits.format(waits(headline).percentile(99)) + " ms");
  }

  private static String describeWork(List<Outcome> answered) {
    List<List<Outcome>> byForm = List.copyOf(groups(answered, BusyHourReport::form).values());
    return "task ms a GB, text searches included: %s; geometric mean of %d forms %s"
        .formatted(
            FormReport.figure(work(answered).millisPerGigabyte()),
            byForm.size(),
            FormReport.figure(
                FormReport.geometricMean(byForm, same -> work(same).millisPerGigabyte())));
  }

  private String describe(Injected fault) {
    List<Outcome> met = select(outcomes, o -> o.overlaps(fault.from(), fault.to()));
    Waits extra = new Waits(met.stream().mapToDouble(o -> o.millis() - usualMillis(o.arrival())));
    return String.format(
        Locale.ROOT,
        "%s (%s) at %.1f s: %d queries met it, %d tasks sent again; extra wait: median %s, worst %s ms",
        fault.fault(),
        fault.victim(),
        fault.from(),
        met.size(),
        met.stream().mapToLong(o -> o.retriedTasks() + o.hedgedTasks()).sum(),
        Waits.format(extra.median()),
        Waits.format(extra.worst()));
  }

  /** The median of like queries that met no fault or burst, or else their time when idle. */
  double usualMillis(Arrival arrival) {
    List<Outcome> calm =
        select(
            outcomes,
            o ->
                o.arrival().isLike(arrival)
                    && o.arrival().time() < options.seconds
                    && o.error().isEmpty()
                    && faults.stream().noneMatch(fault -> o.overlaps(fault.from(), fault.to())));
    return waits(calm.isEmpty() ? select(idle, o -> o.arrival().isLike(arrival)) : calm).median();
  }

  private String describeBurst() {
    int end = options.seconds + BusyHourOptions.BURST_SECONDS;
    List<Outcome> burst =
        select(outcomes, o -> o.arrival().time() >= options.seconds && o.arrival().time() < end);
    double drained = burst.stream().mapToDouble(o -> o.end() - end).reduce(0, Math::max);
    return "burst: %d queries, %d refused, p99 %s ms, drained %s ms after its end"
        .formatted(
            burst.size(),
            select(burst, o -> !o.error().isEmpty()).size(),
            Waits.format(waits(select(burst, o -> !isTextSearch(o))).percentile(99)),
            Waits.format(drained * 1e3));
  }

  private static void addGroups(
      TextTable table, List<Outcome> outcomes, Function<Outcome, String> key) {
    groups(outcomes, key).forEach((name, group) -> addRow(table, name, group));
  }

  private static Map<String, List<Outcome>> groups(
      List<Outcome> outcomes, Function<Outcome, String> key) {
    return outcomes.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
  }

  private static String form(Outcome outcome) {
    return outcome.arrival().query().form().name();
  }

  private static Work work(List<Outcome> outcomes) {
    return outcomes.stream().map(Outcome::work).reduce(Work.NONE, Work::plus);
  }

  private static boolean isHeldOut(Outcome outcome) {
    return outcome.arrival().query().form() instanceof DumpForm form && form.schema().isHeldOut();
  }

  private static void addRow(TextTable table, String name, List<Outcome> group) {
    Waits waits = waits(group);
    table.row(
        name,
        waits.count(),
        select(group, o -> !o.error().isEmpty()).size(),
        work(group).projected(),
        FormReport.figure(work(group).millisPerGigabyte()),
        work(group).supersteps(),
        Waits.format(waits.median()),
        Waits.format(waits.percentile(90)),
        Waits.format(waits.percentile(99)),
        Waits.format(waits.worst()));
  }

  private static boolean isTextSearch(Outcome outcome) {
    return outcome.arrival().query().form().searchesText();
  }

  private static List<Outcome> select(List<Outcome> outcomes, Predicate<Outcome> test) {
    return outcomes.stream().filter(test).toList();
  }

  private static Waits waits(List<Outcome> outcomes) {
    return new Waits(outcomes.stream().mapToDouble(Outcome::millis));
  }
}

package io.spinecut.bench.peers;

import io.spinecut.bench.engine.FormReport;
import io.spinecut.bench.load.Testbed;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The queries on flat records, through Spinecut's API and then on DuckDB's typed tables. */
record RecordsComparison(
    Testbed testbed, Terminal terminal, int runs, int limitSeconds, long duckDbBytes) {
  void run(long bytes) throws IOException, InterruptedException {
    var table =
        new TextTable("query", "Spinecut ms", "DuckDB ms", "DuckDB ÷ Spinecut", "DuckDB's best");
    List<Double> ratios = new ArrayList<>();
    for (DumpSchema schema : new TreeSet<>(DuckDbRecords.COLUMNS.keySet())) {
      compare(Dump.ofSize(schema, bytes, testbed.seed()), table, ratios);
      testbed.removeStored();
    }
    terminal.println("");
    table.print(terminal);
    terminal.println(
        "\nDuckDB's wait ÷ Spinecut's: least %s, geometric mean %s"
            .formatted(
                FormReport.figure(Collections.min(ratios)),
                FormReport.figure(FormReport.geometricMean(ratios, Double::doubleValue))));
  }

  private void compare(Dump dump, TextTable table, List<Double> ratios)
      throws IOException, InterruptedException {
    Specimen specimen = testbed.store(List.of(dump)).getFirst();
    Race race = new Race(specimen.workload(), runs, limitSeconds);
    Set<String> translated =
        Formulation.load("records.sql").stream().map(Formulation::form).collect(Collectors.toSet());
    List<DumpForm> forms =
        DumpForm.of(dump.schema()).stream()
            .filter(form -> translated.contains(form.name()))
            .sorted(Comparator.comparingInt(DumpForm::number))
            .toList();
    Map<DumpForm, Double> ours = race.spinecut(testbed.client(), specimen, forms);
    terminal.err().println("Loading DuckDB...");
    Path folder = Files.createTempDirectory(TemporaryCluster.defaultParent(), "spinecut-peer-");
    try (Peer peer = new DuckDbRecords(dump, folder, duckDbBytes)) {
      ours.forEach((form, millis) -> {
        Race.Time theirs =
            race.best(peer, form)
                .orElseThrow(
                    () -> new UsageException("DuckDB ran out of time or memory on " + form));
        ratios.add(theirs.millis() / millis);
        table.row(
            form,
            FormReport.figure(millis),
            FormReport.figure(theirs.millis()),
            FormReport.figure(ratios.getLast()),
            theirs.formulation());
      });
    } finally {
      TemporaryCluster.deleteTree(folder);
    }
  }
}

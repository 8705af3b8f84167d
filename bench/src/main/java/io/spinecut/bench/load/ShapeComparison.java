package io.spinecut.bench.load;

import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.DocumentVersion;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;

/** Times each class of query on each document, one query at a time. */
final class ShapeComparison {
  private record Cell(Specimen specimen, QueryClass queryClass, List<Specimen.Reply> replies) {
    Shape shape() {
      return ((SyntheticDocument) specimen.document()).shape();
    }
  }

  private final Testbed testbed;
  private final QuerySupply supply;
  private final int warmups;
  private final Trace trace;
  private final long startNanos = System.nanoTime();
  private final List<Cell> cells = new ArrayList<>();

  ShapeComparison(Testbed testbed, int warmups, Trace trace) {
    this.trace = trace;
    this.testbed = testbed;
    this.supply = testbed.newSupply();
    this.warmups = warmups;
  }

  /** The documents take turns, so that drift in the host's speed favours none of them. */
  void measure(List<Specimen> specimens, QueryClass queryClass, int runs) {
    List<Cell> row =
        specimens.stream()
            .filter(specimen -> specimen.workload().has(queryClass))
            .map(specimen -> new Cell(specimen, queryClass, new ArrayList<>()))
            .toList();
    // The first use of a class may take a pass over each document, to work out the answers.
    var _ =
        row.parallelStream().map(cell -> cell.specimen().workload().variants(queryClass)).toList();
    for (int run = 0; run < warmups + runs; run++) {
      for (Cell cell : row) {
        Specimen specimen = cell.specimen();
        CheckedQuery query = supply.next(specimen, queryClass);
        double second = (System.nanoTime() - startNanos) / 1e9;
        Specimen.Reply reply = specimen.ask(testbed.client(), query);
        cell.replies().add(reply);
        if (run >= warmups) {
          trace.add(second, specimen, query, reply.millis(), reply.result());
        }
      }
    }
    cells.addAll(row);
  }

  void report(Terminal terminal) throws IOException {
    var table =
        new TextTable(
            "query",
            "document",
            "first ms",
            "median ms",
            "worst ms",
            "M nodes/s a core",
            "÷ balanced",
            "supersteps",
            "bytes a chunk");
    Map<String, DocumentVersion> versions = new LinkedHashMap<>();
    for (Cell cell : cells) {
      DocumentVersion version =
          versions.computeIfAbsent(
              cell.specimen().name(), name -> testbed.client().describe(name, null));
      var stats = cell.replies().getLast().result().stats();
      Waits waits = waits(cell);
      OptionalDouble ratio = ratio(cell);
      table.row(
          cell.queryClass(),
          cell.specimen().document().kind(),
          Waits.format(cell.replies().getFirst().millis()),
          Waits.format(waits.median()),
          Waits.format(waits.worst()),
          Math.round(version.nodes() / waits.median() / 1e3 / testbed.cores()),
          ratio.isPresent() ? String.format(Locale.ROOT, "%.2f", ratio.getAsDouble()) : "",
          stats.supersteps(),
          stats.summaryBytes() / version.chunks());
    }
    terminal.println("");
    table.print(terminal);
    terminal.println("");
    printWorstRatio(terminal, "Q1 to Q4", true);
    printWorstRatio(terminal, "other classes", false);
    double slowest = new Waits(cells.stream().mapToDouble(cell -> waits(cell).median())).worst();
    terminal.println("slowest median: " + Waits.format(slowest) + " ms");
  }

  private void printWorstRatio(Terminal terminal, String title, boolean firstFour)
      throws IOException {
    var worst =
        cells.stream()
            .filter(cell -> cell.queryClass().compareTo(QueryClass.Q4) <= 0 == firstFour)
            .filter(cell -> cell.shape().isDeep() && ratio(cell).isPresent())
            .max(Comparator.comparingDouble(cell -> ratio(cell).orElseThrow()));
    if (worst.isPresent()) {
      Cell cell = worst.get();
      terminal.println(
          String.format(
              Locale.ROOT,
              "worst deep ÷ balanced, %s: %.2f (%s on %s)",
              title,
              ratio(cell).orElseThrow(),
              cell.queryClass(),
              cell.specimen().document().kind()));
    }
  }

  private Waits waits(Cell cell) {
    return new Waits(cell.replies().stream().skip(warmups).mapToDouble(Specimen.Reply::millis));
  }

  /**
   * The median over that of the balanced document in the same format. For a class that needs text,
   * the records stand in for it.
   */
  private OptionalDouble ratio(Cell cell) {
    Shape shallow = cell.queryClass().needsRealisticShape() ? Shape.RECORDS : Shape.BALANCED;
    return cells.stream()
        .filter(other -> other.queryClass() == cell.queryClass())
        .filter(other -> other.shape() == shallow)
        .filter(o -> o.specimen().document().notation() == cell.specimen().document().notation())
        .mapToDouble(balanced -> waits(cell).median() / waits(balanced).median())
        .findFirst();
  }
}

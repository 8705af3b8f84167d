package io.spinecut.bench.load;

import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.ApiException;
import io.spinecut.client.Projection;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Lets the cluster choose and build projections for a workload, and reports them. */
final class Settling {
  /** A query whose projection fails, or lacks a column, leads to its next alternative. */
  private static final int MOST_ROUNDS = 10;

  /** So many in a row must lead to none, since a slow scan does that only the second time. */
  private static final int QUIET_ROUNDS = 2;

  /** Asks each form once. */
  interface Round {
    void ask() throws IOException;
  }

  private Settling() {}

  /** Whether the cluster has projections. An earlier release's hasn't. */
  static boolean isPossible(SpinecutClient client, String document) {
    try {
      var _ = client.projections(document);
      return true;
    } catch (ApiException e) {
      if (e.status() != 404) {
        throw e;
      }
      return false;
    }
  }

  /** Waits for the builds that follow an ingest. */
  static void awaitGuesses(SpinecutClient client, List<String> documents) {
    if (!documents.isEmpty() && isPossible(client, documents.getFirst())) {
      var _ = await(client, documents);
    }
  }

  static void run(SpinecutClient client, List<String> documents, Round round, Terminal terminal)
      throws IOException {
    if (documents.isEmpty() || !isPossible(client, documents.getFirst())) {
      return;
    }
    terminal.err().println("Settling...");
    Set<String> known = await(client, documents);
    int quiet = 0;
    for (int rounds = 0; rounds < MOST_ROUNDS && quiet < QUIET_ROUNDS; rounds++) {
      Set<String> before = known;
      round.ask();
      known = await(client, documents);
      quiet = known.equals(before) ? quiet + 1 : 0;
    }
    if (quiet < QUIET_ROUNDS) {
      terminal.println("The cluster has not settled in " + MOST_ROUNDS + " rounds.");
    }
    report(client, documents, terminal);
  }

  /** Returns the projections' names once none is pending. */
  private static Set<String> await(SpinecutClient client, List<String> documents) {
    return documents.stream()
        .flatMap(name -> client.awaitProjections(name).stream().map(it -> name + "/" + it.id()))
        .collect(Collectors.toSet());
  }

  private static void report(SpinecutClient client, List<String> documents, Terminal terminal)
      throws IOException {
    var table = new TextTable("document", "rows", "key", "build s", "size", "state");
    for (String document : documents) {
      for (Projection it : client.projections(document)) {
        table.row(
            document,
            it.rows(),
            it.key(),
            String.format(Locale.ROOT, "%.1f", (double) it.buildMillis() / 1e3),
            ByteSize.format(it.storedBytes()),
            it.failure().orElse(it.state()));
      }
    }
    terminal.println("");
    table.print(terminal);
  }
}

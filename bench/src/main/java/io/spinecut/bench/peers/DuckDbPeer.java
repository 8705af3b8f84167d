package io.spinecut.bench.peers;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** DuckDB on every core, over tables that are shredded for it beforehand. */
final class DuckDbPeer implements Peer {
  private static final String NODE =
      "{id: 'INTEGER', parent: 'INTEGER', last: 'INTEGER', name: 'label', w: 'SMALLINT'}";
  private static final String TOUR =
      "{step: 'INTEGER', change: 'SMALLINT', w: 'SMALLINT', leaf: 'BOOLEAN'}";

  /** A recursive query takes a round for each level. */
  private static final long MAX_RECURSIVE_DEPTH = 1_000;

  private final DuckDb database;
  private final long depth;

  /** Keeps the database in {@code folder}. */
  DuckDbPeer(SyntheticDocument document, long depth, Path folder, long memoryBytes) {
    this.depth = depth;
    database = new DuckDb(folder, memoryBytes);
    database.execute("CREATE TYPE label AS ENUM ('" + String.join("', '", Fields.NAMES) + "')");
    Shredder shredder = new Shredder(document, depth);
    try (Writer nodes = database.table("node", csv(NODE));
        Writer tour = database.table("tour", csv(TOUR))) {
      shredder.writeNodes(nodes);
      shredder.writeTour(tour);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    database.execute("CHECKPOINT");
  }

  private static String csv(String columns) {
    return "read_csv(%s, header = false, auto_detect = false, columns = " + columns + ")";
  }

  @Override
  public List<Formulation> formulations() {
    return Formulation.load("duckdb.sql").stream()
        .filter(each -> depth <= MAX_RECURSIVE_DEPTH || !each.template().contains("RECURSIVE"))
        .toList();
  }

  @Override
  public Optional<String> run(String query, int limitSeconds) {
    return database.run(query, limitSeconds);
  }

  @Override
  public void close() {
    database.close();
  }
}

package io.spinecut.bench.peers;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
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

  /** Rows reach the database through a file of about this size at a time. */
  private static final int BATCH_CHARACTERS = 1 << 26;

  private final Connection connection;
  private final Path folder;
  private final long depth;

  /** Keeps the database in {@code folder}. */
  DuckDbPeer(SyntheticDocument document, long depth, Path folder, long memoryBytes) {
    this.folder = folder;
    this.depth = depth;
    try {
      connection = DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("peer.duckdb"));
    } catch (SQLException e) {
      throw new IllegalStateException("can't start DuckDB: use bench/peers.sh", e);
    }
    execute("SET threads = " + Runtime.getRuntime().availableProcessors());
    execute("SET memory_limit = '" + memoryBytes + "B'");
    execute("CREATE TYPE label AS ENUM ('" + String.join("', '", Fields.NAMES) + "')");
    Shredder shredder = new Shredder(document, depth);
    try (Table nodes = new Table("node", NODE);
        Table tour = new Table("tour", TOUR)) {
      shredder.writeNodes(nodes);
      shredder.writeTour(tour);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    execute("CHECKPOINT");
  }

  @Override
  public List<Formulation> formulations() {
    return Formulation.load("duckdb.sql").stream()
        .filter(each -> depth <= MAX_RECURSIVE_DEPTH || !each.template().contains("RECURSIVE"))
        .toList();
  }

  @Override
  public Optional<String> run(String query, int limitSeconds) {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(limitSeconds);
      try (ResultSet result = statement.executeQuery(query)) {
        result.next();
        return Optional.of(result.getString(1));
      }
    } catch (SQLException e) {
      String message = String.valueOf(e.getMessage());
      if (message.contains("INTERRUPT") || message.contains("Out of Memory")) {
        return Optional.empty();
      }
      throw new IllegalStateException(query, e);
    }
  }

  private void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
      Files.delete(folder.resolve("peer.duckdb"));
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Takes lines of CSV, and appends them to a table in batches, so that they need little disk. */
  private final class Table extends Writer {
    private final StringBuilder batch = new StringBuilder();
    private final String name;
    private final String columns;
    private boolean exists;

    Table(String name, String columns) {
      this.name = name;
      this.columns = columns;
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      batch.append(text, offset, length);
      if (batch.length() > BATCH_CHARACTERS && batch.charAt(batch.length() - 1) == '\n') {
        flush();
      }
    }

    @Override
    public void flush() throws IOException {
      Path file = Files.writeString(folder.resolve(name + ".csv"), batch);
      execute(
          "%s FROM read_csv('%s', header = false, auto_detect = false, columns = %s)"
              .formatted(
                  exists ? "INSERT INTO " + name : "CREATE TABLE " + name + " AS",
                  file.toString().replace("'", "''"),
                  columns));
      Files.delete(file);
      exists = true;
      batch.setLength(0);
    }

    @Override
    public void close() throws IOException {
      flush();
    }
  }
}

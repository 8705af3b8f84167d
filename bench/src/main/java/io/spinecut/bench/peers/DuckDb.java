package io.spinecut.bench.peers;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;

/** A DuckDB database in a folder, which runs in this process on every core. */
final class DuckDb implements AutoCloseable {
  /** Rows reach the database through a file of about this size at a time. */
  private static final int BATCH_CHARACTERS = 1 << 26;

  private final Connection connection;
  private final Path folder;
  private final Path file;

  DuckDb(Path folder, long memoryBytes) {
    this.folder = folder;
    this.file = folder.resolve("peer.duckdb");
    try {
      connection = DriverManager.getConnection("jdbc:duckdb:" + file);
    } catch (SQLException e) {
      throw new IllegalStateException("can't start DuckDB: use bench/peers.sh", e);
    }
    execute("SET threads = " + Runtime.getRuntime().availableProcessors());
    execute("SET memory_limit = '" + memoryBytes + "B'");
  }

  /** As {@link Peer#run}. */
  Optional<String> run(String query, int limitSeconds) {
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

  /** A line for each row, with tabs between its cells. */
  String rows(String query) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      StringJoiner rows = new StringJoiner("\n");
      for (int columns = result.getMetaData().getColumnCount(); result.next(); ) {
        StringJoiner cells = new StringJoiner("\t");
        for (int column = 1; column <= columns; column++) {
          cells.add(Objects.toString(result.getString(column), ""));
        }
        rows.add(cells.toString());
      }
      return rows.toString();
    } catch (SQLException e) {
      throw new IllegalStateException(query, e);
    }
  }

  void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  /**
   * Takes lines, and appends them to a new table in batches, so that they need little disk.
   *
   * @param reader a call of a table function, with {@code %s} for the file
   */
  Writer table(String name, String reader) {
    return new Table(name, reader);
  }

  @Override
  public void close() {
    try {
      connection.close();
      Files.delete(file);
    } catch (SQLException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  private final class Table extends Writer {
    private final StringBuilder batch = new StringBuilder();
    private final String name;
    private final String reader;
    private boolean exists;

    Table(String name, String reader) {
      this.name = name;
      this.reader = reader;
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      batch.append(text, offset, length);
      if (batch.length() > BATCH_CHARACTERS) {
        flush();
      }
    }

    /** Loads the whole lines. */
    @Override
    public void flush() throws IOException {
      int end = batch.lastIndexOf("\n") + 1;
      Path rows = Files.writeString(folder.resolve(name + ".rows"), batch.subSequence(0, end));
      execute(
          (exists ? "INSERT INTO " + name : "CREATE TABLE " + name + " AS")
              + " FROM "
              + reader.formatted("'" + rows.toString().replace("'", "''") + "'"));
      Files.delete(rows);
      exists = true;
      batch.delete(0, end);
    }

    @Override
    public void close() throws IOException {
      flush();
    }
  }
}

package io.spinecut.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** DuckDB on a typed table of flat records, which is what their analyst would use in our place. */
final class DuckDbRecords implements Peer {
  /** The schemas that are flat, and their columns. */
  static final Map<DumpSchema, String> COLUMNS =
      Map.of(
          DumpSchema.COMMENTS,
          """
          id: 'BIGINT', parent_id: 'BIGINT', thread_id: 'BIGINT', uuid: 'UUID', author: 'VARCHAR',
          created: 'TIMESTAMP', edited: 'JSON', body: 'VARCHAR', score: 'INTEGER', toxicity: 'DOUBLE'\
          """,
          DumpSchema.ENTITIES,
          """
          id: 'VARCHAR', type: 'VARCHAR', label: 'VARCHAR', editor: 'VARCHAR', retired: 'VARCHAR',
          links: 'INTEGER', modified: 'TIMESTAMP',
          claims: 'MAP(VARCHAR, STRUCT(rank VARCHAR, amount DECIMAL(9, 2))[])'\
          """);

  private final DumpSchema schema;
  private final DuckDb database;

  DuckDbRecords(Dump dump, Path folder, long memoryBytes) throws IOException {
    schema = dump.schema();
    database = new DuckDb(folder, memoryBytes);
    String reader =
        "read_json(%s, format = 'newline_delimited', columns = {" + COLUMNS.get(schema) + "})";
    try (Reader lines = new InputStreamReader(dump.open(), UTF_8);
        Writer table = database.table("arrived", reader)) {
      lines.transferTo(table);
    }
    // One copy in order leaves full row groups, as loading one large file would.
    database.execute("CREATE TABLE " + schema + " AS FROM arrived; DROP TABLE arrived; CHECKPOINT");
  }

  @Override
  public List<Formulation> formulations() {
    return Formulation.load("records.sql").stream()
        .filter(each -> each.form().charAt(0) == schema.letter())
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

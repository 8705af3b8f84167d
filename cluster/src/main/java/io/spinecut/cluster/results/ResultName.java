package io.spinecut.cluster.results;

import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.security.Tokens;
import java.util.HexFormat;

/**
 * Names all the rows of a pinned query. They are a function of the name, so a result that is stored
 * again, or twice at once, has the same row at each offset.
 *
 * @param pin tells apart what the ID stood for in the histories before and after a restore
 * @param engine the revision of the engine that makes them, which is 0 for the first two releases
 * @param whole whether nodes have the whole values of attributes and leaves
 * @param reads what the query reads
 */
public record ResultName(
    String user, String id, String pin, int engine, boolean whole, Reads reads) {
  public static ResultName of(QueryEntry entry, int engine, boolean whole) {
    String fingerprint = HexFormat.of().formatHex(entry.getFingerprint().toByteArray());
    return new ResultName(
        entry.getUser(),
        entry.getId(),
        fingerprint + entry.getVersion().getNumber(),
        engine,
        whole,
        Reads.of(entry));
  }

  /** The ID of the note of its columns, which all generations share. */
  String columns() {
    return upload(-1);
  }

  /** An upload that has ended can't be opened again, so each storing has the next generation. */
  String upload(int generation) {
    String name = String.join("\n", user, id, pin, whole + "-" + generation);
    return Tokens.hash(engine == 0 ? name : name + "\n" + engine).substring(0, 48);
  }
}

package io.spinecut.cluster.results;

import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.security.Tokens;
import java.util.HexFormat;

/**
 * Names all the rows of a pinned query. They are a function of the name, so a result that is stored
 * again, or twice at once, has the same row at each offset.
 *
 * @param pin tells apart what the ID stood for in the histories before and after a restore
 * @param whole whether nodes have the whole values of attributes and leaves
 */
public record ResultName(String user, String id, String pin, boolean whole) {
  public static ResultName of(QueryEntry entry, boolean whole) {
    String fingerprint = HexFormat.of().formatHex(entry.getFingerprint().toByteArray());
    return new ResultName(
        entry.getUser(), entry.getId(), fingerprint + entry.getVersion().getNumber(), whole);
  }

  /** An upload that has ended can't be opened again, so each storing has the next generation. */
  String upload(int generation) {
    String name = String.join("\n", user, id, pin, whole + "-" + generation);
    return Tokens.hash(name).substring(0, 48);
  }
}

package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.BlockText;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.SyntheticDocument;

/**
 * A document in the schema of a real dump.
 *
 * @param items how many comments, revisions, commits and so on it has
 */
public record Dump(DumpSchema schema, long items, long seed) implements GeneratedDocument {
  /** Throws {@link IllegalArgumentException}, with a message for users, if there is no such one. */
  public Dump {
    if (items < 2 || items > SyntheticDocument.MAX_ITEMS) {
      throw new IllegalArgumentException(
          "a document has from 2 to " + SyntheticDocument.MAX_ITEMS + " items");
    }
  }

  /** A document of about {@code bytes} bytes: within a few percent from 10 MB up. */
  public static Dump ofSize(DumpSchema schema, long bytes, long seed) {
    Dump dump = new Dump(schema, 1_000, seed);
    for (int round = 0; round < 2; round++) {
      long items = Math.round((double) bytes / dump.text().estimatedBytes() * dump.items);
      dump = new Dump(schema, Math.max(2, items), seed);
    }
    return dump;
  }

  /** How many blocks of records it has. */
  public long blocks() {
    return Math.ceilDiv(items, Model.BLOCK_ITEMS);
  }

  @Override
  public Notation notation() {
    return schema.notation();
  }

  @Override
  public String kind() {
    return schema + "." + notation();
  }

  @Override
  public String label() {
    return "%s-%d-%d".formatted(schema, items, seed);
  }

  @Override
  public BlockText text() {
    return schema.model().text(this);
  }
}

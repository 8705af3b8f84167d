package io.spinecut.formats;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.spine.Manifest;
import java.util.List;

/** A document ingested in this process. One held in memory need not be closed. */
public final class LocalDocument implements AutoCloseable {
  private final Manifest manifest;
  private final List<Chunk> chunks;
  private final Scratch scratch;

  LocalDocument(Manifest manifest, List<Chunk> chunks, Scratch scratch) {
    this.manifest = manifest;
    this.chunks = List.copyOf(chunks);
    this.scratch = scratch;
  }

  /** The document's layout, sizes and description. */
  public Manifest manifest() {
    return manifest;
  }

  /** Takes the place of this one, for a text that was converted from CSV. */
  public LocalDocument with(CsvColumns columns) {
    return new LocalDocument(manifest.with(columns), chunks, scratch);
  }

  public List<Chunk> chunks() {
    return chunks;
  }

  /** Frees the temporary files. The chunks can't be read afterwards. */
  @Override
  public void close() {
    scratch.close();
  }
}

package io.spinecut.formats;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.format.v3.DocumentWalk;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntFunction;

/** Streams a version back as UTF-8 text that is equal in the data model to what went in. */
public final class Exporter {
  private Exporter() {}

  /** Writes the version in the format that it came in, and flushes. */
  public static void export(
      Manifest manifest, IntFunction<? extends Chunk> chunks, OutputStream out) throws IOException {
    export(manifest, chunks, Format.parse(manifest.format()), out);
  }

  /**
   * Writes the version and flushes. JSON and JSON Lines convert to each other, but not to XML.
   *
   * @param chunks as for {@link DocumentWalk#walk}
   */
  public static void export(
      Manifest manifest, IntFunction<? extends Chunk> chunks, Format format, OutputStream out)
      throws IOException {
    if ((format == Format.XML) != (Format.parse(manifest.format()) == Format.XML)) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT", "A document in " + manifest.format() + " can't be exported as " + format);
    }
    var output = new Output(out);
    try {
      DocumentWalk.walk(
          manifest,
          chunks,
          format == Format.XML
              ? new XmlWriter(output)
              : new JsonWriter(output, format == Format.JSONL));
      output.drain();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    out.flush();
  }
}

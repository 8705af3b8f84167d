package io.spinecut.formats;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.DocumentWalk;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.PrimitiveIterator;
import java.util.function.Function;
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
    write(
        manifest,
        chunks,
        out,
        output ->
            format == Format.XML
                ? new XmlWriter(output)
                : new JsonWriter(output, format == Format.JSONL, unquoted(manifest)));
  }

  /**
   * Writes some elements whole, each followed by a newline, and flushes. It reads only the chunks
   * that hold them or their ancestors.
   *
   * @param roots their positions, in document order. None is inside another
   */
  public static void exportSubtrees(
      Manifest manifest,
      IntFunction<? extends Chunk> chunks,
      PrimitiveIterator.OfLong roots,
      OutputStream out)
      throws IOException {
    boolean xml = Format.parse(manifest.format()) == Format.XML;
    write(
        manifest, chunks, out, output -> new SubtreeFilter(roots, output, xml, unquoted(manifest)));
  }

  /** Writes the root element of an XML document without its children, and flushes. */
  public static void exportEmptyRoot(
      Manifest manifest, IntFunction<? extends Chunk> chunks, OutputStream out) throws IOException {
    write(manifest, chunks, out, output -> new RootFilter(new XmlWriter(output)));
  }

  private static UnquotedStrings unquoted(Manifest manifest) {
    return UnquotedStrings.in(manifest.profile());
  }

  private static void write(
      Manifest manifest,
      IntFunction<? extends Chunk> chunks,
      OutputStream out,
      Function<Output, DocumentVisitor> writer)
      throws IOException {
    var output = new Output(out);
    try {
      DocumentWalk.walk(manifest, chunks, writer.apply(output));
      output.drain();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    out.flush();
  }
}

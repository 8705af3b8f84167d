package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.storage.Envelope;
import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A small source, and what one process makes of it in one slice.
 *
 * @param outcome the exported text, or the refusal's message
 */
public record Sample(Format format, byte[] source, boolean malformed, String outcome) {
  private static final int BYTES = 48 << 10;

  public static Sample of(Format format, byte[] source) {
    try (LocalDocument document =
        LocalIngest.inMemory(source, IngestOptions.of(format).withThreads(1))) {
      var text = new ByteArrayOutputStream();
      Exporter.export(document.manifest(), document.chunks()::get, text);
      return new Sample(format, source, false, text.toString(UTF_8));
    } catch (SpinecutException e) {
      return new Sample(format, source, true, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Sample of(Shape shape, Notation notation, int bytes) {
    byte[] source = SyntheticDocument.ofSize(shape, notation, bytes, 0, 1).toBytes();
    return of(Format.parse(notation.toString()), source);
  }

  /** Every shape in both formats, markup that misleads a guess, and malformed sources. */
  static List<Sample> assortment() {
    List<Sample> samples = new ArrayList<>();
    for (Shape shape : Shape.values()) {
      samples.add(of(shape, Notation.XML, BYTES));
      samples.add(of(shape, Notation.JSON, BYTES));
    }
    String items = "<a w='1'>x</a>\n".repeat(BYTES / 45);
    samples.add(xml("<r>" + items + "<!--" + items + "-->" + items + "</r>"));
    samples.add(xml("<r>" + items + "<![CDATA[" + items + "]]>" + items + "</r>"));
    samples.add(xml("<r><s>" + items.repeat(2) + "</t>" + items + "<</r>"));
    samples.add(xml("<r>" + items.repeat(3)));
    return samples;
  }

  OptionalLong checksum() {
    return OptionalLong.of(Envelope.checksum(source()));
  }

  public static Sample xml(String text) {
    return of(Format.XML, text.getBytes(UTF_8));
  }
}

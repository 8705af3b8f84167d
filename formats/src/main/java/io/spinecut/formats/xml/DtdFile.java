package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Encodings;
import io.spinecut.formats.source.Locator;
import io.spinecut.formats.source.Transcoder;
import io.spinecut.formats.source.Utf8;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a supplied DTD into text, by the rules for a document. */
final class DtdFile {
  /** Unlike a document's, it need not give a version. The parser checks the rest. */
  private static final Pattern DECLARATION =
      Pattern.compile("<\\?xml\\s[^>]*?encoding\\s*=\\s*(['\"])(?<encoding>[A-Za-z][\\w.-]*)\\1");

  private DtdFile() {}

  static String text(byte[] file) {
    try {
      byte[] head = Arrays.copyOf(file, Math.min(file.length, XmlHeader.DECLARATION_BYTES));
      return text(
          file, Objects.requireNonNullElseGet(Encodings.marked(head), () -> declared(head)));
    } catch (SpinecutException e) {
      throw SpinecutException.invalid(e.code(), "In the DTD file: " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Charset declared(byte[] head) {
    Matcher declaration = DECLARATION.matcher(new String(head, ISO_8859_1));
    return declaration.lookingAt() ? Encodings.declared(declaration.group("encoding")) : UTF_8;
  }

  private static String text(byte[] file, Charset charset) throws IOException {
    byte[] utf8 =
        charset.equals(UTF_8)
            ? file
            : new Transcoder(new ByteArrayInputStream(file), charset, Boundary.START)
                .readAllBytes();
    byte[] padded = Arrays.copyOf(utf8, utf8.length + Bytes.PADDING);
    int malformed = Utf8.firstMalformed(padded, 0, utf8.length);
    if (malformed >= 0) {
      var locator = new Locator(padded, 0, utf8.length, Boundary.START, charset);
      throw locator.encodingError(malformed).toException();
    }
    int start = Utf8.markLength(padded, 0);
    return new String(utf8, start, utf8.length - start, UTF_8);
  }
}

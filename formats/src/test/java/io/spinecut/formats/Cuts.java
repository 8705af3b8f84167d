package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

/** Reads a source under many cuts, and insists on one {@link Outcome}. */
final class Cuts {
  private Cuts() {}

  static String everywhere(String source, Format format) {
    return everywhere(source.getBytes(UTF_8), Outcome.whole(format));
  }

  /** Each chunk size aims the first cut at another byte. */
  static String everywhere(byte[] source, IngestOptions options) {
    String whole = Outcome.of(source, options);
    for (int size = 1; size <= source.length; size++) {
      assertThat(Outcome.of(source, options.withChunkBytes(size)))
          .as("in chunks of %d bytes: %s", size, new String(source, UTF_8))
          .isEqualTo(whole);
    }
    return whole;
  }

  static String at(byte[] source, IngestOptions options, int... sizes) {
    String whole = Outcome.of(source, options);
    for (int size : sizes) {
      assertSame(Outcome.of(source, options.withChunkBytes(size)), whole, "chunks of " + size);
    }
    return whole;
  }

  /** Shows only the first difference, since outcomes can be megabytes long. */
  static void assertSame(String actual, String expected, String what) {
    int at = 0;
    while (at < Math.min(actual.length(), expected.length())
        && actual.charAt(at) == expected.charAt(at)) {
      at++;
    }
    int from = Math.max(0, at - 100);
    assertThat(actual.substring(from, Math.min(actual.length(), at + 200)))
        .as(what)
        .isEqualTo(expected.substring(from, Math.min(expected.length(), at + 200)));
  }
}

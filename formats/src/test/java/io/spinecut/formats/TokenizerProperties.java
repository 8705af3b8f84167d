package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.source.Limits;
import java.util.Arrays;
import java.util.regex.Pattern;

/** What must hold for any bytes at all. The fuzz targets and the mutation test check it. */
final class TokenizerProperties {
  /**
   * Where the peers rightly differ: they know other encodings and XML 1.1, the names of an older
   * edition, and skip entities that they can't read.
   */
  private static final Pattern BEYOND_PEERS = Pattern.compile("<!DOCTYPE|<\\?xml|[^\\x01-\\x7f]");

  /** Stands for a value that is long enough to be cut, which a fuzzer's input never is. */
  static final String STRETCH = "\177";

  private static final String STRETCHED = "x".repeat(Limits.UNCUT_VALUE_BYTES + 200);
  private static final int MOST_STRETCHES = 2;

  private TokenizerProperties() {}

  static void check(byte[] source, Format format) {
    String text = new String(source, ISO_8859_1);
    IngestOptions options = Outcome.whole(format);
    int size = 1 + Math.floorMod(Arrays.hashCode(source), Math.max(1, source.length));
    String outcome = Cuts.at(source, options, size, 1 + source.length / 8);
    checkRanges(source, options.withChunkBytes(64), size, outcome);
    checkRanges(source, options.withTileRows(1 + size % 8), source.length + 1, outcome);
    if (text.contains(STRETCH)) {
      checkStretched(text, options.withChunkBytes(Math.max(20, size)));
    }
    if (!Outcome.isRefusal(outcome)) {
      assertThat(Outcome.of(Outcome.exported(source, options), options))
          .as("exported: %s", text)
          .isEqualTo(outcome);
    }
    if (format == Format.XML ? !BEYOND_PEERS.matcher(text).find() : isPlainUtf8(text)) {
      String peer = Peers.read(source, format);
      // Jackson refuses half a surrogate pair in a key, though not in a value.
      boolean comparable = !peer.contains("surrogate") || !Outcome.isRefusal(peer);
      if (comparable && (!Outcome.isRefusal(peer) || !Outcome.isRefusal(outcome))) {
        assertThat(outcome).as("beside the peer: %s", text).isEqualTo(peer);
      }
    }
  }

  private static void checkStretched(String text, IngestOptions options) {
    byte[] source =
        String.join(STRETCHED, text.split(STRETCH, MOST_STRETCHES + 1)).getBytes(ISO_8859_1);
    String outcome = Outcome.of(source, Outcome.whole(options.format()));
    checkRanges(source, options, source.length, outcome);
    checkRanges(source, options.withChunkBytes(STRETCHED.length()), source.length / 2, outcome);
  }

  private static void checkRanges(byte[] source, IngestOptions options, int size, String outcome) {
    if (!outcome.startsWith("!BAD_COMPRESSION")) {
      String actual = new RangeIngest(source, options).outcome(size);
      if (!actual.equals(outcome)) {
        String text = new String(source, ISO_8859_1).replace(STRETCHED, STRETCH);
        Cuts.assertSame(actual, outcome, "in ranges of " + size + " bytes: " + text);
      }
    }
  }

  private static boolean isPlainUtf8(String text) {
    return text.indexOf(0) < 0 && !text.startsWith("\u00ff") && !text.startsWith("\u00fe");
  }
}

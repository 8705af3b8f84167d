package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.regex.Pattern;

/** What must hold for any bytes at all. The fuzz targets and the mutation test check it. */
final class TokenizerProperties {
  /**
   * Where the peers rightly differ: they know other encodings and XML 1.1, the names of an older
   * edition, and skip entities that they can't read.
   */
  private static final Pattern BEYOND_PEERS = Pattern.compile("<!DOCTYPE|<\\?xml|[^\\x01-\\x7f]");

  private TokenizerProperties() {}

  static void check(byte[] source, Format format) {
    String text = new String(source, ISO_8859_1);
    IngestOptions options = Outcome.whole(format);
    int size = 1 + Math.floorMod(Arrays.hashCode(source), Math.max(1, source.length));
    String outcome = Cuts.at(source, options, size, 1 + source.length / 8);
    if (!outcome.startsWith("!BAD_COMPRESSION")) {
      assertThat(new RangeIngest(source, options.withChunkBytes(64)).outcome(size))
          .as("in ranges of %d bytes: %s", size, text)
          .isEqualTo(outcome);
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

  private static boolean isPlainUtf8(String text) {
    return text.indexOf(0) < 0 && !text.startsWith("\u00ff") && !text.startsWith("\u00fe");
  }
}

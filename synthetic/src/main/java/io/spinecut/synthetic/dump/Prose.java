package io.spinecut.synthetic.dump;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.synthetic.SplitMix;
import io.spinecut.synthetic.TextBuffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sentences of the {@link Vocabulary}. Each word, and the mark before it, is a hash of the seed.
 */
public record Prose(long seed, int words) {
  /** An optional text that isn't there. */
  public static final Prose NONE = new Prose(0, 0);

  /** How a text is escaped. */
  enum Style {
    PLAIN(Map.of()),
    JSON(Map.of('"', "\\\"", '\n', "\\n")),
    XML_TEXT(Map.of('&', "&amp;", '<', "&lt;")),
    XML_ATTRIBUTE(Map.of('&', "&amp;", '<', "&lt;", '"', "&quot;", '\n', "&#xA;"));

    @SuppressWarnings("ImmutableEnumChecker") // Never written after this.
    private final long[] marks;

    /** Two longs for each word. */
    @SuppressWarnings("ImmutableEnumChecker")
    private final long[] words = new long[2 * Vocabulary.WORDS.size()];

    Style(Map<Character, String> escapes) {
      marks =
          IntStream.range(0, 256)
              .mapToLong(slot -> TextBuffer.pack(escape(mark(slot), escapes)))
              .toArray();
      ByteBuffer slots = ByteBuffer.allocate(8 * words.length).order(ByteOrder.LITTLE_ENDIAN);
      for (int rank = 0; rank < words.length / 2; rank++) {
        byte[] word = escape(Vocabulary.WORDS.get(rank), escapes).getBytes(UTF_8);
        slots.put(16 * rank, word).put(16 * rank + 15, (byte) word.length);
      }
      slots.asLongBuffer().get(words);
    }

    private static String escape(String text, Map<Character, String> escapes) {
      boolean asciiOnly = "\\n".equals(escapes.get('\n'));
      StringBuilder escaped = new StringBuilder();
      for (int i = 0; i < text.length(); i++) {
        char next = text.charAt(i);
        escaped.append(
            asciiOnly && next > 127
                ? "\\u%04x".formatted((int) next)
                : escapes.getOrDefault(next, String.valueOf(next)));
      }
      return escaped.toString();
    }
  }

  /** The marks in slots below this end a sentence. */
  private static final int SENTENCE_ENDS = 18;

  private static String mark(int slot) {
    if (slot < SENTENCE_ENDS) {
      return slot < 2 ? ".\n" : slot < 4 ? "? " : ". ";
    }
    return switch (slot - SENTENCE_ENDS) {
      case 0 -> " \"";
      case 1 -> "\" ";
      case 2 -> " & ";
      case 3 -> " < ";
      case 4 -> "'s ";
      case 5 -> "-";
      default -> slot < 40 ? ", " : " ";
    };
  }

  public boolean exists() {
    return words > 0;
  }

  /** The rank of a word, or -1 if it starts a sentence, and so has a capital. */
  public int lowerCaseWord(int position) {
    long bits = SplitMix.at(seed, position);
    return position == 0 || bits >>> 56 < SENTENCE_ENDS ? -1 : Vocabulary.rank(bits);
  }

  /** Its length in UTF-8, with nothing escaped. */
  public int bytes() {
    long bytes = 0;
    for (int position = 0; position < words; position++) {
      long bits = SplitMix.at(seed, position);
      bytes += position == 0 ? 0 : Style.PLAIN.marks[(int) (bits >>> 56)] >>> 56;
      bytes += Style.PLAIN.words[2 * Vocabulary.rank(bits) + 1] >>> 56;
    }
    return (int) bytes;
  }

  /** Leaves the room that {@link TextBuffer#reserve} makes. */
  TextBuffer write(Style style, TextBuffer out) {
    for (int position = 0; position < words; position++) {
      long bits = SplitMix.at(seed, position);
      int slot = (int) (bits >>> 56);
      int word = 2 * Vocabulary.rank(bits);
      long start = style.words[word];
      if ((byte) start >= 'a') {
        // A mask, because a branch on the slot can't be predicted and stalls the loads.
        start -= (position == 0 ? -1 : slot - SENTENCE_ENDS >> 31) & 'a' - 'A';
      }
      out.reserve().packed(position == 0 ? 0 : style.marks[slot]);
      out.packed(start, style.words[word + 1]);
    }
    return out.reserve();
  }
}

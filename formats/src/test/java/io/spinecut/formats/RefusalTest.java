package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first error, with its place and cause, under every cut. A ~ stands for a line feed. */
class RefusalTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          XML   | <a>~<b><c/></x>~<d e></a> | MISMATCHED_TAG Line 2, byte 11 | </x> doesn't match the start tag <b>
          XML   | <a><b><c/></b>            | TRUNCATED Line 1, byte 14      | still open: 1
          XML   | <a><b c='                 | TRUNCATED Line 1, byte 9       | ends too soon
          XML   | <a><b/></a>~</a>          | MISMATCHED_TAG Line 2, byte 12 | has no start tag
          XML   | <a><b/></a> x </a>        | MALFORMED_XML Line 1, byte 12  | outside the root
          XML   | <a><b/></a><a/>           | MALFORMED_XML Line 1, byte 11  | second root
          XML   | <a>AT&T</a>               | MALFORMED_XML Line 1, byte 5   | &amp;
          XML   | <a>&nbsp;</a>             | UNKNOWN_ENTITY Line 1, byte 3  | --dtd
          XML   | <a b='1' b='2'/>          | MALFORMED_XML Line 1, byte 9   | b is repeated
          XML   | <r><a b='' c=''/><a c='' b=''/><a b='' c=''/><a b='' c='' b=''/></r> | MALFORMED_XML Line 1, byte 58 | b is repeated
          XML   | <a xmlns='' xmlns=''/>    | MALFORMED_XML Line 1, byte 12  | xmlns is repeated
          XML   | <a b='x<y'/>              | MALFORMED_XML Line 1, byte 7   | holds '<'
          XML   | {"a":1}                   | MALFORMED_XML Line 1, byte 0   | --format
          XML   | <!DOCTYPE a [~<!X>]><a/>  | MALFORMED_DTD Line 2           | DOCTYPE
          JSON  | {"a":[1,[2],3},"b":x}     | MISMATCHED_BRACKET Line 1, byte 13 | an array is open
          JSON  | [[1],~"k":2,3]            | MISMATCHED_BRACKET Line 2, byte 6  | an array is open
          JSON  | {"a":[],1,"b":2}          | MISMATCHED_BRACKET Line 1, byte 8  | an object is open
          JSON  | [1,2,]                    | MALFORMED_JSON Line 1, byte 5  | found ']'
          JSON  | [ ,1]                     | MALFORMED_JSON Line 1, byte 2  | found ','
          JSON  | [01]                      | MALFORMED_JSON Line 1, byte 1  | leading zero
          JSON  | {"a":NaN}                 | MALFORMED_JSON Line 1, byte 5  | expected a value
          JSON  | {"a":[1]                  | TRUNCATED Line 1, byte 8       | still open: 1
          JSON  | {}~{}                     | MALFORMED_JSON Line 2, byte 3  | --format jsonl
          JSON  | {}{}                      | MALFORMED_JSON Line 1, byte 2  | --format jsonl
          JSONL | {"a":-Infinity}           | MALFORMED_JSON Line 1, byte 6  | Infinity or None: write null
          XML   | <a b='&#x0E;'/>           | MALFORMED_XML Line 1, byte 6   | &#x0E;, even as a reference
          JSONL | {}~{"a":[1,~{}            | TRUNCATED Line 3, byte 14      | still open: 2
          JSONL | {"a":1~{"a":2}~           | MALFORMED_JSON Line 2, byte 7  | cut short
          JSONL | 1,200~                    | MALFORMED_JSON Line 1, byte 1  | found ','
          JSONL | 2024-11-12~               | MALFORMED_JSON Line 1, byte 4  | white space after
          JSONL | {},~{}~]                  | MALFORMED_JSON Line 3, byte 7  | found ']'
          JSONL | ``                        | TRUNCATED Line 1, byte 0       | without a value
          """)
  void namesThePlaceAndTheCause(Format format, String source, String start, String cause) {
    assertThat(Cuts.everywhere(source.replace('~', '\n'), format))
        .startsWith("!" + start)
        .contains(cause);
  }

  /** The key comes first in its object, after a member, and after a slice's first closers. */
  @ParameterizedTest
  @ValueSource(ints = {16_400, 70_000, 300_000})
  void aLongKeyIsPastALimit(int length) {
    for (String before : List.of("{", "{\"a\":0,", "[[{\"a\":[[0]],")) {
      byte[] source = (before + '"' + "k".repeat(length) + "\":1}").getBytes(UTF_8);
      IngestOptions options = Outcome.whole(Format.JSON);
      assertThat(Cuts.at(source, options, 1, 2, 3, 7, 8, 9, 10, 100_000))
          .isEqualTo(new RangeIngest(source, options.withChunkBytes(1)).outcome(source.length))
          .isEqualTo("!TOO_LONG Line 1, byte %d: a key is longer than 16 KiB", before.length());
    }
  }

  @Test
  void findsAMismatchFarFromItsStartTagInAGuessedRange() {
    String source = "<a>\n".repeat(50_000) + "</a>\n".repeat(49_000) + "</b>" + "</a>".repeat(999);
    byte[] bytes = source.getBytes(UTF_8);
    IngestOptions options = Outcome.whole(Format.XML);
    assertThat(new RangeIngest(bytes, options.withChunkBytes(10_000)).outcome(100_000))
        .isEqualTo(Cuts.at(bytes, options, 5_000))
        .startsWith("!MISMATCHED_TAG Line 99001, byte 445000");
  }

  @Test
  void refutesAGuessInsideAComment() {
    String source = "<r><!--" + "<a><b/></a>".repeat(200_000) + "--><c/></r>";
    var ranges = new RangeIngest(source.getBytes(UTF_8), Outcome.whole(Format.XML));
    Cuts.assertSame(ranges.outcome(500_000), Peers.read(source.getBytes(UTF_8), Format.XML), "");
    assertThat(ranges.refuted()).isPositive();
  }
}

package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The least and greatest numbers that a description gives after an append. */
class AppendedRangesTest {
  private static final IngestOptions XML = IngestOptions.of(Format.XML);

  @Test
  void theyAreThoseOfAnIngest() {
    String base = "<r><a>100</a><a>1</a></r>";
    EditedText.Element first = new EditedText(base, Format.XML).elements.getFirst();
    Grown grown =
        Grown.of(base, XML).append("<a><b/></a>", XML, first.position(), first.depth(), 1 << 20);
    Grown ingested = Grown.of("<r><a>100<b/></a><a>1</a></r>", XML);

    assertThat(grown.manifest().description().names())
        .isEqualTo(ingested.manifest().description().names());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 200})
  void theNextValueMayBeInAnyChunk(int mergedBytes) {
    String base = "<r><a>100</a>" + "<a n='3'>5</a>".repeat(200) + "<a>9</a>".repeat(20) + "</r>";
    EditedText.Element first = new EditedText(base, Format.XML).elements.getFirst();
    String source = "<w n='70'><b n='4'/></w>";
    Grown grown =
        Grown.of(base, XML.withChunkBytes(200))
            .append(source, XML, first.position(), first.depth(), mergedBytes);

    assertThat(grown.manifest().description().names())
        .extracting(it -> it.name() + " " + it.minimum() + " " + it.maximum())
        .contains("a 5 9", "n 3 4");
  }
}

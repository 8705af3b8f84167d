package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The least and greatest numbers that a description gives after an append. */
class AppendedRangesTest {
  private static final IngestOptions XML = IngestOptions.of(Format.XML);

  @Test
  @ExpectedToFail("k/15: a range keeps a value that has since got siblings")
  void theyAreThoseOfAnIngest() {
    String base = "<r><a>100</a><a>1</a></r>";
    EditedText.Element first = new EditedText(base, Format.XML).elements.get(1);
    Grown grown =
        Grown.of(base, XML).append("<a><b/></a>", XML, first.position(), first.depth(), 1 << 20);
    Grown ingested = Grown.of("<r><a>100<b/></a><a>1</a></r>", XML);

    assertThat(grown.manifest().description().names())
        .isEqualTo(ingested.manifest().description().names());
  }
}

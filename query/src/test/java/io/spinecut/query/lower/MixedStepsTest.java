package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Steps that might give nodes and values, and give only nodes. */
class MixedStepsTest {
  private static String answer(String query, String xml) {
    return Answers.of(query, LocalIngest.inMemory(xml, IngestOptions.of(Format.XML)));
  }

  @Test
  @ExpectedToFail("compose/12: children with an unused default come in the order of their parents")
  void childrenOfNestedNodesComeInDocumentOrder() {
    assertThat(answer("string-join(//a/(w, 'x')[1])", "<a><a><w>1</w></a><w>2</w></a>"))
        .isEqualTo("12");
  }

  @Test
  @ExpectedToFail("compose/12: attributes of two names with an unused default can come twice")
  void sharedAttributesOfTwoNamesComeOnce() {
    assertThat(answer("count(//b/(../@v, ../@w, 0)[1])", "<a v='1'><b/><b/></a>")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail("compose/12: after two groupings, a node with an unused default can come twice")
  void aParentComesOnceAfterTwoGroupings() {
    String query =
        "for $b in //b group by $g := 1, $h := $b/@k group by $g return count($b/(.., 0)[1])";
    assertThat(answer(query, "<a><b k='1'/><b k='2'/></a>")).isEqualTo("1");
  }
}

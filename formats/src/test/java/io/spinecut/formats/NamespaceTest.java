package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.ctc.wstx.stax.WstxInputFactory;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.junit.jupiter.api.Test;

/** Namespace declarations are kept for export, and are no nodes. */
class NamespaceTest {
  private static final IngestOptions XML = Outcome.whole(Format.XML);
  private static final String SOURCE =
      "<p:r xmlns=\"u\" xmlns:p=\"v&amp;\" p:a=\"1\"><!--c--><b xmlns=\"\">5</b>x"
          + "<c xmlns:p=\"w\"><d><p:e xmlns:q=\"é\" q:k=\"2\"/></d><f xmlns=\"y\"/></c><p:g/>"
          + "<h xmlns:z=\"z\" z:k=\"3\">t</h></p:r>\n";

  @Test
  void exportWritesThemBackUnderEveryCut() {
    byte[] source = SOURCE.getBytes(UTF_8);
    for (int rows : new int[] {1, 2, 3, 5, 1000}) {
      for (int size = 1; size <= source.length; size++) {
        assertThat(Outcome.exported(source, XML.withChunkBytes(size).withTileRows(rows)))
            .asString(UTF_8)
            .isEqualTo(SOURCE);
      }
    }
  }

  @Test
  void theyAreInNoCountOrDescription() {
    var with = LocalIngest.inMemory(SOURCE, XML).manifest();
    var without = LocalIngest.inMemory(SOURCE.replaceAll(" xmlns[^ >/]*", ""), XML).manifest();
    assertThat(with.description()).isEqualTo(without.description());
    assertThat(with.nodes()).isEqualTo(without.nodes());
  }

  @Test
  void aNamespaceAwareReaderFindsTheSameNamesEvenFromADefault() throws XMLStreamException {
    byte[] source =
        "<!DOCTYPE r [<!ATTLIST r xmlns:p CDATA #FIXED 'v'>]><r xmlns='u'><p:a/><b xmlns=''/></r>"
            .getBytes(UTF_8);
    XMLStreamReader reader =
        new WstxInputFactory()
            .createXMLStreamReader(new ByteArrayInputStream(Outcome.exported(source, XML)));
    List<String> names = new ArrayList<>();
    while (reader.hasNext()) {
      if (reader.next() == XMLStreamConstants.START_ELEMENT) {
        names.add(reader.getName().toString());
      }
    }
    assertThat(names).containsExactly("{u}r", "{v}a", "b");
  }
}

package io.spinecut.bench.ingest;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Parsing and nothing else: each name and value is reached, and none is kept. Both methods count
 * elements as Spinecut's data model does, so that the readings can be checked against each other.
 */
final class PeerParsers {
  private final InputFactoryImpl aalto = new InputFactoryImpl();
  private final JsonFactory jackson =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  /** Keeps the reads from being optimized away. */
  long characters;

  long aalto(byte[] source) throws IOException {
    try {
      return aaltoElements(source);
    } catch (XMLStreamException e) {
      throw new IOException("Aalto refuses the document", e);
    }
  }

  private long aaltoElements(byte[] source) throws XMLStreamException {
    XMLStreamReader reader = aalto.createXMLStreamReader(new ByteArrayInputStream(source));
    long elements = 0;
    while (reader.hasNext()) {
      int event = reader.next();
      if (event == XMLStreamConstants.START_ELEMENT) {
        elements++;
        characters += reader.getLocalName().length();
        for (int i = 0; i < reader.getAttributeCount(); i++) {
          characters += reader.getAttributeValue(i).length();
        }
      } else if (event == XMLStreamConstants.CHARACTERS) {
        characters += reader.getTextLength();
      }
    }
    reader.close();
    return elements;
  }

  long jackson(byte[] source) throws IOException {
    long elements = 0;
    try (JsonParser parser = jackson.createParser(source)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.FIELD_NAME) {
          characters += parser.currentName().length();
        } else if (!token.isStructEnd()) {
          elements++;
          characters += token.isScalarValue() ? parser.getTextLength() : 0;
        }
      }
    }
    return elements;
  }
}

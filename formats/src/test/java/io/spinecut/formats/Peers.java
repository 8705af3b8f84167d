package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.exc.WstxLazyException;
import com.ctc.wstx.stax.WstxInputFactory;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.spinecut.tree.JsonType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Woodstox's and Jackson's reading of a source, written as an {@link Outcome}. */
final class Peers {
  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private static final Pattern BETWEEN_VALUES =
      Pattern.compile("[ \t\r\n\036\ufeff]+|,(?=[ \t\r\n\036{\\[]|\\z)");
  private static final Pattern BARE_VALUE = Pattern.compile("[^ \t\r\n\036{\\[\",]+");

  private Peers() {}

  static String read(byte[] source, Format format) {
    try {
      return format == Format.XML ? woodstox(source) : jackson(source, format == Format.JSONL);
    } catch (XMLStreamException | WstxLazyException | IOException refusal) {
      return "!" + refusal;
    }
  }

  private static String woodstox(byte[] source) throws XMLStreamException {
    var factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, Integer.MAX_VALUE);
    factory.setXMLResolver((_, _, _, _) -> new ByteArrayInputStream(new byte[0]));
    XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(source));
    var nodes = new StringBuilder();
    var text = new StringBuilder();
    while (reader.hasNext()) {
      int event = reader.next();
      if (event == XMLStreamConstants.CHARACTERS
          || event == XMLStreamConstants.CDATA
          || event == XMLStreamConstants.SPACE) {
        text.append(reader.getText());
        continue;
      }
      appendText(nodes, text.toString());
      text.setLength(0);
      switch (event) {
        case XMLStreamConstants.START_ELEMENT -> appendStartTag(nodes, reader);
        case XMLStreamConstants.END_ELEMENT -> nodes.append(')');
        case XMLStreamConstants.COMMENT -> nodes.append(" #'" + reader.getText() + "'");
        case XMLStreamConstants.PROCESSING_INSTRUCTION ->
            nodes.append(" ?" + reader.getPITarget() + "'" + reader.getPIData() + "'");
        default -> {}
      }
    }
    return nodes.toString().stripLeading();
  }

  private static void appendStartTag(StringBuilder nodes, XMLStreamReader reader) {
    nodes.append('(').append(reader.getLocalName());
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      String name = reader.getAttributeLocalName(i);
      if (!name.equals("xmlns") && !name.startsWith("xmlns:")) {
        nodes.append(" @" + name + "='" + reader.getAttributeValue(i) + "'");
      }
    }
  }

  private static String jackson(byte[] source, boolean lines) throws IOException {
    String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(source)).toString();
    text = text.startsWith("\ufeff") ? text.substring(1) : text;
    if (!lines || source.length == 0) {
      return jackson(text, "json");
    }
    var nodes = new StringBuilder("(json:array");
    for (int at = 0; at < text.length(); ) {
      Matcher between = BETWEEN_VALUES.matcher(text).region(at, text.length());
      int end = between.lookingAt() ? between.end() : valueEnd(text, at);
      nodes.append(between.lookingAt() ? "" : jackson(text.substring(at, end), "_"));
      at = end;
    }
    return nodes.append(')').toString();
  }

  private static int valueEnd(String text, int from) throws IOException {
    Matcher bare = BARE_VALUE.matcher(text).region(from, text.length());
    if (bare.lookingAt()) {
      return bare.end();
    }
    var rest = new StringReader(text);
    var _ = rest.skip(from);
    try (JsonParser parser = JACKSON.createParser(rest)) {
      parser.nextToken();
      parser.skipChildren().finishToken();
      return from + (int) parser.currentLocation().getCharOffset();
    }
  }

  private static String jackson(String text, String rootName) throws IOException {
    var nodes = new StringBuilder();
    try (JsonParser parser = JACKSON.createParser(text)) {
      String name = rootName;
      do {
        JsonToken token = parser.nextToken();
        if (token == null) {
          throw new IOException("no value");
        } else if (token.isStructEnd()) {
          nodes.append(')');
        } else if (token != JsonToken.FIELD_NAME) {
          nodes.append(Outcome.element(name, typeOf(token)));
          if (token.isScalarValue()) {
            appendText(nodes, token == JsonToken.VALUE_NULL ? "" : parser.getText());
            nodes.append(')');
          }
        }
        name = token == JsonToken.FIELD_NAME ? parser.getText() : "_";
      } while (!parser.getParsingContext().inRoot());
      if (parser.nextToken() != null) {
        throw new IOException("a second value");
      }
    }
    var whole = new StringBuilder();
    nodes.codePoints().forEach(c -> whole.appendCodePoint(c >> 11 == 0xd800 >> 11 ? 0xfffd : c));
    return whole.toString();
  }

  private static JsonType typeOf(JsonToken token) {
    return switch (token) {
      case START_OBJECT -> JsonType.OBJECT;
      case START_ARRAY -> JsonType.ARRAY;
      case VALUE_STRING -> JsonType.STRING;
      case VALUE_NULL -> JsonType.NULL;
      default -> token.isBoolean() ? JsonType.BOOLEAN : JsonType.NUMBER;
    };
  }

  private static void appendText(StringBuilder nodes, String text) {
    if (!text.isEmpty()) {
      nodes.append(" '").append(text).append('\'');
    }
  }
}

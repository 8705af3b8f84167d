package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.DefaultHandler2;

/**
 * Reads declarations with the JDK's parser, which sees only the prolog. Whatever a DTD names is
 * answered from memory, so no file or address is ever opened.
 */
final class DtdReader extends DefaultHandler2 {
  private static final String SUPPLIED = "spinecut:supplied-dtd";
  private static final Pattern SUPPLEMENTARY = Pattern.compile("[\\x{10000}-\\x{10ffff}]");
  private static final Map<String, Integer> PARSER_LIMITS =
      Map.of(
          "jdk.xml.entityExpansionLimit", 100_000,
          "jdk.xml.totalEntitySizeLimit", Limits.MARKUP_BYTES,
          "jdk.xml.maxGeneralEntitySizeLimit", Limits.MARKUP_BYTES,
          "jdk.xml.maxParameterEntitySizeLimit", Limits.MARKUP_BYTES,
          "jdk.xml.elementAttributeLimit", 0,
          "jdk.xml.maxXMLNameLimit", Limits.NAME_BYTES);

  private final String supplied;
  private final LostSpace lostSpace;
  private final Map<String, @Nullable String> entities = new LinkedHashMap<>();
  private final List<Dtd.Attribute> attributes = new ArrayList<>();
  private final Map<String, Integer> defaultBytes = new HashMap<>();
  private @Nullable Locator locator;
  private boolean complete;

  private DtdReader(String supplied) {
    this.supplied = supplied;
    this.lostSpace = new LostSpace(supplied);
  }

  /** Reads a prolog that ends with its DOCTYPE and has no XML declaration. */
  static Dtd read(String prolog) throws SAXParseException {
    return new DtdReader("").parse(prolog);
  }

  /** Reads an internal subset and then an external one, so that the first takes precedence. */
  static Dtd read(String internalSubset, String external) throws SAXParseException {
    return new DtdReader(external)
        .parse("<!DOCTYPE x SYSTEM '" + SUPPLIED + "' [" + internalSubset + "]>");
  }

  private Dtd parse(String prolog) throws SAXParseException {
    try {
      XMLReader reader = SAXParserFactory.newDefaultInstance().newSAXParser().getXMLReader();
      reader.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
      reader.setProperty("http://apache.org/xml/properties/locale", Locale.ROOT);
      reader.setProperty("http://xml.org/sax/properties/declaration-handler", this);
      for (Map.Entry<String, Integer> limit : PARSER_LIMITS.entrySet()) {
        reader.setProperty(limit.getKey(), limit.getValue().toString());
      }
      reader.setContentHandler(this);
      reader.setDTDHandler(this);
      reader.setErrorHandler(this);
      reader.setEntityResolver(this);
      reader.parse(source(prolog + "<x/>", XmlHeader.SYSTEM_ID));
    } catch (SAXParseException e) {
      throw e;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    } catch (SAXException | IOException | RuntimeException | StackOverflowError e) {
      // The JDK's parser fails in all of these ways on one bad DTD or another.
      throw new SAXParseException("the declarations can't be read", locator);
    }
    if (!complete) {
      throw new SAXParseException("the DOCTYPE doesn't end", locator);
    }
    return new Dtd(entities, attributes);
  }

  @Override
  public void setDocumentLocator(Locator documentLocator) {
    locator = documentLocator;
  }

  @Override
  public void startElement(String uri, String localName, String name, Attributes ignored) {
    complete = true;
  }

  @Override
  public InputSource resolveEntity(String name, String publicId, String base, String systemId) {
    return source(SUPPLIED.equals(systemId) ? supplied : "", SUPPLIED);
  }

  /** The JDK's parser drops characters beyond U+FFFF from an entity, unless they are references. */
  private static InputSource source(String text, String systemId) {
    String spelled =
        SUPPLEMENTARY.matcher(text).replaceAll(match -> "&#" + match.group().codePointAt(0) + ";");
    var source = new InputSource(new StringReader(spelled));
    source.setSystemId(systemId);
    return source;
  }

  @Override
  public void internalEntityDecl(String name, String value) throws SAXException {
    if (name.startsWith("%") && SUPPLEMENTARY.matcher(value).find()) {
      throw new SAXParseException(
          "a parameter entity may not hold a character beyond U+FFFF; write it as &#38;#x...;",
          locator);
    }
    if (lostSpace.isDamaged(name, value) && !name.startsWith("%")) {
      throw new SAXParseException(
          "the entity "
              + Malformed.quote(name)
              + " has white space at the start of a parameter entity, or after an empty one; write it as &#32; in the outer value",
          locator);
    }
    declare(name, value);
  }

  @Override
  public void externalEntityDecl(String name, String publicId, String systemId) {
    declare(name, null);
  }

  @Override
  public void unparsedEntityDecl(String name, String publicId, String systemId, String notation) {
    declare(name, null);
  }

  private void declare(String name, @Nullable String replacement) {
    if (!name.startsWith("%") && !entities.containsKey(name)) {
      entities.put(name, replacement);
    }
  }

  @Override
  public void attributeDecl(
      String element, String name, String type, String mode, @Nullable String value)
      throws SAXException {
    boolean tokenized = !type.equals("CDATA");
    // The JDK's parser leaves a last space on a tokenized value that has no other to remove.
    byte[] fallback =
        value == null ? null : (tokenized ? value.replaceFirst(" \\z", "") : value).getBytes(UTF_8);
    if (fallback != null
        && defaultBytes.merge(element, name.length() + fallback.length, Integer::sum)
            > Limits.DEFAULT_ATTRIBUTE_BYTES) {
      throw new SAXParseException(
          "the default attributes of <" + Malformed.quote(element) + "> pass 4 KiB", locator);
    }
    if (tokenized || fallback != null) {
      attributes.add(new Dtd.Attribute(element, name, tokenized, fallback));
    }
  }
}

package io.spinecut.formats.xml;

import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.StringReader;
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
 * Hears a DTD's declarations from the JDK's parser, which sees only the prolog. Whatever a DTD
 * names is answered from memory, so no file or address is ever opened.
 */
abstract class DtdHandler extends DefaultHandler2 {
  /** The system identifier that stands for the supplied DTD. */
  static final String SUPPLIED = "spinecut:supplied-dtd";

  static final Pattern SUPPLEMENTARY = Pattern.compile("[\\x{10000}-\\x{10ffff}]");
  private static final Map<String, Integer> PARSER_LIMITS =
      Map.of(
          "jdk.xml.entityExpansionLimit", 100_000,
          "jdk.xml.maxGeneralEntitySizeLimit", Limits.MARKUP_BYTES,
          "jdk.xml.maxParameterEntitySizeLimit", Limits.MARKUP_BYTES,
          "jdk.xml.elementAttributeLimit", 0,
          "jdk.xml.maxXMLNameLimit", Limits.NAME_BYTES);

  /** How the JDK's messages begin, for too many references and for too much text in entities. */
  private static final String TOO_MANY_REFERENCES = "JAXP00010001";

  private static final String TOO_MUCH_TEXT = "JAXP00010004";

  /** The refusal of declarations that may be well-formed, but are past a limit. */
  static final class PastLimit extends SAXParseException {
    private static final long serialVersionUID = 1;

    final String code;

    /** Whether a larger allowance for the text of entities would get further. */
    final boolean wantsAllowance;

    PastLimit(String code, SAXParseException at, boolean wantsAllowance) {
      super(at.getMessage(), null, at.getSystemId(), at.getLineNumber(), at.getColumnNumber());
      this.code = code;
      this.wantsAllowance = wantsAllowance;
    }
  }

  private final String supplied;
  private @Nullable Locator locator;
  private boolean complete;

  DtdHandler(String supplied) {
    this.supplied = supplied;
  }

  /**
   * Parses a prolog that ends with its DOCTYPE and has no XML declaration.
   *
   * @param allowance the most characters in entities, and in what they add to defaults
   */
  final void parse(String prolog, int allowance) throws SAXParseException {
    try {
      XMLReader reader = SAXParserFactory.newDefaultInstance().newSAXParser().getXMLReader();
      reader.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
      reader.setProperty("http://apache.org/xml/properties/locale", Locale.ROOT);
      reader.setProperty("http://xml.org/sax/properties/declaration-handler", this);
      for (Map.Entry<String, Integer> limit : PARSER_LIMITS.entrySet()) {
        reader.setProperty(limit.getKey(), limit.getValue().toString());
      }
      reader.setProperty("jdk.xml.totalEntitySizeLimit", Integer.toString(allowance));
      reader.setContentHandler(this);
      reader.setDTDHandler(this);
      reader.setErrorHandler(this);
      reader.setEntityResolver(this);
      reader.parse(source(prolog + "<x/>", XmlHeader.SYSTEM_ID));
    } catch (SAXParseException e) {
      String message = String.valueOf(e.getMessage());
      boolean tooMuch = message.startsWith(TOO_MUCH_TEXT);
      throw tooMuch || message.startsWith(TOO_MANY_REFERENCES)
          ? new PastLimit("ENTITY_EXPANSION", e, tooMuch)
          : e;
    } catch (SpinecutException noMemory) {
      throw noMemory;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    } catch (SAXException | IOException | RuntimeException | StackOverflowError e) {
      // The JDK's parser fails in all of these ways on one bad DTD or another.
      throw refusal("the declarations can't be read");
    }
    if (!complete) {
      throw refusal("the DOCTYPE doesn't end");
    }
  }

  /** An error at the place that the parser has reached. */
  final SAXParseException refusal(String cause) {
    return new SAXParseException(cause, locator);
  }

  final PastLimit pastLimit(String code, String cause) {
    return new PastLimit(code, refusal(cause), false);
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
  public InputSource resolveEntity(String name, String publicId, String base, String systemId)
      throws SAXParseException {
    if (SUPPLIED.equals(base)) {
      // Whoever supplies a DTD means all of it to apply.
      throw refusal(
          "it includes the module %s, which is never opened; put the module's text in place of the reference, or remove the reference"
              .formatted(Malformed.quote(systemId)));
    }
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
}

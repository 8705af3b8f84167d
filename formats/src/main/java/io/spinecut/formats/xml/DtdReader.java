package io.spinecut.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;

/** Collects what a {@link Dtd} needs of the declarations. */
final class DtdReader extends DtdHandler {
  /** Escapes make a text up to eight times as long. */
  private static final int MOST_ESCAPED_CHARS = 1 << 20;

  /** The refusal of declarations that are well-formed, but past a limit. */
  private static final class TooLong extends SAXParseException {
    private static final long serialVersionUID = 1;

    TooLong(SAXParseException at) {
      super(at.getMessage(), null, at.getSystemId(), at.getLineNumber(), at.getColumnNumber());
    }
  }

  private final LostSpace lostSpace;

  /** Turns a name or value that the parser reports into what the DTD says. */
  private final UnaryOperator<String> original;

  private final Map<String, @Nullable String> entities = new LinkedHashMap<>();
  private final List<Dtd.Attribute> attributes = new ArrayList<>();
  private final Map<String, Integer> defaultBytes = new HashMap<>();

  private DtdReader(String supplied, UnaryOperator<String> original) {
    super(supplied);
    this.original = original;
    this.lostSpace = new LostSpace(supplied);
  }

  static String codeOf(SAXParseException refusal) {
    return refusal instanceof TooLong ? "TOO_LONG" : "MALFORMED_DTD";
  }

  /** Reads a prolog that ends with its DOCTYPE and has no XML declaration. */
  static Dtd read(String prolog) throws SAXParseException {
    return collect(prolog, "");
  }

  /** Reads an internal subset and then an external one, so that the first takes precedence. */
  static Dtd read(String internalSubset, String external) throws SAXParseException {
    return collect("<!DOCTYPE x SYSTEM '" + SUPPLIED + "' [" + internalSubset + "]>", external);
  }

  /** Escapes move an error's column, so they are a second try. */
  private static Dtd collect(String prolog, String supplied) throws SAXParseException {
    try {
      return collect(prolog, supplied, UnaryOperator.identity());
    } catch (SAXParseException first) {
      if (prolog.length() + supplied.length() > MOST_ESCAPED_CHARS) {
        throw first;
      }
      try {
        return collect(NameEscapes.apply(prolog), NameEscapes.apply(supplied), NameEscapes::undo);
      } catch (SAXParseException second) {
        throw second.getLineNumber() <= first.getLineNumber()
            ? first
            : new SAXParseException(
                NameEscapes.undo(String.valueOf(second.getMessage())),
                null,
                second.getSystemId(),
                second.getLineNumber(),
                1);
      }
    }
  }

  private static Dtd collect(String prolog, String supplied, UnaryOperator<String> original)
      throws SAXParseException {
    var reader = new DtdReader(supplied, original);
    reader.parse(prolog);
    if (!reader.defaultBytes.isEmpty()) {
      LostReferences.refuseAny(prolog, supplied);
    }
    return new Dtd(reader.entities, reader.attributes);
  }

  @Override
  public void internalEntityDecl(String name, String value) throws SAXException {
    if (name.startsWith("%") && SUPPLEMENTARY.matcher(value).find()) {
      throw refusal(
          "a parameter entity may not hold a character beyond U+FFFF; write it as &#38;#x...;");
    }
    if (lostSpace.isDamaged(name, value) && !name.startsWith("%")) {
      throw refusal(
          "the entity "
              + Malformed.quote(name)
              + " has white space at the start of a parameter entity, or after an empty one; write it as &#32; in the outer value");
    }
    declare(name, original.apply(value));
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
    if (!name.startsWith("%") && !entities.containsKey(original.apply(name))) {
      entities.put(original.apply(name), replacement);
    }
  }

  @Override
  public void attributeDecl(
      String element, String name, String type, String mode, @Nullable String value)
      throws SAXException {
    declareAttribute(
        original.apply(element),
        original.apply(name),
        type,
        value == null ? null : original.apply(value));
  }

  private void declareAttribute(String element, String name, String type, @Nullable String value)
      throws SAXException {
    boolean tokenized = !type.equals("CDATA");
    // The JDK's parser leaves a last space on a tokenized value that has no other to remove.
    byte[] fallback =
        value == null ? null : (tokenized ? value.replaceFirst(" \\z", "") : value).getBytes(UTF_8);
    if (fallback != null
        && defaultBytes.merge(element, name.length() + fallback.length, Integer::sum)
            > Limits.DEFAULT_ATTRIBUTE_BYTES) {
      throw new TooLong(
          refusal("the default attributes of <" + Malformed.quote(element) + "> pass 4 KiB"));
    }
    if (tokenized || fallback != null) {
      attributes.add(new Dtd.Attribute(element, name, tokenized, fallback));
    }
  }
}

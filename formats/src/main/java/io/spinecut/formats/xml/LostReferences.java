package io.spinecut.formats.xml;

import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXParseException;

/**
 * Finds a default attribute that names an undeclared entity. Once a DTD has an external part, the
 * JDK's parser drops such a reference without a word. So the DTD is parsed again with a mark in
 * place of each reference's ampersand, which leaves the references in the values.
 */
final class LostReferences extends DtdHandler {
  /** A noncharacter. */
  private static final String MARK = "\ufdd0";

  private static final Pattern AMPERSAND = Pattern.compile("&(?!#|(?:lt|gt|amp|apos|quot);)");
  private static final Pattern REFERENCE = Pattern.compile(MARK + "([^;" + MARK + "]++);");

  /** An entity's value is emptied once its own references have been followed. */
  private final Map<String, String> values = new HashMap<>();

  private LostReferences(String supplied) {
    super(supplied);
  }

  /** The arguments are those of a DTD that has been parsed without an error. */
  static void refuseAny(String prolog, String supplied) throws SAXParseException {
    if (AMPERSAND.matcher(prolog).find() || AMPERSAND.matcher(supplied).find()) {
      new LostReferences(marked(supplied)).parse(marked(prolog), Limits.MARKUP_BYTES);
    }
  }

  private static String marked(String text) {
    return AMPERSAND.matcher(text).replaceAll(MARK);
  }

  @Override
  public void internalEntityDecl(String name, String value) {
    values.putIfAbsent(name, marked(value));
  }

  @Override
  public void attributeDecl(
      String element, String name, String type, String mode, @Nullable String value)
      throws SAXParseException {
    Queue<String> texts = new ArrayDeque<>();
    for (String text = value; text != null; text = texts.poll()) {
      for (Matcher found = REFERENCE.matcher(text); found.find(); ) {
        String replacement = values.replace(found.group(1), "");
        if (replacement == null) {
          throw refusal(
              "the default of the attribute %s needs the entity &%s; to be declared before it"
                  .formatted(Malformed.quote(name), Malformed.quote(found.group(1))));
        }
        texts.add(replacement);
      }
    }
  }
}

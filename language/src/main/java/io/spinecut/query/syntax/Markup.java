package io.spinecut.query.syntax;

import io.spinecut.query.logical.Source;
import io.spinecut.query.syntax.Token.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Cuts an element constructor into tokens. Its names and its literal text become strings. */
final class Markup {
  /** Symbols that no query can write. The first two have a name next, and a matching end. */
  static final String ELEMENT = "<element";

  static final String ATTRIBUTE = "<attribute";
  static final String END = "<end";

  private static final Pattern START_TAG = Pattern.compile("<(" + Lexer.QUALIFIED_NAME + ")");
  private static final Pattern ATTRIBUTE_START =
      Pattern.compile("\\s++(" + Lexer.QUALIFIED_NAME + ")\\s*+=\\s*+([\"'])");
  private static final Pattern TAG_CLOSE = Pattern.compile("\\s*+(/?)>");
  private static final Pattern END_TAG = Pattern.compile("</(" + Lexer.QUALIFIED_NAME + ")\\s*+>");
  private static final Pattern REFERENCE =
      Pattern.compile("&(?:(lt|gt|amp|quot|apos)|#([0-9]{1,7})|#x(\\p{XDigit}{1,6}));");
  private static final Map<String, String> ENTITIES =
      Map.of("lt", "<", "gt", ">", "amp", "&", "quot", "\"", "apos", "'");

  /** After anything else, such as a lone slash, {@code <} compares. */
  private static final Set<String> BEFORE =
      Set.of("return", "then", "else", "otherwise", "in", "(", "[", "{", ",", ";", ":=", "!");

  private final Source source;
  private final String text;
  private final List<Token> tokens;
  private final IntUnaryOperator enclosed;
  private int next;
  private int depth;

  /** {@code enclosed} adds the tokens from an opening brace to its partner, and gives their end. */
  Markup(Source source, List<Token> tokens, IntUnaryOperator enclosed) {
    this.source = source;
    this.text = source.text();
    this.tokens = tokens;
    this.enclosed = enclosed;
  }

  /** Whether a constructor starts here, and not the operator {@code <}. */
  boolean startsAt(int position) {
    return text.startsWith("<", position)
        && START_TAG.matcher(text).region(position, text.length()).lookingAt()
        && (tokens.isEmpty()
            || (tokens.getLast().is("/")
                ? !awaitsOperand(tokens.size() - 1)
                : BEFORE.contains(tokens.getLast().text()) && awaitsOperand(tokens.size())));
  }

  /** Names and stars are operands and operators in turn. */
  private boolean awaitsOperand(int taken) {
    boolean awaits = true;
    for (Token token : tokens.subList(0, taken)) {
      awaits =
          switch (token.kind()) {
            case NAME ->
                !awaits
                    && !token
                        .text()
                        .matches(
                            "ascending|descending|empty|greatest|least|order|group|stable|cast");
            case SYMBOL ->
                token.is("*")
                    ? !awaits
                    : !List.of(")", "]", "}", ".", "..", END).contains(token.text());
            default -> false;
          };
    }
    return awaits;
  }

  /** Adds the tokens of the one that starts at a position, and gives its end. */
  int element(int start) {
    next = start;
    if (++depth > Parser.MAX_NESTING) {
      throw source.error(
          start, "QUERY_TOO_DEEP", "elements nest more than " + Parser.MAX_NESTING + " deep");
    }
    String name = expect(START_TAG, "a start tag").group(1);
    open(ELEMENT, name, start);
    attributes();
    if (expect(TAG_CLOSE, "'>' or an attribute").group(1).isEmpty()) {
      for (partsUntil("<"); !text.startsWith("</", next); partsUntil("<")) {
        next = element(next);
      }
      int end = next;
      if (!expect(END_TAG, "</" + name + ">").group(1).equals(name)) {
        throw source.error(end, "QUERY_SYNTAX", "expected </" + name + ">");
      }
    }
    tokens.add(new Token(Kind.SYMBOL, END, next));
    depth--;
    return next;
  }

  private void attributes() {
    Set<String> names = new HashSet<>();
    while (take(ATTRIBUTE_START) instanceof Matcher start) {
      if (!names.add(start.group(1))) {
        throw source.error(start.start(1), "QUERY_SYNTAX", "this attribute is written twice");
      }
      open(ATTRIBUTE, start.group(1), start.start(1));
      partsUntil(start.group(2));
      tokens.add(new Token(Kind.SYMBOL, END, next++));
    }
  }

  private void open(String symbol, String name, int position) {
    tokens.add(new Token(Kind.SYMBOL, symbol, position));
    tokens.add(new Token(Kind.STRING, name, position));
  }

  /** In content, blank text between tags and braces is dropped, as in the standard. */
  private void partsUntil(String end) {
    while (true) {
      int start = next;
      StringBuilder literal = new StringBuilder();
      while (character(end) instanceof String character) {
        literal.append(character);
      }
      if (!text.substring(start, next).matches(end.equals("<") ? "[ \t\r\n]*" : "")) {
        tokens.add(new Token(Kind.STRING, literal.toString(), start));
      }
      if (text.startsWith(end, next)) {
        return;
      }
      next = enclosed.applyAsInt(next);
    }
  }

  /** Null at the end, or at an opening brace. */
  private @Nullable String character(String end) {
    if (next >= text.length()) {
      throw source.error(next, "QUERY_SYNTAX", "this element never ends");
    }
    String first = text.substring(next, next + 1);
    boolean inAttribute = !end.equals("<");
    if (("{}".contains(first) || (inAttribute && first.equals(end)))
        && text.startsWith(first, next + 1)) {
      next += 2;
      return first;
    }
    if (first.equals(end) || first.equals("{")) {
      return null;
    }
    if ("}<".contains(first)) {
      throw source.error(next, "QUERY_SYNTAX", "in an element, write }} for } and &lt; for <");
    }
    if (first.equals("&")) {
      return reference();
    }
    next++;
    return inAttribute && "\t\r\n".contains(first) ? " " : first;
  }

  private String reference() {
    Matcher found = expect(REFERENCE, "a reference such as &amp;");
    if (found.group(1) != null) {
      return ENTITIES.getOrDefault(found.group(1), "");
    }
    int code =
        found.group(2) != null
            ? Integer.parseInt(found.group(2))
            : Integer.parseInt(found.group(3), 16);
    if (!Constructors.isXml(code)) {
      throw source.error(found.start(), "QUERY_SYNTAX", "XML has no such character");
    }
    return Character.toString(code);
  }

  private @Nullable Matcher take(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(next, text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    next = matcher.end();
    return matcher;
  }

  private Matcher expect(Pattern pattern, String what) {
    if (take(pattern) instanceof Matcher found) {
      return found;
    }
    throw source.error(next, "QUERY_SYNTAX", "expected " + what);
  }
}

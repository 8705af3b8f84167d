package io.spinecut.query.syntax;

import io.spinecut.query.logical.Source;
import io.spinecut.query.syntax.Token.Kind;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a query into tokens and drops its comments. */
final class Lexer {
  private static final String START =
      "A-Z_a-z\\xC0-\\xD6\\xD8-\\xF6\\xF8-\\u02FF\\u0370-\\u037D\\u037F-\\u1FFF\\u200C\\u200D"
          + "\\u2070-\\u218F\\u2C00-\\u2FEF\\u3001-\\uD7FF\\uF900-\\uFDCF\\uFDF0-\\uFFFD"
          + "\\x{10000}-\\x{EFFFF}";
  private static final String PART =
      "[" + START + "][" + START + "0-9.\\xB7\\u0300-\\u036F\\u203F\\u2040-]*+";
  static final String QUALIFIED_NAME = PART + "(?::" + PART + ")?";
  private static final Pattern NAME =
      Pattern.compile("\\*:" + PART + "|" + PART + "(?::\\*|:" + PART + ")?");
  private static final Pattern NUMBER =
      Pattern.compile("(?:[0-9]++(?:\\.[0-9]*+)?|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?");
  private static final Pattern SYMBOL =
      Pattern.compile("//|::|:=|\\.\\.|!=|<=|>=|<<|>>|=>|\\|\\||[-/.!<>=|()\\[\\]{},;@$*+?#:]");

  private final Source source;
  private final String text;
  private final List<Token> tokens = new ArrayList<>();
  private final Markup markup;
  private int next;

  private Lexer(Source source) {
    this.source = source;
    this.text = source.text();
    this.markup = new Markup(source, tokens, this::enclosed);

    // An editor's byte order mark would be the first letter of a name.
    this.next = text.startsWith("\uFEFF") ? 1 : 0;
  }

  /** The last token is the END. */
  static List<Token> tokens(Source source) {
    Lexer lexer = new Lexer(source);
    while (lexer.skipBlanks()) {
      lexer.advance();
    }
    lexer.tokens.add(new Token(Kind.END, "", source.text().stripTrailing().length()));
    return lexer.tokens;
  }

  private void advance() {
    if (markup.startsAt(next)) {
      next = markup.element(next);
    } else {
      tokens.add(token());
    }
  }

  /** Takes the tokens from an opening brace to its partner, and gives their end. */
  private int enclosed(int start) {
    next = start;
    int open = 0;
    do {
      if (!skipBlanks()) {
        throw error(start, "this brace is never closed");
      }
      advance();
      open += tokens.getLast().is("{") ? 1 : tokens.getLast().is("}") ? -1 : 0;
    } while (open > 0);
    return next;
  }

  private boolean skipBlanks() {
    while (next < text.length()) {
      if (" \t\r\n".indexOf(text.charAt(next)) >= 0) {
        next++;
      } else if (text.startsWith("(:", next)) {
        skipComment();
      } else {
        return true;
      }
    }
    return false;
  }

  private void skipComment() {
    int start = next;
    int depth = 0;
    do {
      if (next >= text.length()) {
        throw error(start, "this comment never ends: close it with ':)'");
      } else if (text.startsWith("(:", next)) {
        depth++;
        next += 2;
      } else if (text.startsWith(":)", next)) {
        depth--;
        next += 2;
      } else {
        next++;
      }
    } while (depth > 0);
  }

  private Token token() {
    int start = next;
    char first = text.charAt(next);
    if (LeftOut.inText(text, start).orElse(null) instanceof String reason) {
      throw source.error(start, "UNSUPPORTED", reason);
    }
    if (first == '\'' || first == '"') {
      return new Token(Kind.STRING, string(first), start);
    }
    if (take(NUMBER)) {
      int end = next;
      if (!text.startsWith("*", next) && take(NAME)) {
        throw error(end, "a name can't start with a digit: write *[name() = '...'] for such a key");
      }
      return new Token(Kind.NUMBER, text.substring(start, end), start);
    }
    if (take(NAME)) {
      return new Token(Kind.NAME, text.substring(start, next), start);
    }
    if (take(SYMBOL)) {
      return new Token(Kind.SYMBOL, text.substring(start, next), start);
    }
    throw error(
        start,
        switch (first) {
          case '&' -> "unexpected '&': write 'and'";
          case '%' -> "unexpected '%': write 'mod'";
          case '‘', '’', '“', '”' -> "unexpected curly quote: use ' or \"";
          default -> "unexpected character U+%04X".formatted(text.codePointAt(start));
        });
  }

  private boolean take(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(next, text.length());
    boolean found = matcher.lookingAt();
    if (found) {
      next = matcher.end();
    }
    return found;
  }

  private String string(char quote) {
    int start = next;
    StringBuilder value = new StringBuilder();
    while (true) {
      int end = text.indexOf(quote, next + 1);
      if (end < 0) {
        throw error(start, "this string never ends: close it with " + quote);
      }
      value.append(text, next + 1, end);
      next = end + 1;
      if (next == text.length() || text.charAt(next) != quote) {
        return value.toString();
      }
      value.append(quote);
    }
  }

  private SpinecutException error(int position, String message) {
    return source.error(position, "QUERY_SYNTAX", message);
  }
}

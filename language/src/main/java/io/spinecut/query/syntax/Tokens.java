package io.spinecut.query.syntax;

import io.spinecut.query.logical.Source;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;

/** The parser's place in a query. */
final class Tokens {
  private final Source source;
  private final List<Token> tokens;
  private int next;

  Tokens(Source source) {
    this.source = source;
    this.tokens = Lexer.tokens(source);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int ahead) {
    return tokens.get(Math.min(next + ahead, tokens.size() - 1));
  }

  int position() {
    return peek().position();
  }

  Token take() {
    Token token = peek();
    next++;
    return token;
  }

  /** Whether the next tokens are these symbols or keywords. */
  boolean at(String... spellings) {
    for (int i = 0; i < spellings.length; i++) {
      if (!peek(i).is(spellings[i])) {
        return false;
      }
    }
    return true;
  }

  boolean accept(String... spellings) {
    boolean found = at(spellings);
    if (found) {
      next += spellings.length;
    }
    return found;
  }

  void expect(String spelling) {
    if (!accept(spelling)) {
      throw expected("'" + spelling + "'");
    }
  }

  /** Takes a name without a wildcard. */
  String name(String what) {
    if (peek().kind() != Token.Kind.NAME || peek().text().contains("*")) {
      throw expected(what);
    }
    return take().text();
  }

  String variable() {
    expect("$");
    return name("a variable's name");
  }

  SpinecutException expected(String what) {
    if (LeftOut.inTokens(tokens, next).orElse(null) instanceof String reason) {
      return unsupported(reason);
    }
    String advice = Slips.advice(tokens, next).map(text -> ": " + text).orElse("");
    return error("QUERY_SYNTAX", "expected " + what + " but found " + peek().describe() + advice);
  }

  SpinecutException unsupported(String message) {
    return error("UNSUPPORTED", message);
  }

  SpinecutException error(String code, String message) {
    return source.error(position(), code, message);
  }
}

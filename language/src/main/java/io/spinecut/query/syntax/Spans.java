package io.spinecut.query.syntax;

import io.spinecut.query.logical.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * The stretches of a query's text that {@code explain} names: FLWOR clauses, predicates and calls.
 * They are found from the tokens when they are wanted, so the parser keeps none.
 */
public final class Spans {
  /** It ends where the next token starts. */
  public record Span(int start, int end, boolean isCall) {}

  private static final int LONGEST_EXCERPT = 60;
  private static final int NONE = -1;
  private static final Set<String> OPENING = Set.of("(", "[", "{");
  private static final Set<String> CLOSING = Set.of(")", "]", "}");
  private static final Set<String> BEFORE_NAMES = Set.of("/", "//", "@", "$", "::");

  /** After these a bracket opens an expression, and not a call or a predicate. */
  private static final Set<String> KEYWORDS =
      Set.of("in where by return if then else satisfies and or div idiv mod otherwise".split(" "));

  private final String text;
  private final List<Token> tokens;

  /** One that lies in another comes before it. */
  private final List<Span> spans = new ArrayList<>();

  /** Within one pair of brackets. */
  private static final class Level {
    /** Of the call or predicate that the brackets belong to. */
    int start = NONE;

    boolean isCall;
    int clause = NONE;
    boolean returns;
  }

  /** For a text that the parser has accepted. */
  public Spans(Source source) {
    text = source.text();
    tokens = Lexer.tokens(source);
    Deque<Level> levels = new ArrayDeque<>(List.of(new Level()));
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      Level level = levels.getFirst();
      if (isOneOf(token, OPENING)) {
        levels.push(open(at));
      } else if (isOneOf(token, CLOSING) && levels.size() > 1) {
        endClause(levels.pop(), token);
        if (level.start != NONE) {
          spans.add(new Span(level.start, token.position() + 1, level.isCall));
        }
      } else if (token.kind() == Token.Kind.END || (level.returns && token.is(","))) {
        endClause(level, token);
      } else if (startsClause(at, level)) {
        endClause(level, token);
        level.clause = token.position();
        level.returns = token.is("return");
      }
    }
  }

  private static boolean isOneOf(Token token, Set<String> spellings) {
    return token.is(token.text()) && spellings.contains(token.text());
  }

  private Level open(int at) {
    Level level = new Level();
    Token bracket = tokens.get(at);
    Token before = tokens.get(Math.max(0, at - 1));
    boolean followsName = before.kind() == Token.Kind.NAME && !isOneOf(before, KEYWORDS);
    if (bracket.is("(") && followsName) {
      level.start = before.position();
      level.isCall = true;
    } else if (bracket.is("[")
        && (followsName || isOneOf(before, CLOSING) || before.is("*") || before.is("."))) {
      level.start = bracket.position();
    }
    return level;
  }

  private boolean startsClause(int at, Level level) {
    Token token = tokens.get(at);
    Token next = tokens.get(at + 1);
    if (token.kind() != Token.Kind.NAME || (at > 0 && isOneOf(tokens.get(at - 1), BEFORE_NAMES))) {
      return false;
    }
    return switch (token.text()) {
      case "for", "let", "count" -> next.is("$") || next.is("tumbling") || next.is("sliding");
      case "group", "order" -> next.is("by");
      case "where", "return" -> level.clause != NONE;
      default -> false;
    };
  }

  private void endClause(Level level, Token next) {
    if (level.clause != NONE) {
      spans.add(new Span(level.clause, next.position(), false));
    }
    level.clause = NONE;
    level.returns = false;
  }

  /** The innermost clause or predicate around a position, or call if those count, or else all. */
  public Span around(int position, boolean calls) {
    return spans.stream()
        .filter(it -> it.start <= position && position < it.end && (calls || !it.isCall))
        .findFirst()
        .orElseGet(this::whole);
  }

  /** The {@code return} clause that ends the query, or else all of it. */
  public Span result() {
    return !spans.isEmpty()
            && !spans.getLast().isCall
            && spans.getLast().end == whole().end
            && text.startsWith("return", spans.getLast().start)
        ? spans.getLast()
        : whole();
  }

  private Span whole() {
    return new Span(tokens.getFirst().position(), tokens.getLast().position(), false);
  }

  /** A span's text on one line, cut short if it is long. */
  public String excerpt(Span span) {
    String line = text.substring(span.start, span.end).replaceAll("[\\s\\p{Cc}]+", " ").strip();
    return line.codePointCount(0, line.length()) <= LONGEST_EXCERPT
        ? line
        : line.substring(0, line.offsetByCodePoints(0, LONGEST_EXCERPT - 3)) + "...";
  }
}

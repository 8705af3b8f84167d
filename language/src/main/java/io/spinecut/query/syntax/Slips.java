package io.spinecut.query.syntax;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Knows the habits of SQL, JSONPath and jq behind a syntax error, and what to write instead. */
final class Slips {
  private static final Set<String> KEYWORDS =
      Set.of(
          "and",
          "or",
          "div",
          "mod",
          "in",
          "for",
          "let",
          "where",
          "group",
          "order",
          "return",
          "ascending",
          "descending",
          "then",
          "else",
          "otherwise",
          "satisfies");
  private static final Map<String, String> WORDS =
      Map.of(
          "desc", "write 'descending'",
          "asc", "write 'ascending'",
          "limit", "give the option --limit, or write (for ... return ...)[position() <= 10]",
          "having", "write 'where' after 'group by'",
          "count",
              "number a sorted sequence with for $x at $rank in (for ... order by ... return ...)",
          "case", "write if (...) then ... else if (...) then ... else ...",
          "like", "write contains(a, 'text') or matches(a, 'pattern')");
  private static final Map<String, String> PAIRS =
      Map.of("==", "write '='", "<>", "write '!='", "!==", "write '!='");

  private Slips() {}

  /** Advice for a query that the parser can't follow from the token at this index. */
  static Optional<String> advice(List<Token> tokens, int index) {
    int at = Math.min(index, tokens.size() - 1);
    Token found = tokens.get(at);
    Token before = tokens.get(Math.max(0, at - 1));
    String word = found.text().toLowerCase(Locale.ROOT);
    if (at == 1 && before.text().equalsIgnoreCase("select")) {
      return Optional.of("a query is XPath, not SQL, as in count(//post[@score > 10])");
    }
    if (at == 1 && (before.is(".") || before.is("$"))) {
      return Optional.of("a query is XPath, so for $.a[*].b write /json/a/_/b");
    }
    if (at >= 4 && tokens.get(at - 4).is("group") && tokens.get(at - 2).is("$") && found.is("/")) {
      return Optional.of("name the key, as in group by $key := $p/year");
    }
    Optional<String> key = keyWithColons(tokens, isColon(found) ? at - 1 : at);
    if (key.isPresent()) {
      return key.map("for a key with such colons, write *[name() = '%s']"::formatted);
    }
    if (found.kind() == Token.Kind.SYMBOL) {
      return Optional.ofNullable(PAIRS.get(before.text() + found.text()));
    }
    if (found.kind() != Token.Kind.NAME) {
      return Optional.empty();
    }
    if (KEYWORDS.contains(word)) {
      return found.is(word) ? Optional.empty() : Optional.of("write '" + word + "'");
    }
    boolean twoNames =
        at >= 2 && before.kind() == Token.Kind.NAME && tokens.get(at - 2).text().endsWith("/");
    return Optional.ofNullable(WORDS.get(word))
        .or(() ->
            Optional.of("for a name with a space, write *[name() = 'a key']")
                .filter(_ -> twoNames));
  }

  /** The text of the names, numbers and colons from a name on, if a colon comes right after it. */
  private static Optional<String> keyWithColons(List<Token> tokens, int first) {
    if (first < 0 || tokens.get(first).kind() != Token.Kind.NAME) {
      return Optional.empty();
    }
    StringBuilder key = new StringBuilder();
    for (Token token : tokens.subList(first, tokens.size())) {
      boolean isPart =
          isColon(token) || token.kind() == Token.Kind.NAME || token.kind() == Token.Kind.NUMBER;
      if (!isPart || token.position() != tokens.get(first).position() + key.length()) {
        break;
      }
      key.append(token.text());
    }
    return Optional.of(key.toString()).filter(it -> it.startsWith(tokens.get(first).text() + ":"));
  }

  private static boolean isColon(Token token) {
    return token.is(":") || token.is("::");
  }
}

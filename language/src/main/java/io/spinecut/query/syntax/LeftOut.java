package io.spinecut.query.syntax;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Recognizes the syntax of XPath and XQuery 3.1 that this language leaves out, so that it isn't
 * called a syntax error. It is asked only where the lexer or the parser has to stop.
 */
final class LeftOut {
  private static final String FUNCTIONS =
      "function items aren't supported: call a function by its name, or declare one as local:name";
  private static final String CONSTRUCTORS =
      "computed constructors aren't supported: write <name a=\"{...}\">{...}</name>, or a row [a, b]";
  private static final Set<String> NODE_KINDS =
      Set.of(
          "element",
          "attribute",
          "text",
          "comment",
          "document",
          "processing-instruction",
          "namespace");
  private static final Pattern ANNOTATION =
      Pattern.compile("%\\s*+[\\w:.-]++\\s*+(?:\\([^()]*+\\)\\s*+)?(?:%|function\\b|variable\\b)");

  private LeftOut() {}

  /** Why the text from a token's start is refused, if no tokens can be made of it. */
  static Optional<String> inText(String text, int at) {
    return Optional.ofNullable(
        switch (text.charAt(at)) {
          case '`' ->
              text.startsWith("``[", at) ? "string constructors aren't supported: use ||" : null;
          case '(' -> text.startsWith("(#", at) ? "pragmas aren't supported: leave it out" : null;
          case '<' ->
              text.startsWith("<!--", at) || text.startsWith("<?", at)
                  ? "a query can't make comments or processing instructions; its own comments are (: ... :)"
                  : null;
          case 'Q' ->
              text.startsWith("Q{", at)
                  ? "names match as written in the file: write prefix:name or *:name"
                  : null;
          case '%' ->
              ANNOTATION.matcher(text).region(at, text.length()).lookingAt()
                  ? "annotations aren't supported: leave it out"
                  : null;
          default -> null;
        });
  }

  /** The same for tokens that the parser can't follow from this index. */
  static Optional<String> inTokens(List<Token> tokens, int index) {
    int at = Math.min(index, tokens.size() - 1);
    Token found = tokens.get(at);
    Token before = tokens.get(Math.max(0, at - 1));
    Token after = tokens.get(Math.min(at + 1, tokens.size() - 1));
    boolean followsVariable = at >= 2 && tokens.get(at - 2).is("$");
    String keyword = before.kind() == Token.Kind.NAME && !followsVariable ? before.text() : "";
    boolean opensBlock = found.is("{") || (found.kind() == Token.Kind.NAME && after.is("{"));
    if (opensBlock && NODE_KINDS.contains(keyword)) {
      return Optional.of(CONSTRUCTORS);
    }
    if (found.is("{") && keyword.equals("try")) {
      return Optional.of(
          "try and catch aren't supported: guard the value with 'if', or use number()");
    }
    if (found.is("{") && keyword.matches("(un)?ordered")) {
      return Optional.of("'" + keyword + " { }' isn't supported: leave it out");
    }
    if ((keyword.equals("validate") && (opensBlock || found.is("type")))
        || (keyword.equals("import") && (found.is("schema") || found.is("module")))
        || (keyword.equals("module") && found.is("namespace"))) {
      return Optional.of("schemas and modules aren't supported: a query stands alone");
    }
    if (found.is("case") && hasCallOf(tokens, at, "switch", "typeswitch")) {
      return Optional.of(
          "switch and typeswitch aren't supported: write if ... then ... else if ...");
    }
    if (found.is("allowing") && after.is("empty")) {
      return Optional.of(
          "'allowing empty' isn't supported: 'let' keeps the items that have no match");
    }
    if (found.is("collation") && after.kind() == Token.Kind.STRING) {
      return Optional.of(
          "collations aren't supported: strings compare by code point, so use lower-case()");
    }
    if (found.is("encoding") && after.kind() == Token.Kind.STRING) {
      return Optional.of("declaring an encoding isn't supported: a query is UTF-8");
    }
    if (found.is("external") && after.is(";")) {
      return Optional.of("external functions aren't supported: give it a body");
    }
    if (found.is("?") && (before.is("(") || before.is(",")) && (after.is(")") || after.is(","))) {
      return Optional.of(FUNCTIONS);
    }
    if (found.is("?")
        && (after.kind() != Token.Kind.SYMBOL || after.is("*") || after.is("("))
        && after.kind() != Token.Kind.END) {
      return Optional.of("lookups aren't supported: JSON is a tree, so write a/b or a/_[1]");
    }
    if (found.is("(") && keyword.matches("map|array|function")) {
      return Optional.of("maps, arrays and functions aren't types here: leave the type out");
    }
    boolean callsValue = found.is("(") && (followsVariable || before.is(")") || before.is("]"));
    boolean pointsAtValue = before.is("=>") && (found.is("$") || found.is("("));
    return Optional.of(FUNCTIONS)
        .filter(_ ->
            callsValue || pointsAtValue || (found.is("#") && after.kind() == Token.Kind.NUMBER));
  }

  private static boolean hasCallOf(List<Token> tokens, int end, String one, String other) {
    return IntStream.range(0, end)
        .anyMatch(at ->
            (tokens.get(at).is(one) || tokens.get(at).is(other)) && tokens.get(at + 1).is("("));
  }
}

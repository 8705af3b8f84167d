package io.spinecut.query.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          1 + 2 * 3 ~ 1 + (2 * 3)
          1 - 2 - 3 ~ (1 - 2) - 3
          a or b and c = d ~ a or (b and (c = d))
          a | b intersect c ~ a union (b intersect c)
          -a ! b ~ -(a ! b)
          a//b ~ child::a/descendant-or-self::node()/child::b
          ../@w ~ parent::node()/attribute::attribute(w)
          * * * ~ (child::*) * (child::*)
          div div div ~ (child::div) div (child::div)
          if/then ~ child::if/child::then
          a -b ~ (a) - (b)
          5 * / ~ 5 * (/)
          / * ~ /child::*
          a || b || c ~ concat(a, b, c)
          a => fn:contains('x') ~ contains(a, "x")
          a cast as xs:decimal? ~ xs:decimal(a)
          'it''s' ~ "it's"
          1 (: a (: nested :) comment :) + 2 ~ 1 + 2
          some $a in x, $b in y satisfies 1 ~ some $a in x satisfies some $b in y satisfies 1
          for $p in a group by $k := b return 1 ~ for $p in a let $k := b group by $k return 1
          """)
  void readsTwoSpellingsAlike(String brief, String spelledOut) {
    assertThat(withoutPositions(brief)).isEqualTo(withoutPositions(spelledOut));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "switch (a) case 1 return 2 default return 3",
        "for $x in a return typeswitch ($x) case element() return 1 default return 2",
        "try { 1 div 0 } catch * { 0 }",
        "count(element a { 1 })",
        "element { 'a' } { 1 }",
        "attribute a { 1 }",
        "text { 1 }",
        "document { <a/> }",
        "processing-instruction p { 1 }",
        "ordered { a }",
        "validate lax { a }",
        "validate type t { a }",
        "<!-- it's -->",
        "<?p x?>",
        "(# x:y #) { 1 }",
        "``[a `{1}`]``",
        "Q{http://a/b?c=%20&d}e",
        "a/Q{}b",
        "count#1",
        "let $f := 1 return $f(2)",
        "[1, 2](1)",
        "contains(?, 'a')",
        "a[?b = 1]",
        "a?b",
        "a => $f()",
        "a => (count#1)()",
        "map { 1: 2 }",
        "array { 1 }",
        "function($a) { 1 }",
        "let $m as map(*) := a return 1",
        "for $x allowing empty in a return 1",
        "for $x in a order by $x collation 'c' return 1",
        "for $x in a group by $x collation 'c' return 1",
        "import module namespace m = 'm'; 1",
        "import schema 's'; 1",
        "module namespace m = 'm';",
        "xquery version '3.1' encoding 'utf-8'; 1",
        "xquery encoding 'utf-8'; 1",
        "declare %private function local:f() { 1 }; 1",
        "declare function local:f() external; 1",
        "declare namespace p = 'p'; 1",
        "declare context item := 1; 1",
        "a instance of element()",
        "namespace::*"
      })
  void standardSyntaxThatIsLeftOutIsNoSyntaxError(String query) {
    assertThat(refusal(query).code()).isEqualTo("UNSUPPORTED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a % 2", "count(a) b", "text element", "a # b", "case when a then 1"})
  void otherMistakesAreSyntaxErrors(String query) {
    assertThat(refusal(query).code()).isEqualTo("QUERY_SYNTAX");
  }

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstName() {
    assertThat(withoutPositions("\uFEFFa/b")).isEqualTo(withoutPositions("a/b"));
  }

  @Test
  void keepsHyphensAndDotsInNames() {
    assertThat(Parser.parse("a-b.c").body())
        .isEqualTo(
            new Expr.Step(0, Axis.CHILD, new NodeTest(NodeKind.ELEMENT, "a-b.c"), List.of()));
  }

  @Test
  void readsDeclarationsWithTypes() {
    Program program =
        Parser.parse("declare function local:f($n as node()*) as xs:integer? { 1 }; local:f(.)");
    assertThat(program.function("local:f", 1).orElseThrow().parameters()).containsExactly("n");
    assertThat(program.function("local:f", 2)).isEmpty();
  }

  @Test
  void pointsAtTheFault() {
    assertThat(refusal("count(\n  //a[@w > ])").getMessage())
        .isEqualTo(
            """
            expected an expression but found ']'
            at line 2, column 12:
                //a[@w > ])
                         ^\
            """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          `` ~ QUERY_SYNTAX
          count(//a ~ QUERY_SYNTAX
          'open ~ QUERY_SYNTAX
          (: open ~ QUERY_SYNTAX
          a && b ~ QUERY_SYNTAX
          1 = 2 = 3 ~ QUERY_SYNTAX
          //3d ~ QUERY_SYNTAX
          sideways::a ~ QUERY_SYNTAX
          declare function f() { 1 }; 1 ~ QUERY_SYNTAX
          namespace::* ~ UNSUPPORTED
          a instance of node() ~ UNSUPPORTED
          map { } ~ UNSUPPORTED
          1e401 ~ TOO_MANY_DIGITS
          1e99999999999 ~ TOO_MANY_DIGITS
          """)
  void refuses(String query, String code) {
    assertThat(refusal(query).code()).isEqualTo(code);
  }

  @Test
  void refusesQueriesPastTheLimits() {
    assertThat(refusal(" ".repeat(Parser.MAX_LENGTH) + "1").code()).isEqualTo("QUERY_TOO_LONG");
    assertThat(refusal("(".repeat(8000)).code()).isEqualTo("QUERY_TOO_DEEP");
    assertThat(refusal("1" + "+1".repeat(8000)).code()).isEqualTo("QUERY_TOO_DEEP");
    assertThat(refusal("//a".repeat(5000)).code()).isEqualTo("QUERY_TOO_DEEP");
  }

  private static SpinecutException refusal(String query) {
    return catchThrowableOfType(SpinecutException.class, () -> Parser.parse(query));
  }

  private static String withoutPositions(String query) {
    return Parser.parse(query).body().toString().replaceAll("position=\\d+", "");
  }
}

package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Page;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code serialize} in each place where a string can stand. */
class SerializeTest {
  private static final List<String> QUERIES =
      List.of(
          "serialize(/)",
          "serialize(/*)",
          "serialize(//none)",
          "serialize((//a)[2])",
          "/*/*/serialize(.)",
          "outermost(//a)/serialize(.)",
          "innermost(//*)/serialize(.)",
          "/*/*/*/serialize(..)",
          "/*/*/serialize(*[1])",
          "count(/*/*[contains(serialize(.), 'b')])",
          "for $n in /*/* order by string-length(serialize($n)) descending return [name($n), serialize($n)]",
          "for $n in /*/* group by $text := serialize($n) return [$text, count($n)]",
          "string-join(/*/*/serialize(.), ';')");

  private static final List<String> COPIES =
      List.of(
          "<o xmlns='u'>{outermost(//a)}</o>",
          "<o xmlns='u'><p>{/*/*}</p><p xmlns=''>{/*/*}<q xmlns='v'>{//*:b}</q></p>{/*/b/text()}</o>",
          "<o xmlns='u'>{for $n in /*/* return <p>{$n}</p>}</o>",
          "for $n in /*/* return [<o xmlns='u'>{$n}</o>, <o xmlns:p='u'>{$n}</o>]");

  private static void check(String source, Notation notation) {
    byte[] text = source.getBytes(UTF_8);
    List<Cut> cuts =
        IntStream.of(1, 3, 7, 20, 500)
            .mapToObj(size -> new Cut(text, notation, 4 * size, TileLimits.ofRows(size)))
            .toList();
    Trial trial = new Trial(TreeReader.read(text, notation), cuts, Long.MAX_VALUE);
    for (String query :
        Stream.concat(QUERIES.stream(), COPIES.stream().filter(_ -> notation == Notation.XML))
            .toList()) {
      Verdict verdict = trial.judge(query);
      assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
    }
  }

  @Test
  void xml() {
    check(
        """
        <!--first--><r k='"&#10;'> <a x='' y='é'>1 &lt; 2<a><b/><?p d?></a>&#13;></a>
        <b>𝄞</b><b>𝄞</b><c><a><![CDATA[&]]></a><!-- --></c></r>\
        """,
        Notation.XML);
  }

  /** Derived documents ask for no declarations, and then leaves are read from their columns. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20, 500, 4_000})
  void xmlIsTheSameWithoutDeclarations(int tileRows) {
    String record = "<p><a>1 &lt; é</a><b y='&quot;' x=''>2.50</b><c/><d k='1'/><e>%s</e></p>";
    String records = record.formatted("x").repeat(200) + record.formatted("y<!--z--><a>w</a>");
    byte[] text = ("<r>" + records + "</r>").getBytes(UTF_8);
    Cut cut = new Cut(text, Notation.XML, 40 * tileRows, TileLimits.ofRows(tileRows));
    for (String name : List.of("a", "b", "c", "d", "e", "*[last()]")) {
      Query query = Query.parse("string-join(/r/p/serialize(%s), ';')".formatted(name));
      Query bare = Subtrees.allDeclaring(query, Declaring.NOTHING);
      assertThat(bare.run(cut.layout(), Page.FIRST, cut.oneThread()).answer())
          .isEqualTo(query.run(cut.layout(), Page.FIRST, cut.oneThread()).answer());
    }
  }

  @Test
  void xmlWithNamespaces() {
    check(
        """
        <r xmlns='d' xmlns:p='1&amp;'><a xmlns:q='2' q:k=''><a xmlns=''><b xmlns:p='3'>x</b><p:b/></a>
        <b>y</b></a><b>z</b><c xmlns:p='1&amp;'><d><a/><q:e xmlns:q='4'><f/></q:e></d><b/></c></r>\
        """,
        Notation.XML);
  }

  @Test
  void xmlWithADefaultNamespaceInOnePart() {
    check("<r xmlns:p='1'><a k='1'><p:b/></a><p:c xmlns='d'><a/></p:c><b>x</b></r>", Notation.XML);
  }

  @Test
  void json() {
    check(
        """
        {"a": {"_": [1.0, {"_": null}, []], "a": "", "b": {}}, "b": "é\\n\\u0001\\"", "b": true,
         "a key": [[{"a": -1e3}], "x"], "": {"\\\\": false}}\
        """,
        Notation.JSON);
  }
}

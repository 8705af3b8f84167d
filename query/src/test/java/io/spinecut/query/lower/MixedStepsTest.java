package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;

/** Steps that might give nodes and values, and give only nodes. */
class MixedStepsTest {
  private static String answer(String query, String xml) {
    return Answers.of(query, LocalIngest.inMemory(xml, IngestOptions.of(Format.XML)));
  }

  private static int passes(String query) {
    var document = LocalIngest.inMemory("<p><w>1</w><v>2</v></p>", IngestOptions.of(Format.XML));
    return Answers.run(query, document).supersteps() / 2;
  }

  @Test
  void childrenOfNestedNodesComeInDocumentOrder() {
    assertThat(answer("string-join(//a/(w, 'x')[1])", "<a><a><w>1</w></a><w>2</w></a>"))
        .isEqualTo("12");
  }

  @Test
  void sharedAttributesOfTwoNamesComeOnce() {
    assertThat(answer("count(//b/(../@v, ../@w, 0)[1])", "<a v='1'><b/><b/></a>")).isEqualTo("1");
  }

  @Test
  void aParentComesOnceAfterTwoGroupings() {
    String query =
        "for $b in //b group by $g := 1, $h := $b/@k group by $g return count($b/(.., 0)[1])";
    assertThat(answer(query, "<a><b k='1'/><b k='2'/></a>")).isEqualTo("1");
  }

  @Test
  void aNodeThatIsGivenByItselfAndByItsParentComesOnce() {
    assertThat(answer("count(//a/(a, ., 0)[1])", "<a><a/></a>")).isEqualTo("1");
  }

  @Test
  void eachGroupDecidesBetweenTheSetAndTheList() {
    String query =
        """
        for $p in //p order by $p/@id descending group by $k := $p/@k
        return [string-join($p/(@a, w, '-')[1]), count($p/(../@v, ../@w, 0)[1])]\
        """;
    String xml =
        """
        <r><h v='1'><p id='1' k='x' a='1'/><p id='2' k='x'><w>2</w></p></h>
        <h><p id='3' k='y' a='3'/><p id='4' k='y'/></h></r>\
        """;
    assertThat(answer(query, xml)).isEqualTo("12, 1; -3, 2");
  }

  @Test
  void anInheritedAttributeIsListedForEachNode() {
    String query = "for $t in /f/t return data($t/p/(@lang, ../@lang, '?')[1])";
    assertThat(answer(query, "<f><t lang='en'><p lang='de'/><p/></t></f>")).isEqualTo("en; de");
  }

  @Test
  void aNodesRearrangedChildrenGiveASetOrAList() {
    String xml = "<r><t k='1'><a w='2'/><b/><b w='3'/></t><t><a/><b w='4'/></t></r>";
    String query = "for $n in //t return data(%s/(@w, ../@k, 'x')[1])";
    assertThat(answer(query.formatted("($n/b, $n/a)"), xml)).isEqualTo("1; 2; 3; 4; x");
    assertThat(answer(query.formatted("reverse($n/*)"), xml)).isEqualTo("1; 2; 3; 4; x");
  }

  @Test
  void aGroupsRearrangedNodesGiveASetOrAList() {
    String xml = "<r><t k='1'><a w='1'/><b w='2'/></t><t k='2'><a/><b w='3'/></t></r>";
    String query = "for $n in //t group by $k := $n/@k return string-join(%s)";
    assertThat(answer(query.formatted("($n/b, $n/a)/(@w, 'x')[1]"), xml)).isEqualTo("12; 3x");
    assertThat(answer(query.formatted("reverse($n)/(*/@w, name()[. = 'z'])"), xml))
        .isEqualTo("12; 3");
    assertThat(answer(query.formatted("($n/b, $n/*)/@w"), xml)).isEqualTo("12; 3");
  }

  @Test
  void aNodeThatWordsLeadToComesOnce() {
    String query = "count(//p/(let $p := . return ((for $w in tokenize(@t) return $p), @n/0)))";
    assertThat(answer(query, "<p t='a b'/>")).isEqualTo("1");
  }

  @Test
  void valuesBelowNestedNodesComeOnce() {
    assertThat(answer("count(//a//(w/string()))", "<a><a><w/></a><w/></a>")).isEqualTo("2");
  }

  @Test
  void aSumWithADefaultTakesNoMorePassesThanOneWithout() {
    assertThat(passes("sum(//p/(w, v, 0)[1])")).isEqualTo(passes("sum(//p ! (w, v, 0)[1])"));
  }

  @Test
  void aStepWithADefaultIsListedFromSiblings() {
    String query = "for $p in //p[@k < 3] return data($p/../p/(%s, '?')[1])";
    assertThat(Answers.of(query.formatted("../p[1]/@k"), ChosenValuesTest.LONG)).isEqualTo("1; 1");
    assertThat(Answers.of(query.formatted("title"), ChosenValuesTest.LONG))
        .isEqualTo("t; END; ?; t; END; ?");
  }

  @Test
  void soIsOneWithANumberAsItsDefault() {
    String query = "for $p in //p[@k < 3] return data($p/../p/(%s, 0.5)[1])";
    assertThat(Answers.of(query.formatted("../p[1]/@k"), ChosenValuesTest.LONG)).isEqualTo("1; 1");
    assertThat(Answers.of(query.formatted("title"), ChosenValuesTest.LONG))
        .isEqualTo("t; END; 0.5; t; END; 0.5");
    assertThat(Answers.of(query.formatted("@k[. = 1]"), ChosenValuesTest.LONG))
        .isEqualTo("1; 0.5; 0.5; 1; 0.5; 0.5");
    assertThat(Answers.of(query.formatted("../@none"), ChosenValuesTest.LONG))
        .isEqualTo("0.5; 0.5; 0.5; 0.5; 0.5; 0.5");
  }
}

package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is stored for each kind of item. LONG stands for more text than a page shows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterIntoTest {
  private static final String LONG = "word".repeat(100);

  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    admin = cluster.admin("c1");
    store("x", "xml", "<r><p id='0'/><p id='1'><b>LONG</b>LONG<!--LONG--><?i LONG?></p></r>");
    store("j", "jsonl", "{\"a\":\"LONG\",\"n\":1}\n{\"a\":\"b\",\"n\":[2]}");
    store("j-number", "json", "1.50");
    store(
        "s",
        "xml",
        "<s><u id='1'><n l='en'>ann</n><at><zip>7</zip><in>nz</in></at><geo x='2'/><e/></u>"
            + "<o u='1'><t>a <i>b</i></t></o><o u='1'><t><i>c</i></t></o><v id='1'>bio</v></s>");
    store("j-text", "json", "\"LONG\"");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private void store(String name, String format, String text) {
    admin
        .send("PUT", "/v1/documents/" + name + "?format=" + format, text.replace("LONG", LONG))
        .expect(201);
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          x => for $p in //p return [$p/@id, $p] => {"id":"0","p":"<p id=\\"0\\"/>"} {"id":"1","p":"<p id=\\"1\\"><b>LONG</b>LONG<!--LONG--><?i LONG?></p>"}
          x => for $p in //p return if ($p/b) then $p else 'none' => "none" "<p id=\\"1\\"><b>LONG</b>LONG<!--LONG--><?i LONG?></p>"
          x => for $p in //p return if ($p/b) then 'some' else $p => "<p id=\\"0\\"/>" "some"
          x => for $p in //p order by $p/@id descending return [$p/b, 1] => {"b":"LONG","value":1} {"b":null,"value":1}
          x => //b/[., 1] => {"node":"<b>LONG</b>","value":1}
          x => for $b in //b return [$b] => "<b>LONG</b>"
          x => for $i in //@id return [$i, 1] => {"i":"0","value":1} {"i":"1","value":1}
          x => for $t in //b/text() return [$t, 1] => {"t":"LONG","value":1}
          x => for $b in //b, $r in doc('j')/json/_ where $b = $r/a return [$b, $r] => {"b":"LONG","r":{"a":"LONG","n":1}}
          s => for $o in //o[1], $v in //v where $o/@u = $v/@id return [$o, $v] => {"o":"<o u=\\"1\\"><t>a <i>b</i></t></o>","v":"<v id=\\"1\\">bio</v>"}
          s => for $o in //o[1] let $v := //v[@id = $o/@u] return [$o/@u, $v] => {"u":"1","v":"<v id=\\"1\\">bio</v>"}
          s => for $o in //o, $v in //v where $o/@u = $v/@id return if ($o/t = 'c') then $v else 0 => 0 "<v id=\\"1\\">bio</v>"
          s => for $v in //v group by $k := $v/@id return [$k, $v[1]] => {"k":"1","v":"<v id=\\"1\\">bio</v>"}
          s => declare function local:row($v) { [$v, 1] }; for $o in //o[1], $v in //v where $o/@u = $v/@id return local:row($v) => {"v":"<v id=\\"1\\">bio</v>","value":1}
          s => for $v in //v return [$v, <k/>] => {"v":"<v id=\\"1\\">bio</v>","concat":"<k/>"}
          s => for $i in (//i)[1] return [$i/.., 1] => {"value":"<t>a <i>b</i></t>","value_2":1}
          s => for $u in //u return [$u/n, $u/at, $u/geo, $u/e] => {"n":"ann","at":"<at><zip>7</zip><in>nz</in></at>","geo":"<geo x=\\"2\\"/>","e":""}
          s => for $o in //o return [$o/t, 1] => {"t":"a b","value":1} {"t":"c","value":1}
          s => for $u in //u, $v in //v where $u/@id = $v/@id return [$u/n, string($v)] => {"n":"ann","v":"bio"}
          s => for $o in //o[1] let $v := (//v[@id = $o/@u], 'none')[1] return [$v, 1] => {"v":"<v id=\\"1\\">bio</v>","value":1}
          s => for $o in //o[1] return [head((//v[@id = $o/@u], 'none'))] => "<v id=\\"1\\">bio</v>"
          x => //p/node() => "<b>LONG</b>" "LONG" "LONG" "LONG"
          x => //@id | //b => "0" "1" "<b>LONG</b>"
          x => //p/node()[1] => <r><b>LONG</b></r>
          x => for $p in //p[b] group by $b := $p/b return $b => "LONG"
          x => for $b in //none group by $b return $b => ``
          x => declare function local:f($p) as xs:string { $p/b }; //p[b] ! local:f(.) => "LONG"
          x => declare function local:f($b as xs:string) { $b }; //none ! local:f(.) => ``
          j => for $x in /json/_ order by $x/a return $x/a/.. => {"a":"b","n":[2]} {"a":"LONG","n":1}
          j => for $a in //a where $a = 'b' return $a/.. => {"a":"b","n":[2]}
          x => (//p)[1] => <r><p id="0"/></r>
          x => (//p/@id)[last()] => "1"
          x => /r/p[9] => <r/>
          x => //p[@id = 9]/@id => ``
          x => doc('j')/json/_[a = 'none'] => ``
          x => (doc('j') | doc('x'))//b => <r><b>LONG</b></r>
          x => (doc('j') | doc('x'))//n => 1 [2]
          x => doc('j')//n | //b => 1 [2] "<b>LONG</b>"
          j => /json/_[a = doc('x')//@id] => ``
          j => doc('x')//none => <r/>
          j => /json/_/a/text() => "LONG" "b"
          j => /json/_/n/node() => "1" 2
          j => / => [{"a":"LONG","n":1},{"a":"b","n":[2]}]
          j => collection('j-*') => 1.50 "LONG"
          j => for $d in collection('j-*') order by document-uri($d) descending return $d => "LONG" 1.50
          j => for $d in collection('j*') return [$d, 1] => {"d":[{"a":"LONG","n":1},{"a":"b","n":[2]}],"value":1} {"d":1.5,"value":1} {"d":"LONG","value":1}
          j-number => /*/ancestor-or-self::node() => 1.50 1.50
          """)
  void everyItemIsStoredWhole(String source, String query, String content) {
    admin.query(UUID.randomUUID().toString(), source, query).expect(200);
    admin
        .post("/v1/documents/out/from-query", Map.of("document", source, "query", query))
        .expect(201);
    String stored = admin.get("/v1/documents/out/content").body();
    assertThat(stored.strip().replace(LONG, "LONG").replace('\n', ' '))
        .as(query)
        .isEqualTo(content);
  }
}

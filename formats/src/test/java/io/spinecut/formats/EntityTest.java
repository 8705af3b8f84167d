package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntityTest {
  private static final IngestOptions XML = Outcome.whole(Format.XML);

  @Test
  void whiteSpaceThatTheDtdsParserWouldDropIsRefused() {
    String parts =
        "<!ENTITY % space ' x'><!ENTITY % none ''><!ENTITY % both 'y%space;'><!ENTITY % plain 'z '>";
    for (String value : new String[] {"a%space;", "a%none; b", "%both;"}) {
      IngestOptions options = XML.withDtd(bytes(parts + "<!ENTITY e '" + value + "'>"));

      assertThat(Outcome.of(bytes("<a>&e;</a>"), options))
          .startsWith("!MALFORMED_DTD")
          .contains("&#32;");
    }
    IngestOptions sound = XML.withDtd(bytes(parts + "<!ENTITY e 'a %plain;%none;&#32;b'>"));
    assertThat(Outcome.of(bytes("<a>&e;</a>"), sound))
        .isEqualTo(Outcome.of(bytes("<a>a z  b</a>"), XML));
  }

  @Test
  void aDefaultThatNeedsAnUndeclaredEntityIsRefused() {
    String list = "<!ATTLIST a k CDATA 'caf&e;s &amp;x;'>";
    String declared = "<!ENTITY e '&#233;'>";
    for (String dtd :
        new String[] {
          list,
          list + declared,
          "<!ENTITY inner '&e;'><!ATTLIST a k CDATA '&inner;'>",
          "<!ENTITY % k \"k CDATA '&e;'\"><!ATTLIST a %k;>"
        }) {
      assertThat(Outcome.of(bytes("<a/>"), XML.withDtd(bytes(dtd))))
          .startsWith("!MALFORMED_DTD")
          .contains("&e;");
    }
    String doctype = "<!DOCTYPE a [<!ENTITY % module SYSTEM 'm.ent'>%module;";
    assertThat(Outcome.of(bytes(doctype + list + "]><a/>"), XML)).startsWith("!MALFORMED_DTD");
    assertThat(Outcome.of(bytes(doctype + declared + list + "]><a/>"), XML))
        .isEqualTo("(a @k='cafés &x;')");
  }

  @Test
  void aSuppliedDtdServesWithOrWithoutADoctypeAndYieldsToTheInternalSubset() {
    String dtd =
        "<!ENTITY % v '\"d\"'><!ENTITY u '&#252;'><![IGNORE[<!ENTITY w 'no'>]]><!ENTITY w 'out'>"
            + "<!ATTLIST a k CDATA %v;>";
    IngestOptions options = XML.withDtd(dtd.getBytes(UTF_8));
    assertThat(Cuts.everywhere(bytes("<a>&u;&w;</a>"), options)).isEqualTo("(a @k='d' 'üout')");
    assertThat(
            Cuts.everywhere(
                bytes("<!DOCTYPE a SYSTEM 'a.dtd' [<!ENTITY w 'in'>]><a>&u;&w;</a>"), options))
        .isEqualTo("(a @k='d' 'üin')");
    assertThat(Outcome.of(bytes("<a/>"), XML.withDtd(bytes("\n<!ENTITY>"))))
        .startsWith("!MALFORMED_DTD Line 2 of the DTD file");
  }

  @Test
  void aSuppliedDtdThatIncludesAModuleIsRefused() {
    String declared = "<!ENTITY % m SYSTEM 'lists.ent'><!ATTLIST a k CDATA 'd'>\n";
    assertThat(Outcome.of(bytes("<a/>"), XML.withDtd(bytes(declared + "%m;"))))
        .startsWith("!MALFORMED_DTD Line 2 of the DTD file")
        .contains("lists.ent");
    for (String unused : new String[] {"", "<![IGNORE[%m;]]>"}) {
      assertThat(Outcome.of(bytes("<a/>"), XML.withDtd(bytes(declared + unused))))
          .isEqualTo("(a @k='d')");
    }
    String named = "<!DOCTYPE a [<!ENTITY % e SYSTEM 'letters.ent'>%e;]><a>&u;</a>";
    assertThat(Outcome.of(bytes(named), XML.withDtd(bytes("<!ENTITY u 'x'>"))))
        .isEqualTo("(a 'x')");
  }

  @Test
  void keepsCharactersBeyondTheBasicPlane() {
    String source = "<!DOCTYPE a [<!ENTITY e 'x𝄞y'><!ATTLIST a k CDATA 'p𝄞q'>]><a>&e;</a>";
    assertThat(Outcome.of(bytes(source), XML)).isEqualTo("(a @k='p𝄞q' 'x𝄞y')");
    IngestOptions supplied = XML.withDtd(bytes("<!ENTITY e 'x𝄞y'>"));
    assertThat(Outcome.of(bytes("<a>&e;</a>"), supplied)).isEqualTo("(a 'x𝄞y')");
  }

  @Test
  void declaresNamesOfTheFifthEdition() {
    String dtd = "<!ENTITY ሰ 'é·𝄞'><!ENTITY % p '<!ATTLIST 𐐀 a‿ሰ NMTOKEN \" &ሰ;ក \">'>%p;";
    String root = "<𐐀>&ሰ;</𐐀>";
    String nodes = "(𐐀 @a‿ሰ='é·𝄞ក' 'é·𝄞')";
    assertThat(Cuts.everywhere("<!DOCTYPE 𐐀 [" + dtd + "]>" + root, Format.XML)).isEqualTo(nodes);
    assertThat(Outcome.of(bytes(root), XML.withDtd(bytes(dtd)))).isEqualTo(nodes);
    assertThat(Outcome.of(bytes(root), XML.withDtd(bytes(dtd + "\n<!ENTITY ‿a ''>"))))
        .startsWith("!MALFORMED_DTD Line 2 ");
  }

  @Test
  void trimsTheDefaultOfATokenizedAttribute() {
    String source = "<!DOCTYPE a [<!ATTLIST a b NMTOKENS 'x y ' c (p|q) 'p\n' d CDATA 'x '>]><a/>";
    assertThat(Outcome.of(bytes(source), XML)).isEqualTo("(a @b='x y' @c='p' @d='x ')");
  }

  @Test
  void seesNoReferenceInAnEntitysCdataCommentOrInstruction() {
    String declaration = "<!DOCTYPE a [<!ENTITY e '<![CDATA[&e;]]><!--&e;--><?p &e;?>%s'>]>";
    assertThat(Cuts.everywhere(declaration.formatted("") + "<a>&e;</a>", Format.XML))
        .isEqualTo("(a '&e;' #'&e;' ?p'&e;')");
    assertThat(Cuts.everywhere(declaration.formatted("&e;") + "<a>&e;</a>", Format.XML))
        .startsWith("!ENTITY_EXPANSION");
  }

  @Test
  void neverOpensAFileThatTheDocumentNames(@TempDir Path folder) throws IOException {
    String named = Files.writeString(folder.resolve("e.dtd"), "<!ENTITY e 'read'>").toUri() + "";
    assertThat(Outcome.of(bytes("<!DOCTYPE a SYSTEM '" + named + "'><a/>"), XML)).isEqualTo("(a)");
    assertThat(Outcome.of(bytes("<!DOCTYPE a SYSTEM '" + named + "'><a>&e;</a>"), XML))
        .startsWith("!UNKNOWN_ENTITY");
    String parameter = "<!DOCTYPE a [<!ENTITY % p SYSTEM '" + named + "'>%p;]><a>&e;</a>";
    assertThat(Outcome.of(bytes(parameter), XML)).startsWith("!UNKNOWN_ENTITY");
    String general = "<!DOCTYPE a [<!ENTITY g SYSTEM '" + named + "'>]><a>&g;</a>";
    assertThat(Outcome.of(bytes(general), XML)).startsWith("!EXTERNAL_ENTITY");
  }

  @Test
  void refusesExponentialExpansion() {
    var source = new StringBuilder("<!DOCTYPE a [<!ENTITY e0 ''>");
    for (int i = 1; i <= 20; i++) {
      source.append("<!ENTITY e" + i + " '" + ("&e" + (i - 1) + ";").repeat(10) + "'>");
    }
    assertThat(Outcome.of(bytes(source + "]><a>&e20;</a>"), XML)).startsWith("!ENTITY_EXPANSION");
    assertThat(Outcome.of(bytes(source + "]><a>&e2;</a>"), XML)).isEqualTo("(a)");
  }

  @Test
  void refusesQuadraticExpansionAtOneByteHoweverItIsCut() {
    String source =
        "<!DOCTYPE a [<!ENTITY e '" + "x".repeat(50_000) + "'>]><a>" + "<b>&e;</b>".repeat(5_000);
    assertThat(Cuts.at(bytes(source + "</a>"), XML, 100, 1 << 20))
        .startsWith("!ENTITY_EXPANSION")
        .contains("100 times");
  }

  @Test
  void acceptsAnyNumberOfReferencesWithinTheRatio() {
    String source =
        "<!DOCTYPE a [<!ENTITY e '" + "x".repeat(200) + "'>]><a>" + "<b>&e;</b>".repeat(100_000);
    try (LocalDocument document =
        LocalIngest.inMemory(source + "</a>", XML.withChunkBytes(1 << 20))) {
      assertThat(document.manifest().elements()).isEqualTo(100_001);
      assertThat(document.chunks()).as("slices follow the expanded size").hasSizeGreaterThan(15);
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}

package io.spinecut.formats;

import java.util.List;

/** Small well-formed documents that between them use every construct. */
final class Samples {
  static final List<String> XML =
      List.of(
          "<a/>",
          "<r><a>x<a>x<a>x<b/></a>y</a>y</a></r>",
          "<?xml version='1.0' encoding=\"UTF-8\"?>\n<!-- <a> --><?go <b> ?>\n<r/>\n<!--z--> <?p?>",
          "<r a='1' b = \"it's\" c='say \"/>\"' d=\"&lt;&#x41;&#66;\t\r\n.\"><e f='>'/><e f='/>'></e></r >",
          "<r>one<![CDATA[<two> & ]] ]>]]>three<![CDATA[]]><x><![CDATA[]]></x><!-- - -->four</r>",
          "<r>\r\n <a>1\r2\r\n3</a>\r\n <!--\r\n--><?p a\r\nb?><b>/> > ]] &amp;&quot;&apos;&gt;</b></r>",
          "<p:r xmlns='u' xmlns:p='v' p:a='1' xmlnsx='2'><é ü='ß'>€ 𝄞 &#x1D11E;</é></p:r>",
          "<r><a><b><c><d><e f='1'>5</e></d></c><c/></b><b x='/'>a/</b></a><a></a><a>b/></a>"
              + "<long-name.1 _a='>'><x y=\">\" z='/>'/></long-name.1><a><b><c/></b></a><z/></r>",
          "<!DOCTYPE r [<!ATTLIST b d CDATA 'v' k NMTOKEN #IMPLIED>]>"
              + "<r><a k=' p '/><b k=' p '/><a k=' p '>x</a><b k=' p '>y</b><b/></r>",
          "<r><sixteen-bytes-xx/><sixteen-bytes-xy/><seventeen-a-bytes/><seventeen-b-bytes/>"
              + "<sixteen-bytes-xy>\n</sixteen-bytes-xy><sixteen-bytes-xx>]</sixteen-bytes-xx>"
              + "<seventeen-b-bytes>1234567</seventeen-b-bytes><aaaaaaaa/><aaaaaaaaa/><aaaaaaaa/>"
              + "<aaaaaaaaa aaaaaaaaa=''/><aaaaaaaaa aaaaaaaaa='\"'>12345678</aaaaaaaaa ></r>",
          "<!DOCTYPE r [<!ENTITY t 'x&amp;y'><!ENTITY m '<b k=\"&t;\">&t;</b>z'><!ENTITY n ''>"
              + "<!-- ]> --><!ATTLIST b d CDATA 'v' k NMTOKENS #IMPLIED>]>"
              + "<r>a&m;b&n;<b k='  p   q '/><b d='&t;'>&n;</b></r>");

  static final List<String> JSON =
      List.of(
          "0",
          " \"\" ",
          "[[[[]]],{},[{}],[1,[2,[3]],4]]",
          "{\"a\":{\"c\":[{\"c\":[],\"w\":-1}],\"w\":2.50e+3},\"a\":null,\"\":true,\"_\":{\"_\":[false],\"b\":0}}",
          "{ \"k\\u0041\\n\" : [ \"a\" , \"]},[{\" ] ,\r\n\t\"é€𝄞\" : \"\\\\\" , \"q\":\"\\\\\\\"\\/\\b\\f\\r\\t\" }",
          "[\"\\ud834\\udd1e\",\"\\ud834\",\"\\udd1e\\ud834x\",\"\\u0000\",123456789012345678901234567890]",
          "[{\"text\":\"a string long enough to fill a block \\\\\\\" with [brackets], {braces}\"},"
              + "[\"\\\\\\\\\",{\"x\":[1,2,{\"y\":\"]\"}]}],{\"z\":[[],[[]]]}]");

  static final List<String> JSONL =
      List.of(
          "\n",
          "1\n2",
          "{\"a\":[1,{\"b\":2}]}\r\n\n  [\"x\",[]] \n\"s\"\nnull\n{\"a\":{}}\n",
          "{\n  \"a\": [\n1\n,\n{\n}\n],\n\"b\"\n:\n\"}{\"\n}\n{\r\n}{\n}",
          "{\"a\":1}{\"a\":[2]}[3][]\"x\"\"y\"4{}true\"z\" 5 -6\r7\tnull",
          "\036{\"a\":1}\n\0362\n{},\n[1],{}\n,{}, 3,");

  private Samples() {}

  static List<String> of(Format format) {
    return switch (format) {
      case XML -> XML;
      case JSON -> JSON;
      case JSONL -> JSONL;
    };
  }
}

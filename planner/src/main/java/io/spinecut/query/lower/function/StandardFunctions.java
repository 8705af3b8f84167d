package io.spinecut.query.lower.function;

import java.util.Map;
import java.util.Set;

/** Tells a function of XPath 3.1 that this language leaves out from a name that is mistaken. */
final class StandardFunctions {
  private static final Set<String> LEFT_OUT =
      words(
          """
          adjust-time-to-timezone analyze-string apply available-environment-variables codepoint-equal
          codepoints-to-string collation-key compare contains-token current-date current-dateTime
          current-time dateTime default-collation default-language doc-available element-with-id
          encode-for-uri environment-variable error escape-html-uri filter fold-left fold-right
          for-each for-each-pair format-integer format-number format-time function-arity
          function-lookup function-name generate-id hours-from-time id idref in-scope-prefixes
          index-of insert-before iri-to-uri json-doc json-to-xml lang load-xquery-module
          local-name-from-QName minutes-from-time namespace-uri namespace-uri-for-prefix
          namespace-uri-from-QName nilled node-name normalize-unicode parse-json parse-xml
          parse-xml-fragment prefix-from-QName QName random-number-generator remove resolve-QName
          resolve-uri seconds-from-time sort static-base-uri string-to-codepoints timezone-from-time
          trace transform unparsed-text unparsed-text-available unparsed-text-lines uri-collection
          xml-to-json

          namespace-node schema-element schema-attribute

          math:pi math:exp10 math:sin math:cos math:tan math:asin math:acos math:atan math:atan2

          map:contains map:entry map:find map:for-each map:get map:keys map:merge map:put map:remove
          map:size array:append array:filter array:flatten array:fold-left array:fold-right
          array:for-each array:for-each-pair array:get array:head array:insert-before array:join
          array:put array:remove array:reverse array:size array:sort array:subarray array:tail

          xs:anyURI xs:base64Binary xs:byte xs:dateTimeStamp xs:duration xs:ENTITIES xs:ENTITY
          xs:error xs:gDay xs:gMonth xs:gMonthDay xs:gYear xs:gYearMonth xs:hexBinary xs:ID xs:IDREF
          xs:IDREFS xs:language xs:Name xs:NCName xs:negativeInteger xs:NMTOKEN xs:NMTOKENS
          xs:nonNegativeInteger xs:nonPositiveInteger xs:normalizedString xs:numeric
          xs:positiveInteger xs:QName xs:short xs:time xs:token xs:unsignedByte xs:unsignedInt
          xs:unsignedLong xs:unsignedShort xs:untypedAtomic\
          """);

  /** The arity at which the standard's takes a collation, or another option that isn't here. */
  private static final Map<String, Integer> WITH_OPTION =
      Map.ofEntries(
          Map.entry("contains", 3),
          Map.entry("starts-with", 3),
          Map.entry("ends-with", 3),
          Map.entry("substring-before", 3),
          Map.entry("substring-after", 3),
          Map.entry("deep-equal", 3),
          Map.entry("distinct-values", 2),
          Map.entry("min", 2),
          Map.entry("max", 2),
          Map.entry("serialize", 2));

  private StandardFunctions() {}

  private static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }

  static boolean isLeftOut(String name) {
    return LEFT_OUT.contains(name);
  }

  static boolean hasOption(String name, int arity) {
    return WITH_OPTION.getOrDefault(name, -1) == arity;
  }
}

package io.spinecut.formats.xml;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spells the characters of names with the fewer that the JDK's parser knows, which are those of XML
 * 1.0's fourth edition. An escape may start a name, or go on with one, just if its character may.
 */
final class NameEscapes {
  /** Rare numerals that are letters to every edition, and a middle dot that starts no name. */
  private static final String START = "\u3007\u3029";

  private static final String REST = "\u00b7\u3007\u3028";
  private static final Pattern ESCAPE =
      Pattern.compile("(?:" + START + "|" + REST + ")([0-9a-f]{5})");

  private NameEscapes() {}

  /** Escapes every such character outside ASCII, in a name or not. */
  static String apply(String text) {
    var escaped = new StringBuilder();
    text.codePoints()
        .forEach(codePoint -> {
          if (XmlCharacters.isWideNameStart(codePoint)) {
            escaped.append(START).append(HexFormat.of().toHexDigits(codePoint, 5));
          } else if (XmlCharacters.isWideNameRest(codePoint)) {
            escaped.append(REST).append(HexFormat.of().toHexDigits(codePoint, 5));
          } else {
            escaped.appendCodePoint(codePoint);
          }
        });
    return escaped.toString();
  }

  static String undo(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(found ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(found.group(1), 16))));
  }
}

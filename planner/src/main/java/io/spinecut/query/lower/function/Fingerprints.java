package io.spinecut.query.lower.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * SHA-256 hashes that are the same for items that are {@code deep-equal}. That of a subtree is made
 * from its leaves and the hashes of its other children, in one pass over what {@code serialize}
 * writes and without recursion. It is also tried on rows that aren't wanted, whose text is empty.
 */
final class Fingerprints {
  static final String NUMBER = "number";
  static final String STRING = "string";
  static final String BOOLEAN = "boolean";
  static final String NULL = "null";

  /** A longer numeral is no number to the engine either, and goes by its spelling. */
  private static final int LONGEST_NUMBER = 1024;

  private record Member(String name, String value) {}

  /** An array, an object or an element whose end is yet to come. */
  private static final class Open {
    final String kind;

    /** Attributes and an object's members, whose order doesn't count. */
    final List<Member> members = new ArrayList<>();

    final StringBuilder children = new StringBuilder();

    /** The prefixes that an element declares. */
    final List<String> declared = new ArrayList<>();

    /** An element's, or that of an object's next member. */
    String name = "";

    Open(String kind) {
      this.kind = kind;
    }

    String fingerprint() {
      StringBuilder all = new StringBuilder();
      members.sort(Comparator.comparing(Member::name));
      members.forEach(it -> all.append(delimited(it.name)).append(delimited(it.value)));
      return hash(kind, kind.equals("element") ? name : "", delimited(all.toString()) + children);
    }
  }

  private final String text;
  private final Deque<Open> open = new ArrayDeque<>(List.of(new Open("document")));

  /** By prefix, the innermost first. */
  private final Map<String, Deque<String>> namespaces = new HashMap<>();

  private int at;

  private Fingerprints(String text) {
    this.text = text;
  }

  static String nameOf(NodeKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  /** Of an atom, or of a node that has no children. */
  static String ofLeaf(String kind, String name, String value) {
    return hash(kind, name, kind.equals(NUMBER) ? canonical(value) : value);
  }

  /** Of an XML element or a JSON value. */
  static String ofSerialized(String text) {
    Fingerprints reader = new Fingerprints(text);
    while (reader.at < text.length()) {
      if (text.startsWith("<")) {
        reader.readXml();
      } else {
        reader.readJson();
      }
    }
    return reader.open.getLast().children.toString();
  }

  /** A JSON document is its value, but one of XML is not its element. */
  static String ofDocument(String text) {
    return text.startsWith("<") ? hash("document", "", ofSerialized(text)) : ofSerialized(text);
  }

  private static String canonical(String numeral) {
    try {
      return numeral.length() > LONGEST_NUMBER
          ? numeral
          : new BigDecimal(numeral).stripTrailingZeros().toString();
    } catch (NumberFormatException | ArithmeticException _) {
      return numeral;
    }
  }

  private static String delimited(String part) {
    return part.length() + ":" + part;
  }

  private static String hash(String kind, String name, String value) {
    try {
      byte[] all = (delimited(kind) + delimited(name) + value).getBytes(UTF_8);
      return Base64.getEncoder()
          .withoutPadding()
          .encodeToString(MessageDigest.getInstance("SHA-256").digest(all));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private void add(String fingerprint) {
    Open parent = open.getFirst();
    if (parent.kind.equals("object")) {
      parent.members.add(new Member(parent.name, fingerprint));
    } else {
      parent.children.append(fingerprint);
    }
  }

  /** Inside a subtree it needs no hash of its own. No hash starts with a space. */
  private void addLeaf(String kind, String value) {
    add(
        open.size() == 1
            ? ofLeaf(kind, "", value)
            : " " + kind + delimited(kind.equals(NUMBER) ? canonical(value) : value));
  }

  private void close() {
    Open closed = open.pop();
    closed.declared.forEach(prefix -> uris(prefix).pop());
    add(closed.fingerprint());
  }

  /** Takes the text up to one of some characters, or to the end. */
  private String until(String ends) {
    int start = at;
    while (at < text.length() && ends.indexOf(text.charAt(at)) < 0) {
      at++;
    }
    return text.substring(start, at);
  }

  private void readJson() {
    char first = text.charAt(at);
    switch (first) {
      case '{', '[' -> open.push(new Open(first == '{' ? "object" : "array"));
      case '}', ']' -> close();
      case ',', ':' -> {}
      case '"' -> {
        String string = readString();
        if (text.startsWith(":", at + 1)) {
          open.getFirst().name = string;
        } else {
          addLeaf(STRING, string);
        }
      }
      default -> {
        String word = until(",]}");
        if (word.equals("null")) {
          addLeaf(NULL, "");
        } else {
          addLeaf(first == 't' || first == 'f' ? BOOLEAN : NUMBER, word);
        }
        return;
      }
    }
    at++;
  }

  /** From its opening quotation mark to its closing one. */
  private String readString() {
    at++;
    StringBuilder string = new StringBuilder(until("\"\\"));
    while (text.charAt(at) == '\\') {
      char escaped = text.charAt(at + 1);
      at += 2;
      if (escaped == 'u') {
        string.append((char) Integer.parseInt(text, at, at + 4, 16));
        at += 4;
      } else {
        int control = "bfnrt".indexOf(escaped);
        string.append(control < 0 ? escaped : "\b\f\n\r\t".charAt(control));
      }
      string.append(until("\"\\"));
    }
    return string.toString();
  }

  /** Equal texts are always escaped alike, so they are hashed as they are written. */
  private void readXml() {
    if (text.charAt(at) != '<') {
      addLeaf("text", until("<"));
    } else if (text.startsWith("<!--", at)) {
      skipPast("-->", 4);
    } else if (text.startsWith("<?", at)) {
      skipPast("?>", 2);
    } else if (text.startsWith("</", at)) {
      skipPast(">", 2);
      close();
    } else {
      readStartTag();
    }
  }

  private void skipPast(String end, int opening) {
    at = text.indexOf(end, at + opening) + end.length();
  }

  private void readStartTag() {
    Open element = new Open("element");
    at++;
    String name = until(" />");
    List<Member> attributes = new ArrayList<>();
    while (text.charAt(at) == ' ') {
      at++;
      String attribute = until("=");
      at += 2;
      String value = until("\"");
      at++;
      if (attribute.equals("xmlns") || attribute.startsWith("xmlns:")) {
        String prefix = attribute.equals("xmlns") ? "" : attribute.substring("xmlns:".length());
        element.declared.add(prefix);
        // A long URI would be read again for each name.
        uris(prefix).push(value.isEmpty() ? "" : hash("namespace", "", value));
      } else {
        attributes.add(new Member(attribute, value));
      }
    }
    element.name = expanded(name);
    for (Member each : attributes) {
      element.members.add(
          new Member(each.name.contains(":") ? expanded(each.name) : each.name, each.value));
    }
    open.push(element);
    if (text.charAt(at) == '/') {
      close();
    }
    skipPast(">", 0);
  }

  private Deque<String> uris(String prefix) {
    return namespaces.computeIfAbsent(prefix, _ -> new ArrayDeque<>());
  }

  /** A prefix that isn't declared stays a part of the name. */
  private String expanded(String name) {
    int colon = name.indexOf(':');
    String uri = uris(name.substring(0, Math.max(0, colon))).peek();
    return uri == null || uri.isEmpty() ? name : "{" + uri + "}" + name.substring(colon + 1);
  }
}

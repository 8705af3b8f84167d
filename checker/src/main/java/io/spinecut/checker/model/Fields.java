package io.spinecut.checker.model;

import java.util.Comparator;
import java.util.Optional;

/**
 * What makes a node a record: a 64-bit {@code id} and a {@code note} before its children, and after
 * them a {@code v} of any JSON type, or none, and in some a {@code q}: a number, which may be
 * quoted. All follow from the node's tail.
 */
record Fields(long tail) {
  /** JSON's types, in the order of keys. Every value of XML is a string. */
  enum Type {
    NULL,
    NUMBER,
    BOOLEAN,
    STRING
  }

  /** A value as it sorts, groups and prints. */
  record Key(Type type, String text) implements Comparable<Key> {
    private static final Comparator<Key> ORDER =
        Comparator.comparing(Key::type)
            .thenComparingInt(key -> key.type == Type.NUMBER ? Integer.parseInt(key.text) : 0)
            .thenComparing(Key::text);

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }
  }

  long id() {
    return 1_234_567_890_123_456_789L + tail * 7_000_000_000_003L;
  }

  String note() {
    return "entry " + Long.toHexString(id()) + " is about topic" + tail % 200 + " alone";
  }

  /** As it is written, in XML too. */
  Optional<String> value() {
    long number = number();
    return switch ((int) (tail % 7)) {
      case 0 -> Optional.empty();
      case 1 -> Optional.of("null");
      case 2 -> Optional.of(Boolean.toString(number % 2 == 0));
      case 3 -> Optional.of(number + ".0");
      case 4 -> Optional.of("\"s" + number + "\"");
      default -> Optional.of(Long.toString(number));
    };
  }

  long number() {
    return tail / 7 % 120;
  }

  /** As {@code q} is written. XML has no quotes. */
  Optional<String> quantity(boolean json) {
    return switch ((int) (tail % 7)) {
      case 4 -> Optional.of(json ? "\"" + number() + "\"" : Long.toString(number()));
      case 5 -> Optional.of(Long.toString(number()));
      default -> Optional.empty();
    };
  }

  Optional<Key> key(boolean json) {
    return value().map(written -> json ? jsonKey(written) : new Key(Type.STRING, written));
  }

  private static Key jsonKey(String written) {
    return switch (written.charAt(0)) {
      case 'n' -> new Key(Type.NULL, written);
      case 't', 'f' -> new Key(Type.BOOLEAN, written);
      case '"' -> new Key(Type.STRING, written.replace("\"", ""));
      default -> new Key(Type.NUMBER, written.replace(".0", ""));
    };
  }

  String before(boolean json) {
    return (json ? "\"id\":%d,\"note\":\"%s\"," : "\n <id>%d</id>\n <note>%s</note>\n ")
        .formatted(id(), note());
  }

  String after(boolean json) {
    return member("v", value(), json) + member("q", quantity(json), json);
  }

  private static String member(String name, Optional<String> value, boolean json) {
    String form = json ? ",\"%s\":%s" : "\n <%1$s>%2$s</%1$s>\n";
    return value.map(written -> form.formatted(name, written)).orElse("");
  }
}

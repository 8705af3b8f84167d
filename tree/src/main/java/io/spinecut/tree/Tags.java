package io.spinecut.tree;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A label's kind and JSON type as one six-bit number. */
public final class Tags {
  private static final NodeKind[] KINDS = NodeKind.values();
  private static final JsonType[] TYPES = JsonType.values();
  private static final int TYPE_COUNT = TYPES.length;

  public static final int XML_ELEMENT = of(NodeKind.ELEMENT);
  public static final int ATTRIBUTE = of(NodeKind.ATTRIBUTE);

  /** A namespace declaration, which has no kind and never becomes a label of a tile. */
  public static final int NAMESPACE = KINDS.length * TYPE_COUNT;

  private static final JsonType[] TYPE_OF_TAG = new JsonType[Long.SIZE];

  static {
    Arrays.setAll(TYPE_OF_TAG, tag -> TYPES[tag % TYPE_COUNT]);
  }

  private Tags() {}

  public static int of(NodeKind kind, JsonType type) {
    return kind.ordinal() * TYPE_COUNT + type.ordinal();
  }

  public static int of(NodeKind kind) {
    return of(kind, JsonType.NONE);
  }

  public static NodeKind kind(int tag) {
    return KINDS[tag / TYPE_COUNT];
  }

  public static JsonType type(int tag) {
    return TYPE_OF_TAG[tag];
  }

  /** A set of tags: those of any type with this kind. */
  public static long all(NodeKind kind) {
    return ((1L << TYPE_COUNT) - 1) << of(kind);
  }

  /** A set of tags: those of any kind with this type. */
  public static long all(JsonType type) {
    return Arrays.stream(KINDS).mapToLong(kind -> 1L << of(kind, type)).sum();
  }

  public static Label label(int tag, byte[] name, int start, int end) {
    return new Label(
        kind(tag), new String(name, start, end - start, StandardCharsets.UTF_8), type(tag));
  }
}

package io.spinecut.tree;

/**
 * A close that doesn't fit the node it closes. Kind and type must agree, and so must the name of an
 * XML element.
 *
 * @param open the label of the node
 * @param expected what the tokenizer said it must be
 * @param chunk the slice that said so
 * @param offset as the tokenizer gave it
 * @param line as the tokenizer gave it
 * @param required whether it came from {@link TokenSink#requireOuter} and not from a close
 */
public record Mismatch(
    Label open, Label expected, int chunk, long offset, long line, boolean required) {
  static boolean fits(Label open, Label expected) {
    boolean named = open.kind() == NodeKind.ELEMENT && open.type() == JsonType.NONE;
    return open.kind() == expected.kind()
        && open.type() == expected.type()
        && (!named || open.name().equals(expected.name()));
  }
}

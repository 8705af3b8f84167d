package io.spinecut.synthetic;

/**
 * Writes <code>{"l":"a","w":5,"c":[…]}</code>, where a leaf has no {@code c}. Deep shapes put
 * {@code w} after the children, so that a level's fields lie far apart.
 */
final class PlainJsonWriter extends ItemWriter {
  private static final long FIRST = TextBuffer.pack("{\"l\":\"");
  private static final long LATER = TextBuffer.pack(",{\"l\":\"");
  private static final long[] NAMES =
      Fields.NAMES.stream().mapToLong(name -> TextBuffer.pack(name + "\"")).toArray();
  private static final long WEIGHT = TextBuffer.pack(",\"w\":");
  private static final long CHILDREN = TextBuffer.pack(",\"c\":[");

  private final boolean weightLast;

  PlainJsonWriter(boolean weightLast, Fields fields, TextBuffer out) {
    super(fields, out);
    this.weightLast = weightLast;
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    out.reserve().packed(first ? FIRST : LATER).packed(NAMES[fields.name(id)]);
    if (!weightLast) {
      out.packed(WEIGHT).packed(weight(id));
    }
    if (!leaf) {
      out.packed(CHILDREN);
    }
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    if (!leaf) {
      out.reserve().character(']');
    }
    if (weightLast) {
      out.packed(WEIGHT).packed(weight(id));
    }
    out.character('}');
  }
}

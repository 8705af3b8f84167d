package io.spinecut.synthetic;

/** Writes {@code <a w="5">…</a>}, and a leaf as {@code <a w="5"/>}. */
final class PlainXmlWriter extends ItemWriter {
  private static final long[] STARTS =
      Fields.NAMES.stream().mapToLong(name -> TextBuffer.pack("<" + name + " w=\"")).toArray();
  private static final long[] ENDS =
      Fields.NAMES.stream().mapToLong(name -> TextBuffer.pack("</" + name + ">")).toArray();
  private static final long AFTER_LEAF = TextBuffer.pack("\"/>");
  private static final long AFTER_START = TextBuffer.pack("\">");

  PlainXmlWriter(Fields fields, TextBuffer out) {
    super(fields, out);
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    out.reserve().packed(STARTS[fields.name(id)]).packed(weight(id));
    out.packed(leaf ? AFTER_LEAF : AFTER_START);
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    if (!leaf) {
      out.reserve().packed(ENDS[fields.name(id)]);
    }
  }
}

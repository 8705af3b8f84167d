package io.spinecut.synthetic;

/** Writes records, versions and posts as XML. The score and the amount follow the children. */
final class RealisticXmlWriter extends ItemWriter {
  private final Shape shape;
  private final Schema schema;

  RealisticXmlWriter(Shape shape, Fields fields, TextBuffer out) {
    super(fields, out);
    this.shape = shape;
    this.schema = Schema.of(shape);
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    out.reserve();
    if (depth == 0 && shape.isList()) {
      out.character('<').ascii(schema.list()).character('>');
      return;
    }
    if (depth == 1 && shape == Shape.THREADS) {
      out.ascii("<thread lang=\"").ascii(language(id)).ascii("\">");
    }
    out.character('<').ascii(schema.item()).ascii(" id=\"").natural(id);
    out.ascii("\" status=\"").ascii(status(id)).ascii("\" author=\"").ascii(author(id));
    out.ascii("\"><text>");
    writeText(id);
    out.ascii("</text>");
    if (shape == Shape.VERSIONS) {
      writeCitations(id);
    } else if (shape == Shape.RECORDS) {
      writeExtras(id);
    }
  }

  private void writeCitations(long id) {
    for (int i = 0, count = fields.extraCount(id); i < count; i++) {
      out.ascii("<citation ref=\"").natural(fields.extraKey(id, i)).ascii("\"/>");
    }
  }

  private void writeExtras(long id) {
    out.ascii("<extra>");
    for (int i = 0, count = fields.extraCount(id); i < count; i++) {
      int key = fields.extraKey(id, i);
      out.ascii("<k").natural(key).character('>').natural(fields.extraValue(id, i));
      out.ascii("</k").natural(key).character('>');
    }
    out.ascii("</extra>");
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    out.reserve();
    if (depth == 0 && shape.isList()) {
      out.ascii("</").ascii(schema.list()).character('>');
      return;
    }
    out.ascii("<score>").packed(weight(id)).ascii("</score><amount>").fixed(fields.cents(id), 2);
    out.ascii("</amount></").ascii(schema.item()).character('>');
    if (depth == 1 && shape == Shape.THREADS) {
      out.ascii("</thread>");
    }
  }
}

package io.spinecut.synthetic;

/** Writes records, versions and posts as JSON. The score and the amount follow the children. */
final class RealisticJsonWriter extends ItemWriter {
  private final Shape shape;
  private final Schema schema;
  private final boolean lines;

  RealisticJsonWriter(Shape shape, boolean lines, Fields fields, TextBuffer out) {
    super(fields, out);
    this.shape = shape;
    this.schema = Schema.of(shape);
    this.lines = lines;
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    out.reserve();
    if (depth == 0 && shape.isList()) {
      out.ascii(lines ? "" : "[");
      return;
    }
    if (!first) {
      out.character(lines && depth == 1 ? '\n' : ',');
    }
    if (depth == 1 && shape == Shape.THREADS) {
      out.ascii("{\"lang\":\"").ascii(language(id)).ascii("\",\"replies\":[");
    }
    out.ascii("{\"id\":").natural(id).ascii(",\"status\":\"").ascii(status(id));
    out.ascii("\",\"author\":\"").ascii(author(id)).ascii("\",\"text\":\"");
    writeText(id);
    out.character('"');
    if (shape == Shape.VERSIONS) {
      writeCitations(id);
    } else if (shape == Shape.RECORDS) {
      writeExtras(id);
    }
    if (!leaf) {
      out.ascii(",\"").ascii(schema.children()).ascii("\":[");
    }
  }

  private void writeCitations(long id) {
    out.ascii(",\"citations\":[");
    for (int i = 0, count = fields.extraCount(id); i < count; i++) {
      out.ascii(i == 0 ? "" : ",").natural(fields.extraKey(id, i));
    }
    out.character(']');
  }

  private void writeExtras(long id) {
    out.ascii(",\"extra\":{");
    for (int i = 0, count = fields.extraCount(id); i < count; i++) {
      out.ascii(i == 0 ? "\"k" : ",\"k").natural(fields.extraKey(id, i));
      out.ascii("\":").natural(fields.extraValue(id, i));
    }
    out.character('}');
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    out.reserve();
    if (depth == 0 && shape.isList()) {
      out.character(lines ? '\n' : ']');
      return;
    }
    if (!leaf) {
      out.character(']');
    }
    out.ascii(",\"score\":").packed(weight(id)).ascii(",\"amount\":").fixed(fields.cents(id), 2);
    out.character('}');
    if (depth == 1 && shape == Shape.THREADS) {
      out.ascii("]}");
    }
  }
}

package io.spinecut.formats.xml;

import io.spinecut.formats.source.Output;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;

/** Writes nodes as XML that reads back as the same nodes. It keeps no stack. */
public final class XmlWriter implements DocumentVisitor {
  private static final String[] NO_ESCAPES = new String[128];
  private static final String[] TEXT_ESCAPES = new String[128];
  private static final String[] ATTRIBUTE_ESCAPES = attributeEscapes('"', "&quot;");
  private static final String[] IN_DOUBLE_QUOTES = attributeEscapes('"', "&#34;");
  private static final String[] IN_SINGLE_QUOTES = attributeEscapes('\'', "&#39;");

  static {
    TEXT_ESCAPES['&'] = "&amp;";
    TEXT_ESCAPES['<'] = "&lt;";
    TEXT_ESCAPES['\r'] = "&#13;";
    TEXT_ESCAPES['>'] = "&gt;";
  }

  /** Past this, a tag is spelled as briefly as any source could, and so keeps within the limit. */
  private static final int PLAIN_VALUE_BYTES = 1 << 10;

  private final Output out;
  private boolean inStartTag;
  private boolean inText;
  private int valueBytes;

  public XmlWriter(Output out) {
    this.out = out;
  }

  @Override
  public void open(Label label) {
    if (inStartTag) {
      out.write('>');
    }
    inStartTag = label.kind() == NodeKind.ELEMENT;
    valueBytes = 0;
    inText = label.kind() == NodeKind.TEXT;
    switch (label.kind()) {
      case ELEMENT -> out.write('<').write(label.name());
      case COMMENT -> out.write("<!--");
      case PROCESSING_INSTRUCTION -> out.write("<?").write(label.name()).write(' ');
      default -> {}
    }
  }

  @Override
  public void namespace(String name, Slice value) {
    attribute(name, value);
  }

  @Override
  public void attribute(String name, Slice value) {
    valueBytes += value.end() - value.start();
    String[] escapes = valueBytes <= PLAIN_VALUE_BYTES ? ATTRIBUTE_ESCAPES : briefest(value);
    char quote = escapes['"'] == null ? '\'' : '"';
    out.write(' ').write(name).write('=').write(quote).write(value, escapes).write(quote);
  }

  private static String[] briefest(Slice value) {
    int lead = 0;
    for (int at = value.start(); at < value.end(); at++) {
      byte next = value.bytes()[at];
      lead += next == '"' ? 1 : next == '\'' ? -1 : 0;
    }
    return lead > 0 ? IN_SINGLE_QUOTES : IN_DOUBLE_QUOTES;
  }

  private static String[] attributeEscapes(char quote, String reference) {
    String[] escapes = new String[128];
    escapes['&'] = "&amp;";
    escapes['<'] = "&lt;";
    escapes['\r'] = "&#13;";
    escapes['\t'] = "&#9;";
    escapes['\n'] = "&#10;";
    escapes[quote] = reference;
    return escapes;
  }

  @Override
  public void content(Slice part) {
    out.write(part, inText ? TEXT_ESCAPES : NO_ESCAPES);
  }

  @Override
  public void close(Label label) {
    switch (label.kind()) {
      case ELEMENT -> {
        if (inStartTag) {
          out.write('/').write('>');
        } else {
          out.write('<').write('/').write(label.name()).write('>');
        }
      }
      case COMMENT -> out.write("-->");
      case PROCESSING_INSTRUCTION -> out.write("?>");
      case DOCUMENT -> out.write('\n');
      default -> {}
    }
    inStartTag = false;
  }
}

package io.spinecut.reference.differential;

import io.spinecut.query.logical.Axis;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.tree.JsonType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Writes JSON records as an XML dump would: indented, with an array as a repeated element. */
final class XmlWriter {
  /** Indentation stops here, or a chain's text would be quadratic. */
  private static final int MAX_INDENT = 6;

  private final boolean attributes;
  private final StringBuilder xml = new StringBuilder();

  /** Elements and end tags that are still to be written. */
  private final Deque<Object> pending = new ArrayDeque<>();

  private record Element(String name, TreeNode value, int depth) {}

  /** With {@code attributes}, a scalar member is one unless its key has come before. */
  XmlWriter(boolean attributes) {
    this.attributes = attributes;
  }

  String write(TreeNode json) {
    pending.push(new Element("json", json.along(Axis.CHILD).getFirst(), 0));
    while (!pending.isEmpty()) {
      switch (pending.pop()) {
        case Element element -> write(element);
        case Object endTag -> xml.append(endTag);
      }
    }
    return xml.toString();
  }

  private void write(Element element) {
    if (element.value.jsonType() == JsonType.ARRAY) {
      for (TreeNode item : element.value.along(Axis.CHILD).reversed()) {
        pending.push(new Element(element.name, item, element.depth));
      }
      return;
    }
    String indent = "\n" + "  ".repeat(Math.min(element.depth, MAX_INDENT));
    String endTag = "</" + element.name + ">";
    xml.append(element.depth == 0 ? "" : indent).append('<').append(element.name);
    if (isScalar(element.value)) {
      xml.append('>').append(escaped(element.value)).append(endTag);
      return;
    }
    Set<String> keys = new HashSet<>();
    List<Element> children = new ArrayList<>();
    for (TreeNode member : element.value.along(Axis.CHILD)) {
      if (attributes && isScalar(member) && keys.add(member.name())) {
        xml.append(' ').append(member.name()).append("=\"").append(escaped(member)).append('"');
      } else {
        children.add(new Element(member.name(), member, element.depth + 1));
      }
    }
    xml.append('>');
    pending.push(children.isEmpty() ? endTag : indent + endTag);
    children.reversed().forEach(pending::push);
  }

  private static boolean isScalar(TreeNode value) {
    return value.jsonType() != JsonType.ARRAY && value.jsonType() != JsonType.OBJECT;
  }

  private static String escaped(TreeNode scalar) {
    return scalar.stringValue().replace("&", "&amp;").replace("<", "&lt;").replace("\"", "&quot;");
  }
}

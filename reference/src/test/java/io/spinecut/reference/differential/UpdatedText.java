package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.logical.Axis;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A random update of a document, and the text that it should leave, by a walk of the tree. */
final class UpdatedText {
  private static final List<String> STRINGS =
      List.of("", "x", "7", "-1.50", "a value that is long é€", "<&>", "2024-01-31");

  /** An expression, and the value that it has in XML and in JSON. */
  private record Value(String expression, String xml, String json) {}

  private final TreeNode document;
  private final boolean isXml;
  private final Set<Integer> deleted = new TreeSet<>();
  private final Map<Integer, Value> replaced = new TreeMap<>();

  /** The text must declare no namespaces. */
  UpdatedText(String text, Notation notation) {
    document = TreeReader.read(text.getBytes(UTF_8), notation);
    isXml = notation == Notation.XML;
  }

  /** The nodes that may be targets. */
  List<TreeNode> targets() {
    List<TreeNode> all = new ArrayList<>();
    for (TreeNode node : document.along(Axis.DESCENDANT)) {
      boolean isRoot =
          node.kind() == NodeKind.ELEMENT && node.along(Axis.PARENT).contains(document);
      if (!isRoot && (isXml || node.kind() != NodeKind.TEXT)) {
        all.add(node);
      }
      all.addAll(node.along(Axis.ATTRIBUTE));
    }
    return all;
  }

  UpdatedText delete(TreeNode node) {
    deleted.add(node.position());
    return this;
  }

  UpdatedText replace(TreeNode node, RandomGenerator random) {
    String text = STRINGS.get(random.nextInt(STRINGS.size()));
    replaced.put(
        node.position(),
        switch (random.nextInt(8)) {
          case 0 -> new Value("()", "", "null");
          case 1 -> new Value("1 = 1", "true", "true");
          case 2 -> new Value("999 * 1.5", "1498.5", "1498.5");
          default -> new Value("'" + text + "'", text, "\"" + text + "\"");
        });
    return this;
  }

  UpdatedText atRandom(RandomGenerator random) {
    List<TreeNode> targets = targets();
    int most = Math.min(200, 1 + targets.size() / random.nextInt(1, 12));
    for (int left = targets.isEmpty() ? 0 : random.nextInt(1, most + 1); left > 0; left--) {
      TreeNode node = targets.get(random.nextInt(targets.size()));
      var _ = random.nextInt(3) > 0 ? delete(node) : replace(node, random);
    }
    return this;
  }

  String query() {
    List<String> changes = new ArrayList<>(List.of("delete nodes " + nodes(deleted)));
    replaced.keySet().stream()
        .collect(Collectors.groupingBy(replaced::get, LinkedHashMap::new, Collectors.toList()))
        .forEach((value, positions) ->
            changes.add(
                "for $n in %s return replace value of node $n with %s"
                    .formatted(nodes(positions), value.expression)));
    return String.join(",\n", changes);
  }

  private static String nodes(Collection<Integer> positions) {
    return "(//node() | //@*)[position() = (%s)]"
        .formatted(positions.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  String text(Notation notation) {
    if (isXml) {
      return children(document);
    }
    TreeNode root = document.along(Axis.CHILD).getFirst();
    return notation == Notation.JSON
        ? json(root)
        : kept(root, Axis.CHILD).map(it -> json(it) + "\n").collect(Collectors.joining()) + "\n";
  }

  private Stream<TreeNode> kept(TreeNode node, Axis axis) {
    return node.along(axis).stream().filter(it -> !deleted.contains(it.position()));
  }

  private String children(TreeNode node) {
    return kept(node, Axis.CHILD).map(this::xml).collect(Collectors.joining());
  }

  private String xml(TreeNode node) {
    Value value = replaced.get(node.position());
    String content = value == null ? node.stringValue() : value.xml;
    return switch (node.kind()) {
      case ELEMENT ->
          "<%s%s>%s</%1$s>"
              .formatted(
                  node.name(),
                  kept(node, Axis.ATTRIBUTE).map(this::xml).collect(Collectors.joining()),
                  value == null ? children(node) : escaped(content));
      case ATTRIBUTE -> " %s='%s'".formatted(node.name(), escaped(content));
      case COMMENT -> "<!--" + content + "-->";
      case PROCESSING_INSTRUCTION -> "<?" + node.name() + " " + content + "?>";
      default -> escaped(content);
    };
  }

  private static String escaped(String text) {
    return spelled(text, "<>&'", "&#%d;");
  }

  private String json(TreeNode node) {
    if (replaced.get(node.position()) instanceof Value value) {
      return value.json;
    }
    return switch (node.jsonType()) {
      case OBJECT ->
          kept(node, Axis.CHILD)
              .map(it -> quoted(it.name()) + ":" + json(it))
              .collect(Collectors.joining(",", "{", "}"));
      case ARRAY ->
          kept(node, Axis.CHILD).map(this::json).collect(Collectors.joining(",", "[", "]"));
      case STRING -> quoted(node.stringValue());
      case NULL -> "null";
      default -> node.stringValue();
    };
  }

  private static String quoted(String text) {
    return "\"" + spelled(text, "\"\\", "\\u%04x") + "\"";
  }

  private static String spelled(String text, String marks, String escape) {
    return text.codePoints()
        .mapToObj(it ->
            it < ' ' || marks.indexOf(it) >= 0 ? escape.formatted(it) : Character.toString(it))
        .collect(Collectors.joining());
  }
}

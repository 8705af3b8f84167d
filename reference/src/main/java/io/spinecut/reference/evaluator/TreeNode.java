package io.spinecut.reference.evaluator;

import static java.util.stream.Collectors.joining;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node of a document in memory. {@link TreeBuilder} makes them. */
public final class TreeNode {
  final NodeKind kind;
  final String name;
  final JsonType jsonType;
  final @Nullable TreeNode parent;
  final int position;
  final int depth;
  final List<TreeNode> attributes = new ArrayList<>(0);
  final List<TreeNode> children = new ArrayList<>(0);
  String content = "";
  Map<String, String> declarations = Map.of();

  /** The position after the last node below this one. */
  int end;

  /** Every node of the document, attributes included, by position. */
  private final List<TreeNode> document;

  private final Map<NodeTest, List<TreeNode>> nodesByTest;

  private record Naming(DocumentList.Entry version, int index, List<TreeNode> all) {}

  private @Nullable Naming naming;

  TreeNode(NodeKind kind, String name, JsonType jsonType, @Nullable TreeNode parent) {
    this.kind = kind;
    this.name = name;
    this.jsonType = jsonType;
    this.parent = parent;
    this.document = parent == null ? new ArrayList<>() : parent.document;
    this.nodesByTest = parent == null ? new ConcurrentHashMap<>() : parent.nodesByTest;
    this.depth = parent == null ? 0 : parent.depth + 1;
    this.position = document.size();
    this.end = position + 1;
    document.add(this);
  }

  public NodeKind kind() {
    return kind;
  }

  public String name() {
    return name;
  }

  public JsonType jsonType() {
    return jsonType;
  }

  /** Its place in document order, attributes included. The document node is 0. */
  public int position() {
    return position;
  }

  /** The node of this one's document that has the given position. */
  public TreeNode nodeAt(int wanted) {
    return document.get(wanted);
  }

  public String stringValue() {
    if (kind != NodeKind.DOCUMENT && kind != NodeKind.ELEMENT) {
      return content;
    }
    return range(position, end)
        .filter(node -> node.kind == NodeKind.TEXT)
        .map(node -> node.content)
        .collect(joining());
  }

  /** The nodes on an axis, in the axis's own direction. */
  public List<TreeNode> along(Axis axis) {
    return switch (axis) {
      case SELF -> List.of(this);
      case CHILD -> children;
      case ATTRIBUTE -> attributes;
      case PARENT -> parent == null ? List.of() : List.of(parent);
      case DESCENDANT -> range(position + 1, end).toList();
      case DESCENDANT_OR_SELF -> Stream.concat(Stream.of(this), range(position + 1, end)).toList();
      case ANCESTOR -> upFrom(parent);
      case ANCESTOR_OR_SELF -> upFrom(this);
      case FOLLOWING, PRECEDING -> along(axis, NodeTest.ANY);
      case FOLLOWING_SIBLING -> siblings().filter(node -> node.position > position).toList();
      case PRECEDING_SIBLING ->
          siblings().filter(node -> node.position < position).toList().reversed();
    };
  }

  /** The nodes on an axis that pass a test. The two long axes read a list of those that do. */
  List<TreeNode> along(Axis axis, NodeTest test) {
    Predicate<TreeNode> passes = node -> test.matches(node.kind, node.name);
    if (axis != Axis.FOLLOWING && axis != Axis.PRECEDING) {
      return along(axis).stream().filter(passes).toList();
    }
    Stream<TreeNode> passing =
        nodesByTest
            .computeIfAbsent(test, _ -> range(0, document.size()).filter(passes).toList())
            .stream();
    return axis == Axis.FOLLOWING
        ? passing.filter(node -> node.position >= end).toList()
        : passing.filter(node -> node.end <= position).toList().reversed();
  }

  /** Has a query on one of these document nodes see the others. A tree is in one such list. */
  public static void name(DocumentList list, List<TreeNode> documents) {
    for (int at = 0; at < documents.size(); at++) {
      documents.get(at).naming = new Naming(list.entries().get(at), at, documents);
    }
  }

  /** The nodes of all documents that a query on this one sees, in their order. */
  public List<TreeNode> documents() {
    return root().naming instanceof Naming known ? known.all : List.of(root());
  }

  /** Empty if the document has none. */
  String documentName() {
    return root().naming instanceof Naming known ? known.version.name() : "";
  }

  public DocumentList.Entry version() {
    if (!(root().naming instanceof Naming known)) {
      throw SpinecutException.invalid("UNSUPPORTED", "the document has no name");
    }
    return known.version;
  }

  /** Its place among the nodes of all those documents. */
  public long order() {
    return (root().naming instanceof Naming known ? (long) known.index << Integer.SIZE : 0)
        + position;
  }

  TreeNode root() {
    return document.getFirst();
  }

  void finish() {
    end = document.size();
  }

  private Stream<TreeNode> range(int from, int to) {
    return document.subList(from, to).stream().filter(node -> node.kind != NodeKind.ATTRIBUTE);
  }

  private Stream<TreeNode> siblings() {
    return parent == null || kind == NodeKind.ATTRIBUTE ? Stream.empty() : parent.children.stream();
  }

  private static List<TreeNode> upFrom(@Nullable TreeNode first) {
    List<TreeNode> nodes = new ArrayList<>();
    for (TreeNode node = first; node != null; node = node.parent) {
      nodes.add(node);
    }
    return nodes;
  }
}

package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Expr.SetOperator;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.function.Traits.Count;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.UnquotedCells;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.scalar.InDocuments;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.Serialization;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.tree.JsonType;
import java.util.function.BiFunction;

/** The functions of nodes as such, rather than of their values. */
final class NodeFunctions {
  private NodeFunctions() {}

  static void register(Library library) {
    library.addOfItem(
        "name", (context, value) -> text(context, value, (_, self) -> name(self, false)));
    library.addOfItem(
        "local-name", (context, value) -> text(context, value, (_, self) -> name(self, true)));
    library.addOfItem(
        "json-type", (context, value) -> text(context, value, NodeFunctions::jsonType));
    library.addOfItem(
        "has-children",
        (context, value) ->
            Truth.of(Atoms.truth(context, ofNode(context, value, NodeFunctions::hasChildren))));
    for (Declaring declaring : Declaring.values()) {
      library.add(
          declaring.function(),
          (context, value) ->
              Atoms.apply(
                  context,
                  ofNode(context, value, (inner, self) -> serialize(inner, self, declaring)),
                  (_, atom) -> Textual.of(Atoms.text(atom))));
    }
    library.addOfItem("base-uri", (context, value) -> documentName(context, value, Labels.ROWS));
    library.addOfItem(
        "document-uri", (context, value) -> documentName(context, value, Labels.DOCUMENT));
    library.addOfItem("root", NodeFunctions::root);
    library.addOfItem("path", NodePaths::path);
    library.add("outermost", (context, value) -> without(context, value, Reach.ANCESTOR));
    library.add("innermost", (context, value) -> without(context, value, Reach.DESCENDANT));
    library.declare(Traits.of(Takes.VALUES, Gives.STRING, Count.ONE), "json-type");
  }

  private static Atom ofNode(
      Context context, Value value, BiFunction<Context, Nodes, Atom> function) {
    return Singles.single(
        context,
        Mapping.map(
            context,
            value,
            (inner, item, _) -> function.apply(inner, NodeSets.nodes(inner, item))));
  }

  /** A string of at most one node, which is "" if there is none. */
  private static Atom text(
      Context context, Value value, BiFunction<Context, Nodes, Text> function) {
    Atom found = ofNode(context, value, (inner, self) -> Textual.of(function.apply(inner, self)));
    return Atoms.apply(context, found, (_, atom) -> Textual.of(Atoms.text(atom)));
  }

  static Text name(Nodes self, boolean local) {
    return self.attribute() == null
        ? new Text.Name(local)
        : Text.of(self.isOwnText() ? "" : Text.Name.of(local, self.attribute()));
  }

  private static Text jsonType(Context context, Nodes self) {
    return self.attribute() != null
        ? Text.of("")
        : Text.choose(UnquotedCells.rows(context), Text.of("string"), new Text.TypeName());
  }

  private static Atom hasChildren(Context context, Nodes self) {
    context.compilation().requireExpandedView();
    return Truth.of(Mask.of(Labels.CHILDREN).scan(Axis.CHILD));
  }

  static Atom serialize(Context context, Nodes self, Declaring declaring) {
    return serialize(context, self, declaring, "serialize");
  }

  /** The same for a function of another name, which its errors give. */
  static Atom serialize(Context context, Nodes self, Declaring declaring, String function) {
    boolean writes = function.equals("serialize");
    Mask containers = self.attribute() == null ? Mask.of(Labels.CONTAINERS) : Mask.NONE;
    context.check(
        containers.not(), "TYPE_ERROR", "serialize takes an element: use string() on other nodes");
    Mask asked = context.live().and(containers);
    Mask nested = asked.scan(Axis.ANCESTOR);
    context.check(
        nested,
        "NESTED_SUBTREES",
        writes
            ? "this node is inside another that is serialized, and writing each whole is quadratic: use outermost(...)"
            : "this node is inside another that %s takes, and reading each whole is quadratic: use outermost(...)"
                .formatted(function));
    boolean hasXml =
        context.compilation().profile().mayHaveType(Labels.ELEMENTS.toTest(), JsonType.NONE);
    var text =
        Serialization.of(
            asked.and(nested.not()).operator(),
            asked.labels().toTest(),
            context.compilation().profile(),
            Text.MAX_BYTES,
            UnquotedCells.below(context),
            hasXml ? declaring : Declaring.NOTHING);
    var tooLong = Strings.longerThan(Text.MAX_BYTES, text);
    context.check(
        Mask.of(tooLong),
        "STRING_TOO_LONG",
        writes
            ? "serialize gives at most " + Text.MAX_BYTES + " bytes: use export --path for any size"
            : "%s takes subtrees of at most %d bytes: compare their children"
                .formatted(function, Text.MAX_BYTES));
    return Textual.of(Text.of(Strings.choose(tooLong, Strings.EMPTY, text)));
  }

  /** The name of a node's document, if the node has one of some labels. */
  private static Atom documentName(Context context, Value value, Labels labels) {
    Atom name = Textual.of(Text.of(InDocuments.names(context.compilation().profile().documents())));
    return ofNode(context, value, (_, _) -> name.where(Mask.of(labels)));
  }

  private static Value root(Context context, Value value) {
    Nodes nodes = NodeSets.nodes(context, value);
    Singles.requireAtMostOne(context, value);
    return new Nodes(nodes.route().then(context.compilation().toOwnRoot()), null);
  }

  /** The nodes that see no other of them within reach. */
  private static Value without(Context context, Value value, Reach reach) {
    Nodes nodes = NodeSets.nodes(context, value);
    if (nodes.attribute() != null
        || nodes.route().isDownByLevels()
        || nodes.route().isFunctional()) {
      return nodes;
    }
    Link.Jump jump = nodes.route().absolute();
    if (jump == null) {
      Nodes seeing = nodes.along(nodes.route().then(Route.move(reach.inverse())));
      return NodeSets.combine(context, SetOperator.EXCEPT, nodes, seeing);
    }
    Mask rows = jump.rows().and(reach.gather(Gathers.ANY, jump.rows()).not());
    return nodes.along(Route.SELF.then(new Link.Jump(rows, false, true)));
  }
}

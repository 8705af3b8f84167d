package io.spinecut.query.lower;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.SetOperations;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.tree.NodeKind;
import java.util.List;

/**
 * Turns an axis and a node test into a route. In the stored view attributes and some text nodes
 * have no rows, so a step that could reach those asks for the expanded view, unless it names an
 * attribute or asks for the text of leaves.
 *
 * <p>A step that leads nowhere in one view has to do so in the other, since a query is accepted in
 * one and may run in either. Away from the root, a name that the document lacks still gets its
 * step, and tiles are ruled out for it.
 */
final class Steps {
  private static final Labels TEXTS = Labels.of(NodeKind.TEXT);

  private Steps() {}

  /** The nodes on the axis that pass, seen from one node with the given labels on its own row. */
  static Nodes step(Compilation compilation, Nodes self, Labels from, Axis axis, Labels test) {
    if (from.isEmpty()) {
      return new Nodes(Route.NOWHERE, null);
    }
    if (axis == Axis.SELF) {
      if (self.attribute() == null) {
        return self.where(keeping(from, test));
      }
      return test.meets(from) ? self : new Nodes(Route.NOWHERE, null);
    }
    if (self.attribute() != null) {
      return fromStoredAttribute(compilation, from, axis, test);
    }
    if (axis == Axis.ATTRIBUTE) {
      return attributes(compilation, test.and(Labels.ATTRIBUTES));
    }
    boolean climbs = axis == Axis.PARENT || axis == Axis.ANCESTOR || axis == Axis.ANCESTOR_OR_SELF;
    Labels others = test.and(climbs ? Labels.CONTAINERS : Labels.CHILDREN);
    if (others.meets(TEXTS) && !compilation.isExpanded() && compilation.mayOccur(TEXTS)) {
      if (axis == Axis.CHILD && others.equals(TEXTS)) {
        return new Nodes(Route.SELF.keep(Mask.hasOwnValue(from)), Nodes.OWN_TEXT);
      }
      compilation.requireExpandedView();
    }
    Route route =
        switch (axis) {
          case ANCESTOR_OR_SELF -> toward(Reach.ANCESTOR_OR_SELF, others.or(test.and(from)));
          case DESCENDANT_OR_SELF -> selfAndDescendants(test.and(from), others);
          // An attribute's row has sibling rows, but an attribute has no siblings.
          case PRECEDING_SIBLING, FOLLOWING_SIBLING ->
              Route.SELF
                  .keep(
                      compilation.isExpanded()
                          ? keeping(from, Labels.CHILDREN)
                          : Mask.of(from.meets(Labels.CHILDREN)))
                  .then(toward(Reach.valueOf(axis.name()), others));
          case FOLLOWING, PRECEDING ->
              compilation.namesDocuments()
                  ? withinDocument(axis, others)
                  : toward(Reach.valueOf(axis.name()), others);
          // A document has one root element.
          case CHILD ->
              Route.SELF
                  .then(
                      new Link.Move(
                          Reach.CHILD,
                          Labels.DOCUMENT.includes(from) && Labels.ELEMENTS.includes(others)))
                  .keep(Mask.of(others));
          default -> toward(Reach.valueOf(axis.name()), others);
        };
    return new Nodes(route, null);
  }

  /** The rows that pass, among those known to have certain labels. */
  private static Mask keeping(Labels known, Labels test) {
    return test.includes(known) ? Mask.ALL : Mask.of(test.and(known));
  }

  private static Route toward(Reach reach, Labels test) {
    return Route.move(reach).keep(Mask.of(test));
  }

  /** A plain scan for what follows or precedes would go on into the next document. */
  private static Route withinDocument(Axis axis, Labels test) {
    return toward(Reach.ANCESTOR_OR_SELF, Labels.CHILDREN.or(Labels.ATTRIBUTES))
        .then(
            Route.move(axis == Axis.FOLLOWING ? Reach.FOLLOWING_SIBLING : Reach.PRECEDING_SIBLING))
        .then(toward(Reach.DESCENDANT_OR_SELF, test));
  }

  private static Route selfAndDescendants(Labels self, Labels descendants) {
    if (!self.meets(Labels.ATTRIBUTES)) {
      return toward(Reach.DESCENDANT_OR_SELF, descendants.or(self));
    }
    Route below = toward(Reach.DESCENDANT, descendants);
    return SetOperations.fork(List.of(Route.SELF.keep(Mask.of(self)), below), true);
  }

  private static Nodes attributes(Compilation compilation, Labels test) {
    String name = test.exactName();
    if (test.isEmpty()) {
      return new Nodes(Route.NOWHERE, null);
    }
    if (!compilation.isExpanded() && name != null) {
      return new Nodes(Route.SELF.keep(Mask.hasAttribute(name)), name);
    }
    if (!compilation.isExpanded() && compilation.mayOccur(test)) {
      compilation.requireExpandedView();
    }
    return new Nodes(
        Route.SELF.then(new Link.Move(Reach.CHILD, name != null)).keep(Mask.of(test)), null);
  }

  /** The row in hand is the element's. */
  private static Nodes fromStoredAttribute(
      Compilation compilation, Labels from, Axis axis, Labels test) {
    if (axis == Axis.PARENT) {
      return new Nodes(Route.SELF.keep(keeping(Labels.ELEMENTS, test)), null);
    }
    if (axis != Axis.ANCESTOR && (axis != Axis.ANCESTOR_OR_SELF || test.meets(from))) {
      compilation.requireExpandedView();
    }
    return new Nodes(toward(Reach.ANCESTOR_OR_SELF, test.and(Labels.CONTAINERS)), null);
  }
}

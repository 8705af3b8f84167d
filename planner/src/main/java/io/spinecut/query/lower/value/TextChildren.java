package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.text.StringValues;
import io.spinecut.tree.NodeKind;
import java.util.List;

/**
 * The strings of a node's text children: a leaf's own value, or those of rows. Which blank ones are
 * among them depends on the view and the cut, so it serves only a test that those all fail.
 */
public final class TextChildren {
  /** Its name in a logical plan, which no query can write. */
  public static final String FUNCTION = "text children";

  private TextChildren() {}

  public static Value of(Context context, Value parents) {
    return Mapping.map(
        context, parents, (inner, item, _) -> ofNode(inner, NodeSets.nodes(inner, item)));
  }

  private static Value ofNode(Context context, Value.Nodes self) {
    Labels elements = context.labelsOf(self).and(Labels.ELEMENTS);
    Mask stored = Mask.of(Labels.of(NodeKind.TEXT)).and(Mask.of(StringValues.STORED_ROWS));
    var rows =
        new Value.Nodes(
            Route.SELF.keep(Mask.of(elements)).then(Route.move(Reach.CHILD)).keep(stored), null);
    Textual own = Textual.of(Text.of(Nodes.ownValue(elements.toTest())));
    return new Items(
        List.of(
            own.where(Mask.hasOwnValue(elements)),
            new Each(rows, Textual.of(Atoms.valueOf(context.enter(rows), rows.each()).text()))),
        false);
  }
}

package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the nodes of a stretch with the {@link Edits} applied. Texts that meet are not joined.
 * Every edit is checked, even inside a deleted node, so that no error depends on the cut.
 */
final class Editor implements DocumentVisitor {
  static final Label TEXT = new Label(NodeKind.TEXT, "", JsonType.NONE);

  private final StretchWalk walk;
  private final long pieceDepth;
  private final Edits.OfPiece edits;
  private final EditRules rules;
  private final DocumentVisitor out;
  private final Runnable onEdit;

  /** How many of the open nodes are left out. */
  private long dropped;

  /** The value of the innermost open node that stays, if that is replaced. */
  private Edits.@Nullable Value replacement;

  Editor(
      StretchWalk walk,
      long pieceDepth,
      Edits.OfPiece edits,
      EditRules rules,
      DocumentVisitor out,
      Runnable onEdit) {
    this.walk = walk;
    this.pieceDepth = pieceDepth;
    this.edits = edits;
    this.rules = rules;
    this.out = out;
    this.onEdit = onEdit;
  }

  /** Whether whatever comes next is left out. */
  boolean isDropping() {
    return dropped > 0 || replacement != null;
  }

  @Override
  public void open(Label label) {
    boolean isDeleted = edits.isDeleted(walk.node());
    Edits.Value value = edits.valueOf(walk.node());
    if (isDeleted || value != null) {
      check(label, value);
      onEdit.run();
    }
    if (isDropping()
        || isDeleted
        || (value != null && label.kind() == NodeKind.TEXT && value.text().length() == 0)) {
      dropped++;
    } else {
      replacement = value;
      out.open(value == null ? label : retyped(label, value));
    }
  }

  private void check(Label label, Edits.@Nullable Value value) {
    rules.requireTarget(label, pieceDepth + walk.level());
    if (edits.isReplacedTwice(walk.node())) {
      throw EditRules.conflict(label);
    }
    if (value != null) {
      rules.requireValue(label, value);
    }
  }

  private Label retyped(Label label, Edits.Value value) {
    return rules.isXml() ? label : new Label(label.kind(), label.name(), value.type());
  }

  @Override
  public void namespace(String name, Slice value) {
    if (dropped == 0) {
      out.namespace(name, value);
    }
  }

  @Override
  public void attribute(String name, Slice stored) {
    Edits.Value value = edits.valueOf(walk.node());
    if (value != null) {
      check(new Label(NodeKind.ATTRIBUTE, name, JsonType.NONE), value);
    }
    if (dropped == 0 && !edits.isDeleted(walk.node())) {
      out.attribute(name, value == null ? stored : value.text());
    }
  }

  @Override
  public void content(Slice part) {
    if (!isDropping()) {
      out.content(part);
    }
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    if (!isDropping()) {
      out.fragment(kind, part);
    }
  }

  @Override
  public void close(Label label) {
    if (dropped > 0) {
      dropped--;
    } else if (replacement instanceof Edits.Value value) {
      replacement = null;
      fill(label, value.text());
      out.close(retyped(label, value));
    } else {
      out.close(label);
    }
  }

  private void fill(Label label, Slice text) {
    if (text.length() == 0) {
      return;
    }
    if (label.kind() == NodeKind.ELEMENT) {
      out.open(TEXT);
      out.content(text);
      out.close(TEXT);
    } else {
      out.content(text);
    }
  }
}

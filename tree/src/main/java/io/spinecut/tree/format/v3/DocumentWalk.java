package io.spinecut.tree.format.v3;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Layout;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Streams a whole version in document order, holding one tile at a time. A part with something in
 * its hole is visited twice, up to the hole and from it on, so nothing is kept on any stack. It
 * checks every section, needed or not, so an export also shows that the copy it read is whole.
 */
public final class DocumentWalk {
  private static final LabelTest ANY = LabelTest.of(NodeKind.values());

  private final DocumentVisitor visitor;
  private final Slice value = new Slice();
  private int[] codes = {};
  private int[] openCodes = {};
  private long[] parentheses = {};
  private long[] valued = {};

  /** How much of a part to go through. */
  public enum Span {
    WHOLE,
    BEFORE_HOLE,
    AFTER_HOLE
  }

  private interface PartVisitor {
    void visit(int part, Span span);
  }

  private DocumentWalk(DocumentVisitor visitor) {
    this.visitor = visitor;
  }

  /**
   * The supplier is asked again on each return to a chunk, and only the latest chunk need stay
   * valid. The visitor must not open a tile.
   */
  public static void walk(
      Layout layout, IntFunction<? extends Chunk> chunks, DocumentVisitor visitor) {
    DocumentWalk walk = new DocumentWalk(visitor);
    walk.traverse(
        layout.skeleton(),
        Span.WHOLE,
        (number, pieceSpan) -> {
          Piece piece = chunks.apply(layout.chunkOf(number)).piece(layout.slotOf(number));
          walk.traverse(
              piece.skeleton(), pieceSpan, (part, span) -> walk.emit(piece.tile(part), span));
        });
  }

  /** Streams one piece, with nothing in its hole. */
  public static void walk(Piece piece, DocumentVisitor visitor) {
    walk(piece, Span.WHOLE, visitor);
  }

  /** The same for one side of its hole. All of a piece that has none counts as before it. */
  public static void walk(Piece piece, Span side, DocumentVisitor visitor) {
    DocumentWalk walk = new DocumentWalk(visitor);
    walk.traverse(
        piece.skeleton(),
        side,
        (part, span) -> {
          Extent extent = piece.skeleton().extent(part);
          boolean skipped =
              switch (span) {
                case WHOLE -> false;
                case BEFORE_HOLE ->
                    visitor.skips(extent.before(), extent.before() - extent.levels());
                case AFTER_HOLE -> visitor.skips(extent.after(), extent.after() + extent.levels());
              };
          if (!skipped) {
            walk.emit(piece.tile(part), span);
          }
        });
  }

  private void traverse(Skeleton skeleton, Span span, PartVisitor parts) {
    int hole = skeleton.hole();
    long[] nodes = nodesFrom(skeleton);
    int[] ends = ends(skeleton);
    int enclosing = span == Span.AFTER_HOLE ? skeleton.parent(hole) : -1;
    for (int part = span == Span.AFTER_HOLE ? hole + 1 : 0; part <= skeleton.size(); part++) {
      int parent = part < skeleton.size() ? skeleton.parent(part) : -1;
      for (; enclosing != parent; enclosing = skeleton.parent(enclosing)) {
        if (visitor.isDone()) {
          return;
        }
        parts.visit(enclosing, Span.AFTER_HOLE);
      }
      if (visitor.isDone() || (part == hole && span == Span.BEFORE_HOLE)) {
        return;
      }
      boolean closed = part < skeleton.size() && (hole < part || hole >= ends[part]);
      if (closed && visitor.skips(nodes[part] - nodes[ends[part]])) {
        part = ends[part] - 1;
        continue;
      }
      if (part + 1 < skeleton.size() && skeleton.parent(part + 1) == part) {
        parts.visit(part, Span.BEFORE_HOLE);
        enclosing = part;
      } else if (part == hole) {
        visitor.hole();
      } else if (part < skeleton.size()) {
        parts.visit(part, Span.WHOLE);
      }
    }
  }

  /** The nodes of each part and of all later ones. */
  private static long[] nodesFrom(Skeleton skeleton) {
    long[] nodes = new long[skeleton.size() + 1];
    for (int part = skeleton.size() - 1; part >= 0; part--) {
      nodes[part] =
          nodes[part + 1] + skeleton.extent(part).before() + skeleton.extent(part).after();
    }
    return nodes;
  }

  /** For each part, the first that comes after all that fills its hole. */
  private static int[] ends(Skeleton skeleton) {
    int[] ends = new int[skeleton.size()];
    for (int part = skeleton.size() - 1; part >= 0; part--) {
      ends[part] = Math.max(ends[part], part + 1);
      int parent = skeleton.parent(part);
      if (parent >= 0) {
        ends[parent] = Math.max(ends[parent], ends[part]);
      }
    }
    return ends;
  }

  private void emit(Tile stored, Span span) {
    Namespaces namespaces = Namespaces.none();
    if (stored instanceof StoredTile file) {
      file.sections.checkAll();
      namespaces = file.namespaces();
    }
    Tile tile = stored.expanded();
    int rows = tile.rows();
    if (codes.length < rows + 128) {
      codes = new int[2 * rows + 128];
      openCodes = new int[codes.length];
      parentheses = new long[Bits.words(2 * codes.length)];
      valued = new long[Bits.words(codes.length)];
    }
    List<Label> labels = tile.labels(codes);
    tile.parentheses(parentheses);
    ValueColumn values = tile.value(ANY);
    if (values != null) {
      values.present(valued);
    }
    boolean emitting = span != Span.AFTER_HOLE;
    for (int position = 0, row = 0, depth = 0, element = 0; position < 2 * rows; position++) {
      if (!Bits.get(parentheses, position)) {
        Label label = labels.get(openCodes[--depth]);
        if (emitting && label.kind().isNode() && label.kind() != NodeKind.ATTRIBUTE) {
          visitor.close(label);
        }
        continue;
      }
      Label label = labels.get(codes[row]);
      if (label.kind() == NodeKind.HOLE) {
        if (span == Span.BEFORE_HOLE) {
          return;
        }
        emitting = true;
      } else if (emitting) {
        value.clear();
        if (values != null && Bits.get(valued, row)) {
          values.read(row, value);
        }
        open(label);
      }
      if (label.kind() == NodeKind.ELEMENT) {
        while (namespaces.nextOf(element)) {
          if (emitting) {
            visitor.namespace(namespaces.name(), namespaces.value());
          }
        }
        element++;
      }
      openCodes[depth++] = codes[row++];
    }
  }

  private void open(Label label) {
    if (label.kind() == NodeKind.ATTRIBUTE) {
      visitor.attribute(label.name(), value);
      return;
    }
    if (label.kind().isNode()) {
      visitor.open(label);
    }
    if (value.length() > 0 && label.kind().isNode()) {
      visitor.content(value);
    } else if (value.length() > 0) {
      visitor.fragment(label.kind(), value);
    }
  }
}

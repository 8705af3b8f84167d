package io.spinecut.query.operator.item;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Searches;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Makes references to the nodes of a tile. */
final class NodeReader {
  private static final int MOST_BYTES = TileLimits.DEFAULT.fragmentBytes();

  private final Frame frame;

  /** The same, or for fields that of their parents. */
  private final Frame rows;

  private final Texts texts;
  private final Field.Whole whole;
  private final @Nullable Label member;
  private final long[] ranks;
  private final long[] expandedRanks;
  private final int expandedRows;
  private final int[] codes;
  private final List<Label> labels;
  private final @Nullable ValueColumn attributeValues;

  NodeReader(Frame frame, Field.NodeCase shown) {
    this.frame = frame;
    this.texts = frame.get(shown.column());
    this.whole = shown.whole();
    this.member = shown.member();
    ranks = frame.scratch().longs();
    frame.tile().ranks(ranks);
    rows = frame.owner() instanceof Frame owner ? owner : frame;
    Tile expanded = rows.tile().expanded();
    expandedRows = expanded.rows();
    Heap.expect((long) (Long.BYTES + Integer.BYTES) * expandedRows);
    expandedRanks = new long[expandedRows + 128];
    expanded.ranks(expandedRanks);
    codes = new int[expandedRows + 128];
    labels = expanded.labels(codes);
    attributeValues = expanded.value(LabelTest.of(NodeKind.ATTRIBUTE));
  }

  Datum read(int row) {
    int at = Searches.lastAtMost(expandedRanks, expandedRows, ranks[row]);
    int own = at;
    while (member != null && !isMember(labels.get(codes[at]), member)) {
      at++;
    }
    long position = Nodes.positionOf(frame, row) + expandedRanks[at] - expandedRanks[own];
    Label label = labels.get(codes[at]);
    var attributes = new LinkedHashMap<String, String>();
    Slice value = new Slice();
    boolean cut = false;
    if (label.kind() == NodeKind.ELEMENT && attributeValues != null) {
      for (at++; at < expandedRows && labels.get(codes[at]).kind() == NodeKind.ATTRIBUTE; at++) {
        attributeValues.read(at, value);
        boolean isCut = whole == Field.Whole.NOTHING && shorten(value);
        attributes.put(labels.get(codes[at]).name(), marked(value, isCut));
        cut |= isCut;
      }
    }
    texts.read(row, value);
    boolean leaf = whole == Field.Whole.EVERYTHING;
    // A check in the plan would write out every array and object, and not only a page's.
    if (leaf
        && (label.type() == JsonType.ARRAY
            || label.type() == JsonType.OBJECT
            || label.kind() == NodeKind.DOCUMENT)
        && value.length() > MOST_BYTES) {
      throw SpinecutException.invalid(
          "STRING_TOO_LONG",
          "a listed array or object has at most "
              + MOST_BYTES
              + " bytes: use export --path for any size");
    }
    boolean textIsCut = !leaf && shorten(value);
    return new Datum.Reference(
        new Answer.Node(
            DocumentList.withinDocument(position),
            frame.origin().depth()
                + rows.shape().depths()[row]
                + (rows == frame ? 0 : 1)
                + (member == null ? 0 : 1),
            label.kind().name().toLowerCase(Locale.ROOT).replace('_', '-'),
            label.name(),
            attributes,
            marked(value, textIsCut),
            label.type() == JsonType.NONE ? "" : label.type().name().toLowerCase(Locale.ROOT),
            cut || textIsCut,
            leaf));
  }

  private static boolean isMember(Label label, Label member) {
    return label.kind() == member.kind() && label.name().equals(member.name());
  }

  /** Narrows a text to the part that is shown, and says whether there was more. */
  private static boolean shorten(Slice text) {
    int characters = 0;
    for (int at = text.start(); at < text.end(); at++) {
      boolean startsCharacter = !Characters.isContinuation(text.bytes()[at]);
      if (startsCharacter && ++characters > Field.NodeCase.TEXT_CODE_POINTS) {
        text.set(text.bytes(), text.start(), at);
        return true;
      }
    }
    return false;
  }

  private static String marked(Slice text, boolean isCut) {
    return isCut ? text + "…" : text.toString();
  }
}

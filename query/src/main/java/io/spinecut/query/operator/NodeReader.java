package io.spinecut.query.operator;

import io.spinecut.query.Answer;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Searches;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.memory.Heap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Makes references to the nodes of a tile. */
final class NodeReader {
  private final Frame frame;
  private final Texts texts;
  private final long[] ranks;
  private final long[] expandedRanks;
  private final int expandedRows;
  private final int[] codes;
  private final List<Label> labels;
  private final @Nullable ValueColumn attributeValues;

  NodeReader(Frame frame, Texts texts) {
    this.frame = frame;
    this.texts = texts;
    ranks = frame.scratch().longs();
    frame.tile().ranks(ranks);
    Tile expanded = frame.tile().expanded();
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
    Label label = labels.get(codes[at]);
    var attributes = new LinkedHashMap<String, String>();
    Slice value = new Slice();
    if (label.kind() == NodeKind.ELEMENT && attributeValues != null) {
      for (at++; at < expandedRows && labels.get(codes[at]).kind() == NodeKind.ATTRIBUTE; at++) {
        attributeValues.read(at, value);
        attributes.put(labels.get(codes[at]).name(), capped(value));
      }
    }
    texts.read(row, value);
    return new Datum.Reference(
        new Answer.Node(
            Nodes.positionOf(frame, row),
            frame.origin().depth() + frame.shape().depths()[row],
            label.kind().name().toLowerCase(Locale.ROOT).replace('_', '-'),
            label.name(),
            attributes,
            capped(value)));
  }

  private static String capped(Slice text) {
    int end = Math.min(text.end(), text.start() + Field.NodeCase.TEXT_BYTES);
    String start = text.set(text.bytes(), text.start(), end).toString();
    int kept = Math.min(start.codePointCount(0, start.length()), Field.NodeCase.TEXT_CODE_POINTS);
    return start.substring(0, start.offsetByCodePoints(0, kept));
  }
}

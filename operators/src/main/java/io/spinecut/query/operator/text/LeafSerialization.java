package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Recording;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.UnquotedStrings;
import java.util.List;
import java.util.function.IntFunction;

/**
 * What a {@link Serialization} that declares nothing gives for elements without child rows. It
 * reads only their own columns, where that one expands the whole tile.
 */
final class LeafSerialization extends Operator<Texts> {
  private static final Label TEXT = new Label(NodeKind.TEXT, "", JsonType.NONE);

  private final Operator<long[]> wanted;
  private final Operator<Texts> values;
  private final UnquotedStrings unquoted;

  /** {@code values} has the wanted rows' own. */
  LeafSerialization(Operator<long[]> wanted, Operator<Texts> values, UnquotedStrings unquoted) {
    super(
        Scope.DOCUMENT,
        "serialization of leaves",
        unquoted.isEmpty() ? List.of() : List.of(unquoted),
        List.of(wanted, values));
    this.wanted = wanted;
    this.values = values;
    this.unquoted = unquoted;
  }

  @Override
  public Texts evaluate(Frame frame) {
    long[] rows = frame.get(wanted);
    return frame.scratch().isEmpty(rows)
        ? Texts.constant(frame.scratch(), new byte[0])
        : Texts.of(
            frame.scratch(), new KeptTexts(frame.scratch().rows(), rows, writer(frame)), false);
  }

  private IntFunction<byte[]> writer(Frame frame) {
    Tile tile = frame.tile();
    int[] codes = frame.scratch().ints();
    List<Label> stored = tile.labels(codes);
    Label[] labels = new Label[stored.size()];
    Texts own = frame.get(values);
    var player = Recording.Player.create();
    Slice value = new Slice();
    return row -> {
      if (labels[codes[row]] == null) {
        labels[codes[row]] = unquoted.read(frame::document, stored.get(codes[row]));
      }
      Label label = labels[codes[row]];
      DocumentVisitor writer = player.begin(label);
      writer.open(label);
      if (label.type() == JsonType.NONE) {
        tile.forEachAttribute(row, writer::attribute);
      }
      own.read(row, value);
      if (value.length() > 0) {
        writer.open(TEXT);
        writer.content(value);
        writer.close(TEXT);
      }
      writer.close(label);
      return player.end();
    };
  }
}

package io.spinecut.cluster.derive;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Routing;
import io.spinecut.query.UpdateQuery;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.splice.Edits;
import io.spinecut.tree.splice.NodeIndex;

/** An update's edits on their way to their chunks: a slot, a node, a type and a value. */
final class EditRecords {
  /** The type of a deletion, which has no value. */
  private static final JsonType DELETION = JsonType.NONE;

  private EditRecords() {}

  /** Sends each row of one of an {@link UpdateQuery}'s listings to the partition of its chunk. */
  static void route(Routing routing, Inlet rows, Scatter out) {
    NodeIndex index = NodeIndex.fromBytes(routing.getIndex().toByteArray());
    var nothing = Slice.of("");
    var receiver =
        new UpdateQuery.Receiver() {
          @Override
          public void delete(long position) {
            replace(position, DELETION, nothing);
          }

          @Override
          public void replace(long position, JsonType type, Slice text) {
            NodeIndex.Place place = index.place(position);
            out.number(place.slot())
                .number(place.node())
                .number(type.ordinal())
                .text(text.bytes(), text.start(), text.end())
                .sendTo(place.chunk());
          }
        };
    rows.forEachRow((row, _) -> UpdateQuery.read(row, routing.getDocument(), receiver));
  }

  static Edits read(Inlet partition) {
    JsonType[] types = JsonType.values();
    var edits = new Edits();
    var text = new Slice();
    for (RecordReader in = partition.records(); in.hasNext(); ) {
      int slot = in.smallNumber();
      int node = in.smallNumber();
      JsonType type = types[in.smallNumber()];
      int start = in.text();
      if (type == DELETION) {
        edits.delete(slot, node);
      } else {
        edits.replace(slot, node, type, text.set(in.bytes(), start, in.end()));
      }
    }
    return edits;
  }
}

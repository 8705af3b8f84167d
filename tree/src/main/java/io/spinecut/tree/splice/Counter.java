package io.spinecut.tree.splice;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Tally;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the nodes that it is shown as an ingest would, and their values. */
final class Counter implements DocumentVisitor {
  private static final int OPENS_PER_PAUSE = 4096;

  private final Counts counts;
  private final int longestValue;
  private final boolean joinsFragments;
  private final Runnable pause;
  private final Map<Label, Tally> tallies = new HashMap<>();
  private final Map<String, Tally> attributes = new HashMap<>();
  private final Numeral numeral = new Numeral();

  /** The start of the open node's content, which is enough to tell if it is a number. */
  private final ByteWriter start = new ByteWriter();

  private LongSupplier depth = () -> 0;
  private long opens;
  private long contentBytes;

  /** The node that was opened last, until anything closes, and while it may have a value. */
  private @Nullable Tally open;

  /** The element whose only child so far is the latest text. */
  private @Nullable Tally owner;

  /** {@code joinsFragments} if short content counts as a value though it comes in fragments. */
  Counter(Counts counts, int longestValue, boolean joinsFragments, Runnable pause) {
    this.counts = counts;
    this.longestValue = longestValue;
    this.joinsFragments = joinsFragments;
    this.pause = pause;
  }

  /** The next nodes come from this walk. */
  void follow(StretchWalk walk, long pieceDepth) {
    depth = () -> pieceDepth + walk.level();
  }

  /** Other nodes lie between the last one and the next. */
  @Override
  public void hole() {
    open = null;
    owner = null;
  }

  @Override
  public void open(Label label) {
    if (++opens % OPENS_PER_PAUSE == 0) {
      pause.run();
    }
    Tally tally = tallies.get(label);
    if (tally == null) {
      tally = counts.names().tallyAsListed(label);
      if (tallies.size() < OPENS_PER_PAUSE) {
        tallies.put(label, tally);
      }
    }
    tally.count++;
    if (label.kind() == NodeKind.ELEMENT) {
      counts.depths().add(depth.getAsLong());
    }
    owner = label.kind() == NodeKind.TEXT ? open : null;
    open = tally;
    start.clear();
    contentBytes = 0;
  }

  @Override
  public void attribute(String name, Slice value) {
    Tally tally = attributes.get(name);
    if (tally == null) {
      tally = counts.names().tallyAsListed(new Label(NodeKind.ATTRIBUTE, name, JsonType.NONE));
      if (attributes.size() < OPENS_PER_PAUSE) {
        attributes.put(name, tally);
      }
    }
    tally.count++;
    addValue(tally, numeral.scan(value.bytes(), value.start(), value.end()));
  }

  @Override
  public void content(Slice part) {
    contentBytes += part.length();
    int room = Numeral.MAX_BYTES + 1 - start.size();
    start.write(part.bytes(), part.start(), part.start() + Math.min(room, part.length()));
    if (contentBytes > longestValue) {
      hole();
    }
  }

  @Override
  public void fragment(NodeKind kind, Slice part) {
    if (joinsFragments) {
      content(part);
    } else {
      hole();
    }
  }

  @Override
  public void close(Label label) {
    Tally valued = open == null ? owner : open;
    if (valued != null && contentBytes > 0) {
      addValue(valued, numeral.scan(start.array(), 0, start.size()));
    }
    owner = open == null ? null : owner;
    open = null;
  }

  private void addValue(Tally tally, Numeral.Form form) {
    tally.values++;
    if (form == Numeral.Form.NARROW) {
      tally.numbers++;
      tally.include(numeral.unscaled(), numeral.scale());
    } else if (form == Numeral.Form.WIDE) {
      tally.numbers++;
      tally.include(numeral.value());
    }
  }
}

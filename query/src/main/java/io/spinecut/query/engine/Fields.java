package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Tile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames of the fields of the tile in hand. Only those that a plan may want are opened. */
final class Fields {
  private static final int NOT_SOUGHT = -2;

  private final TileFrame owner;
  private final Guesses guesses;
  private final Relevance relevance;
  private final List<LabelTest> named;

  /** By name of the plan: the tile's field, -1 if it has none, or {@link #NOT_SOUGHT}. */
  private final int[] fieldOfName;

  private final List<FieldFrame> frames = new ArrayList<>();
  private @Nullable FieldFrame[] byField = {};
  private @Nullable FieldFrame text;
  private int opened;
  private int count;
  private @Nullable Tile tile;

  Fields(TileFrame owner, Guesses guesses) {
    this.owner = owner;
    this.guesses = guesses;
    this.relevance = owner.relevance;
    this.named = relevance.named();
    this.fieldOfName = new int[named.size()];
  }

  void open(Tile next) {
    Arrays.fill(byField, 0, count, null);
    Arrays.fill(fieldOfName, NOT_SOUGHT);
    tile = next;
    count = next.fields();
    opened = 0;
    text = null;
    if (byField.length < count) {
      byField = new FieldFrame[2 * count];
    }
  }

  /** Moves on to a view with the same lanes, on some of the rows. */
  void narrow(Tile view) {
    tile = view;
    for (int field = 0; field < count; field++) {
      if (byField[field] instanceof FieldFrame frame) {
        frame.narrow(view.field(field));
      }
    }
    if (text != null) {
      text.narrow(view);
    }
  }

  /** Whether the tile may have a field in one of some classes. */
  boolean anyIn(long classes) {
    if (count == 0 || (classes & Relevance.OTHER_FIELDS) != 0) {
      return count > 0;
    }
    for (int names = namesIn(classes); names != 0; names &= names - 1) {
      if (find(Integer.numberOfTrailingZeros(names)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** The fields on which an operator isn't ruled out. */
  List<Frame> having(int id) {
    return having(id, relevance.present(id));
  }

  /** The same, of those in some classes. */
  List<Frame> having(int id, long classes) {
    boolean others = (classes & Relevance.OTHER_FIELDS) != 0;
    List<Frame> having = List.of();
    for (int names = count == 0 ? 0 : namesIn(others ? -1 : classes);
        names != 0;
        names &= names - 1) {
      int name = Integer.numberOfTrailingZeros(names);
      if (find(name) >= 0) {
        having = withUnlessRuledOut(frame(find(name), Relevance.fieldsNamed(name)), id, having);
      }
    }
    for (int field = 0; others && field < count; field++) {
      FieldFrame frame = frame(field, Relevance.OTHER_FIELDS);
      if (frame.classes() == Relevance.OTHER_FIELDS) {
        having = withUnlessRuledOut(frame, id, having);
      }
    }
    return having;
  }

  /** It may change a list of several frames. */
  private static List<Frame> withUnlessRuledOut(FieldFrame frame, int id, List<Frame> having) {
    if (frame.isRuledOut(id)) {
      return having;
    }
    if (having.isEmpty()) {
      return frame.alone;
    }
    List<Frame> more = having.size() == 1 ? new ArrayList<>(having) : having;
    more.add(frame);
    return more;
  }

  private int namesIn(long classes) {
    return Relevance.namesOfFields(classes) & ((1 << named.size()) - 1);
  }

  private int find(int name) {
    if (fieldOfName[name] == NOT_SOUGHT) {
      fieldOfName[name] = requireNonNull(tile).findField(named.get(name));
    }
    return fieldOfName[name];
  }

  /** As {@link Frame#fieldsLackSiblings}, for one of the plan's names. */
  boolean lackSiblings(LabelTest test, boolean holeCounts) {
    int name = named.indexOf(test);
    if (count == 0 || find(name) < 0) {
      return true;
    }
    long[] rows = owner.scratch().mask();
    owner.tile().select(test, rows);
    long[] parents =
        owner.shape().seeing(Axis.CHILD, holeCounts ? owner.shape().withHole(rows) : rows);
    return !owner.scratch().overlap(parents, frame(find(name), Relevance.fieldsNamed(name)).real());
  }

  boolean mayBeOnFoldedText(int id) {
    if ((relevance.present(id) & Relevance.FOLDED_TEXT) == 0
        || !requireNonNull(tile).hasFoldedText()) {
      return false;
    }
    if (text == null) {
      text = nextFrame(requireNonNull(tile), Relevance.FOLDED_TEXT);
    }
    return !text.isRuledOut(id);
  }

  private FieldFrame frame(int field, long classes) {
    FieldFrame frame = byField[field];
    if (frame == null) {
      frame = nextFrame(requireNonNull(tile).field(field), classes);
      byField[field] = frame;
    }
    return frame;
  }

  private FieldFrame nextFrame(Tile lane, long classes) {
    if (opened == frames.size()) {
      frames.add(new FieldFrame(owner, guesses));
    }
    FieldFrame frame = frames.get(opened++);
    frame.open(lane, classes);
    return frame;
  }
}

package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A few labels, or all of them once they are too many to list.
 *
 * @param listed null for all
 */
public record LabelSet(@Nullable List<Label> listed) {
  public static final LabelSet NONE = new LabelSet(List.of());
  public static final LabelSet ALL = new LabelSet(null);

  /** The most labels that are listed. */
  public static final int MAX_LABELS = 64;

  /** The set of some distinct labels. */
  public static LabelSet of(List<Label> labels) {
    return labels.size() <= MAX_LABELS && labels.stream().allMatch(Label::isShort)
        ? new LabelSet(List.copyOf(labels))
        : ALL;
  }

  public LabelSet or(LabelSet other) {
    if (listed == null || other.listed == null) {
      return ALL;
    }
    if (listed.containsAll(other.listed)) {
      return this;
    }
    SequencedSet<Label> both = new LinkedHashSet<>(listed);
    both.addAll(other.listed);
    return of(new ArrayList<>(both));
  }

  void write(ByteWriter out) {
    Label.writeAll(listed, out);
  }

  static LabelSet read(ByteReader in) {
    return new LabelSet(Label.readAll(in));
  }
}

package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels of some nodes of which each is the parent of the next.
 *
 * @param labels null if they are too many to list
 */
public record Lineage(@Nullable List<Label> labels) {
  public static final Lineage NONE = new Lineage(List.of());
  public static final Lineage UNKNOWN = new Lineage(null);

  /** The most levels that are listed. */
  public static final int MAX_LEVELS = 64;

  public static Lineage of(List<Label> labels) {
    return labels.size() <= MAX_LEVELS && labels.stream().allMatch(Label::isShort)
        ? new Lineage(List.copyOf(labels))
        : UNKNOWN;
  }

  /** These nodes, and then some below them. */
  public Lineage then(Lineage lower) {
    return labels == null || lower.labels == null
        ? UNKNOWN
        : of(Stream.concat(labels.stream(), lower.labels.stream()).toList());
  }

  public void write(ByteWriter out) {
    Label.writeAll(labels, out);
  }

  public static Lineage read(ByteReader in) {
    return new Lineage(Label.readAll(in));
  }
}

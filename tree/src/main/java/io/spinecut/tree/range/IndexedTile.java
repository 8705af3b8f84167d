package io.spinecut.tree.range;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.range.Bounds.Fact;
import io.spinecut.tree.range.Bounds.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some chunks as one unfolded tile that has only a synopsis, so that what skips tiles skips them
 * too. Whatever takes rows throws {@link NotIndexed}.
 */
public final class IndexedTile implements Tile {
  private static final Bounds ANYTHING = Bounds.anything();

  private final RangeIndex index;
  private final Ranges ranges;
  private final boolean isExpanded;
  private final boolean isNearTop;
  private final Map<Name, Bounds> asked;

  /** The chunks from one up to another. */
  public IndexedTile(RangeIndex index, int first, int end) {
    this(index, index.between(first, end), false, false, new HashMap<>());
  }

  private IndexedTile(
      RangeIndex index,
      Ranges ranges,
      boolean isExpanded,
      boolean isNearTop,
      Map<Name, Bounds> asked) {
    this.isNearTop = isNearTop;
    this.asked = asked;
    this.index = index;
    this.ranges = ranges;
    this.isExpanded = isExpanded;
  }

  /** The same with only the values that are {@linkplain Name#isNearTop near the top}. */
  public IndexedTile nearTop() {
    return new IndexedTile(index, ranges, isExpanded, true, asked);
  }

  /** Whether some of its chunks might have answered otherwise what it has been asked. */
  public boolean mayVary() {
    return asked.keySet().stream().anyMatch(index::tellsChunksApart);
  }

  /**
   * Whether all nodes that pass are stored as fields or attributes, and so have no such sibling.
   */
  public boolean areAllFolded(LabelTest test) {
    return !bounds(test).mayBe(Role.ROW, test.types());
  }

  private Bounds bounds(LabelTest test) {
    return bounds(test, /* nearTop= */ false);
  }

  private Bounds bounds(LabelTest test, boolean nearTop) {
    boolean isAttribute = test.kinds().contains(NodeKind.ATTRIBUTE);
    return test.name() != null
            && test.kinds().size() == 1
            && (isAttribute || test.kinds().contains(NodeKind.ELEMENT))
        ? asked.computeIfAbsent(new Name(isAttribute, test.name(), nearTop), ranges::of)
        : ANYTHING;
  }

  @Override
  public boolean mayHave(LabelTest test) {
    Bounds bounds = bounds(test);
    return bounds.mayBe(Role.ROW, test.types()) || bounds.mayBe(Role.FOLDED, test.types());
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return isExpanded ? mayHave(test) : bounds(test).mayBe(Role.PARENT, test.types());
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    return value(LabelTest.named(NodeKind.ATTRIBUTE, name));
  }

  @Override
  public @Nullable ValueColumn attribute(LabelTest named) {
    return value(named);
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    Bounds bounds = bounds(test, isNearTop);
    return bounds.mayHave(Fact.ANY_VALUE) ? new BoundedColumn(bounds) : null;
  }

  @Override
  public IndexedTile expanded() {
    return new IndexedTile(index, ranges, true, isNearTop, asked);
  }

  @Override
  public int rows() {
    throw new NotIndexed();
  }

  @Override
  public int hole() {
    throw new NotIndexed();
  }

  @Override
  public void parentheses(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public void roots(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public void holders(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public void select(LabelTest test, long[] into) {
    throw new NotIndexed();
  }

  @Override
  public Labels labels(int[] into) {
    throw new NotIndexed();
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    throw new NotIndexed();
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {
    throw new NotIndexed();
  }

  @Override
  public void ranks(long[] into) {
    throw new NotIndexed();
  }

  @Override
  public long rank(int row) {
    throw new NotIndexed();
  }
}

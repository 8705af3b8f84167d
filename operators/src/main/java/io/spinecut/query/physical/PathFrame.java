package io.spinecut.query.physical;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one of a tile's {@linkplain io.spinecut.tree.TilePaths paths}, on its {@link #real}
 * rows. Its shape has only roots and no hole, and its origin has the depth of those nodes. An
 * operator {@linkplain #isAbsent is absent} only if it is so on the whole tile.
 */
public interface PathFrame extends Frame {
  /** Null at the top of the tile. */
  @Nullable PathFrame parent();

  /** If not, it has the rows and the scratch of its parent, so columns pass as they are. */
  boolean repeats();

  /** Whether it stands for all below a closed path. Operators may only be ruled out on it. */
  boolean isRest();

  /** For a path that repeats. */
  Runs runs();

  /**
   * The paths of the nodes that these may see on an axis, but for those on which a column is ruled
   * out. It may be one of them.
   */
  List<PathFrame> seen(Axis axis, Operator<?> operator);

  /** Whether a column may be present on the tile's nodes that have no path, such as texts. */
  boolean mayBeOffPaths(Operator<?> operator);
}

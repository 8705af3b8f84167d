package io.spinecut.query.physical;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Implemented by an operator that sees other rows and knows of {@link PathFrame}s. On those its
 * {@link Operator#isRuledOut} is always right, and its column is if it has {@link #sources}.
 * Otherwise that may be anything, and a tile on which it matters isn't visited by paths.
 */
public interface FollowsPaths {
  /** The paths on which it needs its inputs, or null if it can't be evaluated on this one. */
  @Nullable List<PathFrame> sources(PathFrame path);

  /**
   * For a scan: whether a tile's summary is those of the paths that have its first input, side by
   * side in any order.
   */
  default boolean summarizesByPaths() {
    return false;
  }
}

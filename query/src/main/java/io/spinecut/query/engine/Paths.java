package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.TilePaths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the paths of the tile in hand. Only those that a plan may want are opened.
 *
 * <p>The elements below a closed path count as one more, its <i>rest</i>, which may have any name
 * and see itself on any axis. Operators can be ruled out on it, but not evaluated.
 */
final class Paths {
  /** In place of a class, which no path has. */
  private static final int REST = NodeKind.HOLE.ordinal();

  private final TileFrame whole;
  private final Graph graph;
  private final Guesses guesses;
  private final List<OnePathFrame> frames = new ArrayList<>();

  /** By class of {@link Relevance}, its first path or -1. */
  private final int[] firstInClass = new int[Integer.SIZE];

  // By path.
  private int[] nextInClass = {};
  private int[] classOf = {};
  private int[] parents = {};
  private @Nullable OnePathFrame[] byPath = {};

  private @Nullable TilePaths stored;
  private int listed;
  private int classes;
  private int opened;

  /** The rows of all the frames that have work. */
  private long cells;

  Paths(TileFrame whole, Guesses guesses) {
    this.whole = whole;
    this.graph = whole.graph;
    this.guesses = guesses;
  }

  void open(TilePaths next) {
    listed = next.size();
    if (byPath.length < 2 * listed) {
      byPath = new OnePathFrame[3 * listed];
      nextInClass = new int[3 * listed];
      classOf = new int[3 * listed];
      parents = new int[3 * listed];
    }
    stored = next;
    opened = 0;
    int size = listed;
    for (int path = 0; path < listed; path++) {
      parents[path] = next.parent(path);
      classOf[path] = next.kind(path).ordinal();
      if (next.isClosed(path)) {
        parents[size] = path;
        classOf[size++] = REST;
      }
    }
    Arrays.fill(byPath, 0, size, null);
    List<LabelTest> named = whole.relevance.named();
    for (int name = 0; name < named.size(); name++) {
      LabelTest test = named.get(name);
      for (int path = next.next(test, 0); path >= 0; path = next.next(test, path + 1)) {
        classOf[path] = Relevance.FIRST_NAME + name;
      }
    }
    Arrays.fill(firstInClass, -1);
    classes = 0;
    for (int path = size - 1; path >= 0; path--) {
      nextInClass[path] = firstInClass[classOf[path]];
      firstInClass[classOf[path]] = path;
      classes |= 1 << classOf[path];
    }
    classes &= ~(1 << NodeKind.ATTRIBUTE.ordinal());
  }

  TilePaths stored() {
    return requireNonNull(stored);
  }

  /** Starts to ask what is served in another world. */
  void forgetVisits() {
    frames.subList(0, opened).forEach(frame -> frame.visited.clear());
    cells = 0;
  }

  long cells() {
    return cells;
  }

  /** Whether an operator, and all that it needs, can be evaluated wherever it is present. */
  boolean serve(int id) {
    return !mayBeOff(id) && serve(having(id), id);
  }

  private boolean serve(List<PathFrame> some, int id) {
    for (PathFrame frame : some) {
      if (!serves((OnePathFrame) frame, id)) {
        return false;
      }
    }
    return true;
  }

  private boolean serveInputs(List<PathFrame> sources, int id) {
    for (int at = 0; at < graph.inputs(id).size() && !sources.isEmpty(); at++) {
      if (!serve(sources, graph.inputs(id).get(at))) {
        return false;
      }
    }
    return true;
  }

  private boolean serves(OnePathFrame frame, int id) {
    Operator<?> operator = graph.operator(id);
    if (frame.visited.get(id)
        || (operator.scope() == Operator.Scope.DOCUMENT && frame.isRuledOut(id))) {
      return true;
    }
    if (frame.isRest()) {
      return false;
    }
    cells += frame.visited.isEmpty() ? frame.scratch().rows() : 0;
    frame.visited.set(id);
    if (Sight.of(operator) != Sight.OWN_ROW) {
      return operator instanceof FollowsPaths follower
          && follower.sources(frame) instanceof List<PathFrame> sources
          && serveInputs(sources, id);
    }
    for (int input : graph.guards().farSighted[id]) {
      if (!serves(frame, input)) {
        return false;
      }
    }
    return true;
  }

  /** Whether an operator may be present on nodes that have no path. */
  boolean mayBeOff(int id) {
    return (whole.relevance.present(id) & Relevance.ROWS & ~Relevance.ON_PATHS) != 0
        && stored().hasOtherRows();
  }

  /** The paths on which an operator isn't ruled out. */
  List<PathFrame> having(int id) {
    return seen(-1, Axis.DESCENDANT, id);
  }

  /** Those of them that a path sees. */
  List<PathFrame> seen(int from, Axis axis, int id) {
    List<PathFrame> seen = List.of();
    long present = whole.relevance.present(id) & Relevance.ON_PATHS;
    int wanted = (int) present | ((present & Relevance.ELEMENTS) == 0 ? 0 : 1 << REST);
    for (int left = classes & wanted; left != 0; left &= left - 1) {
      for (int path = firstInClass[Integer.numberOfTrailingZeros(left)];
          path >= 0;
          path = nextInClass[path]) {
        if (sees(from, axis, path) && !frame(path).isRuledOut(id)) {
          seen = with(frame(path), seen);
        }
      }
    }
    return seen;
  }

  /** It may change a list of several frames. */
  private static List<PathFrame> with(OnePathFrame frame, List<PathFrame> others) {
    if (others.isEmpty()) {
      return frame.alone;
    }
    List<PathFrame> more = others.size() == 1 ? new ArrayList<>(others) : others;
    more.add(frame);
    return more;
  }

  private boolean sees(int from, Axis axis, int other) {
    if (from == other && from >= listed) {
      return true;
    }
    return switch (axis) {
      case PARENT -> parents[from] == other;
      case CHILD -> parents[other] == from;
      case ANCESTOR -> isAbove(other, from);
      case DESCENDANT -> from < 0 || isAbove(from, other);
      case PRECEDING_SIBLING, FOLLOWING_SIBLING ->
          parents[from] == parents[other]
              && (from != other || parents[from] < 0 || stored().repeats(from));
      case BEFORE, AFTER -> true;
    };
  }

  private boolean isAbove(int upper, int lower) {
    int path = parents[lower];
    while (path > upper) {
      path = parents[path];
    }
    return path == upper;
  }

  private OnePathFrame frame(int path) {
    OnePathFrame frame = byPath[path];
    if (frame == null) {
      OnePathFrame above = parents[path] < 0 ? null : frame(parents[path]);
      if (opened == frames.size()) {
        frames.add(new OnePathFrame(whole, this, guesses));
      }
      frame = frames.get(opened++);
      frame.open(path, path < listed ? 1L << classOf[path] : Relevance.ELEMENTS, above);
      byPath[path] = frame;
    }
    return frame;
  }
}

package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Tile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A worker's frame, which visits tiles. It leaves the work on one to its {@link Paths}, if it has
 * them and they serve. Otherwise it shows it as it is stored, with its fields as {@link
 * FieldFrame}s, unless an operator that has work there needs a row for each of them, they are too
 * many and too sparse, or none needs what lies below the roots.
 */
final class TileFrame extends MemoFrame {
  /**
   * A field's frame takes a cell for each row of the tile, however few have that field, and a cell
   * takes some bytes for each operator. So many cells may be empty.
   */
  private static final long MAX_IDLE_CELLS = 1 << 18;

  /** And so many for each node, since unfolding takes longer than those do. */
  private static final int CELLS_PER_NODE = 4;

  private final Guesses guesses;
  private final @Nullable Object[] results;
  private final List<@Nullable IntFunction<Boundary<Object>>> boundaries;
  private final Map<Integer, Object[]> summaries = new HashMap<>();
  private final Fields fields;
  private final Paths paths;

  /** Whether the sinks and scans that have work on this tile go by its paths. */
  private boolean isByPaths;

  /** By scan, whether no tile of this piece has anything around it or in it. */
  private final boolean[] isAlone;

  /** The {@link Prerequisites} by operator, and those found to be met or unmet in this tile. */
  private long @Nullable [] needs;

  /** The operators that have been asked if they keep to this tile's roots, and those that do. */
  private final BitSet askedAboutRoots = new BitSet();

  private final BitSet keptToRoots = new BitSet();

  private long met;
  private long unmet;
  private int world;
  private int possibleWorlds = Guesses.ANY_WORLD;
  private int part;
  private long[] runStarts = {};
  private @Nullable List<Label> rootLabels;
  private Origin origin = new Origin(0, 0, 0);
  private Extent extent = new Extent(0, 0, 0);
  private @Nullable Tile tile;
  private @Nullable Shape shape;

  TileFrame(Graph graph, Guesses guesses, @Nullable Object[] results, Scratch scratch) {
    this(graph, guesses, results, scratch, new byte[graph.size()]);
  }

  TileFrame(
      Graph graph, Guesses guesses, @Nullable Object[] results, Scratch scratch, byte[] never) {
    super(graph, guesses, scratch, never);
    this.guesses = guesses;
    this.results = results;
    this.boundaries = new ArrayList<>(Collections.nCopies(graph.size(), null));
    this.fields = new Fields(this, guesses);
    this.paths = new Paths(this, guesses);
    this.isAlone = new boolean[graph.size()];
  }

  /** Moves on to a piece. */
  void begin(Rim rim, long... starts) {
    rootLabels = rim.roots().listed();
    Arrays.fill(isAlone, false);
    needs = null;
    runStarts = starts;
  }

  @Override
  public long[] runStarts() {
    return runStarts;
  }

  /** Supplies a scan's boundary for each tile. */
  void learn(int scan, IntFunction<Boundary<Object>> byPart) {
    boundaries.set(scan, byPart);
    isAlone[scan] = false;
    needs = null;
  }

  /** The same for a boundary that all tiles have. */
  void learnForAll(int scan, Boundary<Object> boundary) {
    learn(scan, _ -> boundary);
    isAlone[scan] = boundary == graph.alone(scan);
  }

  boolean isAlone(int scan) {
    return isAlone[scan];
  }

  /** Supplies a scan's summary of each tile. */
  void learnSummaries(int scan, Object[] byPart) {
    summaries.put(scan, byPart);
  }

  /** Moves on to a tile, in the view given. */
  void open(int part, Tile tile, Origin origin, Extent extent) {
    this.part = part;
    this.origin = origin;
    this.extent = extent;
    show(tile);
  }

  private void show(Tile view) {
    scratch().reset(view.rows());
    forget();
    tile = view;
    shape = null;
    met = 0;
    unmet = 0;
    isByPaths = false;
    fields.open(view);
  }

  /** Shows the smallest view in which these sinks can be collected and scans summarized. */
  void chooseView(int[] targets) {
    tryPaths(targets);
    if (isByPaths || (tile().fields() == 0 && !tile().hasFoldedText())) {
      return;
    }
    // This comes first, since asking whether the stored view serves may evaluate a wildcard on it.
    long fieldsRead = mayWaste() ? fieldsRead(targets) : 0;
    if (isSparse(fieldsRead * tile().rows())) {
      show(tile().unfolded());
      return;
    }
    if (fieldsRead * scratch().excess() > MAX_IDLE_CELLS) {
      scratch().shrinkOnReset();
      show(tile());
    }
    boolean serves = true;
    for (world = 0; serves && world < guesses.worlds(); world++) {
      for (int at = 0; serves && mayBeIn(world) && at < targets.length; at++) {
        serves = isIdle(targets[at]) || servesFolded(targets[at]);
      }
    }
    world = 0;
    if (!serves) {
      show(tile().unfolded());
      return;
    }
    if (tile().hasFewRoots()
        && guesses.isEmpty()
        && haveWorkOnlyOnRoots(targets)
        && tile().onlyRoots() instanceof Tile roots) {
      scratch().reset(roots.rows());
      forgetColumns();
      tile = roots;
      shape = null;
      fields.narrow(roots);
    }
  }

  /** Goes by the paths if they serve. They aren't read if a prerequisite rules the tile out. */
  private void tryPaths(int[] targets) {
    boolean isOpen = false;
    boolean serves = tile().hasPaths();
    for (world = 0; serves && world < guesses.worlds(); world++) {
      paths.forgetVisits();
      for (int at = 0; serves && mayBeIn(world) && at < targets.length; at++) {
        int id = targets[at];
        int read = graph.isSink(id) ? id : inputByPaths(id);
        if (read < 0) {
          serves = graph.scan(id).isBlank(this);
          continue;
        }
        if (lacksPrerequisite(read, askableFirst(read)) || (graph.isSink(id) && isOfTile(id))) {
          continue;
        }
        if (!isOpen) {
          paths.open(tile().paths());
          isOpen = true;
        }
        serves = paths.serve(read) || lacksPrerequisite(read, -1);
      }
      serves &= !isSparse(paths.cells());
    }
    world = 0;
    isByPaths = serves && isOpen;
  }

  /** Whether a sink reads what the tile lists, and no node. */
  private boolean isOfTile(int sink) {
    return relevance.support(sink) instanceof Support.StoredRows;
  }

  /** The input of a scan whose summary is made path by path, or -1. */
  private int inputByPaths(int scan) {
    return graph.scan(scan) instanceof FollowsPaths follower && follower.summarizesByPaths()
        ? graph.inputs(scan).getFirst()
        : -1;
  }

  /** A scan's summary of the tile. */
  Object summarize(int id) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    int input = isByPaths ? inputByPaths(id) : -1;
    if (input < 0) {
      return scan.summarize(this);
    }
    Object summary = scan.empty();
    if (isIdle(id)) {
      return summary;
    }
    for (Frame path : paths.having(input)) {
      summary = scan.beside(summary, scan.summarize(path));
    }
    return summary;
  }

  /** Whether this frame's own rows may have something for a sink. */
  private boolean hasOnRows(int sink) {
    return (!isByPaths || isOfTile(sink)) && !isRuledOut(sink);
  }

  /** The frames of the fields or the paths that may. */
  private List<? extends Frame> othersHaving(int sink) {
    return isByPaths && !isOfTile(sink) ? paths.having(sink) : fields.having(sink);
  }

  private boolean mayWaste() {
    return relevance.readsOtherFields()
        && (long) tile().fields() * (tile().rows() + scratch().excess()) > MAX_IDLE_CELLS;
  }

  private int fieldsRead(int[] targets) {
    int most = 0;
    for (world = 0; world < guesses.worlds(); world++) {
      for (int at = 0; mayBeIn(world) && at < targets.length; at++) {
        most = isIdle(targets[at]) ? most : Math.max(most, fieldsRead(targets[at]));
      }
    }
    world = 0;
    return most;
  }

  /**
   * Whether so many cells are far more than the tile has rows once it is unfolded. There the
   * operators of each name that the plan has take a cell for every row.
   */
  private boolean isSparse(long cells) {
    if (cells <= MAX_IDLE_CELLS) {
      return false;
    }
    Tile unfolded = tile().unfolded();
    return cells
        > Math.max(CELLS_PER_NODE, relevance.named().stream().filter(unfolded::mayHave).count())
            * unfolded.rows();
  }

  /** The most fields on which a target, or an operator that it needs here, is evaluated. */
  private int fieldsRead(int target) {
    int most = graph.isSink(target) ? fields.having(target).size() : 0;
    BitSet needed = new BitSet();
    for (int id = target; id >= 0; id = needed.previousSetBit(id - 1)) {
      Operator<?> operator = graph.operator(id);
      boolean isHere = operator.scope() == Operator.Scope.DOCUMENT;
      if (id == target || !graph.isSink(id) && !(isHere && isAbsent(id))) {
        graph.inputs(id).forEach(needed::set);
        if (operator instanceof FarSighted far
            && far.inputOnFields() instanceof Operator<?> input) {
          most = Math.max(most, fieldsWith(input).size());
        }
      }
    }
    return most;
  }

  private boolean haveWorkOnlyOnRoots(int[] targets) {
    askedAboutRoots.clear();
    boolean haveWork = false;
    for (int target : targets) {
      if (!graph.isSink(target)) {
        return false;
      }
      if (lacksPrerequisite(target) || isAbsent(target)) {
        continue;
      }
      if (!isOnlyOnRoots(target)) {
        return false;
      }
      for (int id : graph.farSightedBelow(target)) {
        if (!((FarSighted) graph.operator(id)).evaluatesOnRoots(this)) {
          return false;
        }
      }
      haveWork = true;
    }
    return haveWork;
  }

  @Override
  public boolean isOnlyOnRoots(Operator<?> operator) {
    return isOnlyOnRoots(graph.id(operator));
  }

  private boolean isOnlyOnRoots(int id) {
    if (!keepsToRoots(id) || fields.mayBeOnFoldedText(id)) {
      return false;
    }
    for (Frame field : fields.having(id)) {
      if (!field.tile().isOnRoots()) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is empty on the other rows, whatever it is on fields. */
  private boolean keepsToRoots(int id) {
    if (!askedAboutRoots.get(id)) {
      askedAboutRoots.set(id);
      keptToRoots.set(
          id,
          isRuledOut(id)
              || (graph.operator(id) instanceof FarSighted far && far.keepsToRoots(this))
              || relevance.presence(id).isEmpty(this::keepsToRoots));
    }
    return keptToRoots.get(id);
  }

  /** Whether the synopsis shows that none of these has work here, in any world that is possible. */
  boolean isIdle(int[] targets) {
    tryPaths(targets);
    boolean idle = true;
    for (world = 0; idle && world < guesses.worlds(); world++) {
      for (int at = 0; idle && mayBeIn(world) && at < targets.length; at++) {
        idle = isIdle(targets[at]);
      }
    }
    world = 0;
    return idle;
  }

  private boolean isIdle(int target) {
    int input = isByPaths && !graph.isSink(target) ? inputByPaths(target) : -1;
    if (input >= 0) {
      return (needs()[input] & unmet) != 0 || paths.having(input).isEmpty();
    }
    return graph.isSink(target)
        ? lacksPrerequisite(target) || isAbsent(target)
        : graph.scan(target).isBlank(this);
  }

  private boolean servesFolded(int target) {
    boolean isSink = graph.isSink(target);
    if (isSink && fields.mayBeOnFoldedText(target)) {
      return false;
    }
    for (int id : graph.farSightedBelow(target)) {
      if (!((FarSighted) graph.operator(id)).evaluatesFolded(this)) {
        return false;
      }
    }
    return isSink || graph.scan(target).summarizesFolded(this);
  }

  /** Whether one question to the synopsis shows that the tile has nothing for a sink. */
  boolean lacksPrerequisite(int sink) {
    return (isByPaths && (needs()[sink] & unmet) == 0 && isAbsent(sink))
        || lacksPrerequisite(sink, -1);
  }

  /** The same, with only some of the {@link Prerequisites} to ask. */
  boolean lacksPrerequisite(int sink, long askable) {
    long needed = needs()[sink];
    for (long left = needed & askable & ~met;
        left != 0 && (needed & unmet) == 0;
        left &= left - 1) {
      if (isEmptyWhereWanted(graph.prerequisites().test(Long.numberOfTrailingZeros(left)))) {
        unmet |= Long.lowestOneBit(left);
      } else {
        met |= Long.lowestOneBit(left);
      }
    }
    return (needed & unmet) != 0;
  }

  private boolean isEmptyWhereWanted(int test) {
    long classes = relevance.wanted(test);
    return guesses.dependence(test) == 0
        && fields.having(test, classes).isEmpty()
        && ((classes & Relevance.FOLDED_TEXT) == 0 || !fields.mayBeOnFoldedText(test))
        && isRuledOut(test);
  }

  /**
   * The prerequisites to ask before the paths. A name may have a filter for each of those, of which
   * a look-up needs one. But a wildcard would open every path.
   */
  private long askableFirst(int sink) {
    long askable = needs()[sink];
    if ((relevance.present(sink) & Relevance.ELEMENTS) == Relevance.ELEMENTS) {
      return askable;
    }
    for (long left = askable & ~(met | unmet); left != 0; left &= left - 1) {
      long classes = relevance.wanted(graph.prerequisites().test(Long.numberOfTrailingZeros(left)));
      if (relevance.soleName(classes) instanceof LabelTest name && tile().hasColumnsByPath(name)) {
        askable ^= Long.lowestOneBit(left);
      }
    }
    return askable;
  }

  private long[] needs() {
    if (needs == null) {
      needs = graph.prerequisites().of(isAlone);
    }
    return needs;
  }

  /** Adds to a sink's partial result what the tile's rows and fields have for it. */
  Object collect(int id, Object partial) {
    if (lacksPrerequisite(id)) {
      return partial;
    }
    Sink<Object> sink = graph.sink(id);
    Object collected = hasOnRows(id) ? sink.collect(partial, rowsOf(sink)) : partial;
    for (Frame field : othersHaving(id)) {
      collected = sink.collect(collected, field.rowsOf(sink));
    }
    return collected;
  }

  /** The frames of the tile's rows and fields that may have something for a sink of nodes. */
  List<Frame> framesFor(int id) {
    List<Frame> frames = new ArrayList<>();
    if (!lacksPrerequisite(id)) {
      if (hasOnRows(id)) {
        frames.add(this);
      }
      frames.addAll(othersHaving(id));
    }
    return frames;
  }

  /** What a sink that keeps the best can't pass on the tile's rows and fields, if that is known. */
  @Nullable Object limit(int id, Sink.Extreme<Object> extreme) {
    Object limit = hasOnRows(id) ? extreme.limit(this) : graph.sink(id).start();
    for (Frame field : othersHaving(id)) {
      limit =
          limit != null && extreme.limit(field) instanceof Object other
              ? graph.sink(id).merge(limit, other)
              : null;
    }
    return limit;
  }

  /** Says, as a mask, which worlds the next tile may be in. */
  void restrict(int worlds) {
    possibleWorlds = worlds;
  }

  boolean mayBeIn(int candidate) {
    return (possibleWorlds >>> candidate & 1) != 0;
  }

  void enter(int world) {
    this.world = world;
  }

  @Override
  int world() {
    return world;
  }

  @Override
  long classes() {
    return Relevance.ROWS;
  }

  /** The rim lists the labels of the roots, which are one plane where labels are several. */
  @Override
  boolean areKnownToPass(LabelTest test, long[] rows) {
    if (rootLabels == null || !shape().hasFoundRoots() || tile().hole() >= 0) {
      return false;
    }
    for (Label label : rootLabels) {
      if (!test.matches(label)) {
        return false;
      }
    }
    return scratch().isWithin(rows, shape().roots());
  }

  @Override
  public List<Frame> fieldsWith(Operator<?> operator) {
    return fields.having(graph.id(operator));
  }

  @Override
  public boolean isWantedOnFields(Operator<?> operator) {
    return fields.anyIn(relevance.wanted(graph.id(operator)));
  }

  @Override
  public long[] wanting(Operator<?> operator) {
    long classes = relevance.wanted(graph.id(operator));
    // A node that is a field in the stored tile is a row in the unfolded one.
    List<LabelTest> names = relevance.namesOfRows(classes | classes >>> Integer.SIZE);
    if (names == null) {
      return real();
    }
    long[] rows = scratch().none();
    for (LabelTest name : names) {
      long[] named = scratch().mask();
      tile().select(name, named);
      rows = scratch().or(rows, named);
    }
    return rows;
  }

  @Override
  public boolean keepsToOneField(Operator<?> scan, Operator<?> input) {
    return soleName(scan, input) instanceof LabelTest name && !tile().mayHave(name);
  }

  @Override
  public boolean fieldsLackSiblings(Operator<?> scan, Operator<?> input, boolean holeCounts) {
    return soleName(scan, input) instanceof LabelTest name && fields.lackSiblings(name, holeCounts);
  }

  private @Nullable LabelTest soleName(Operator<?> scan, Operator<?> input) {
    return relevance.soleName(
        relevance.wanted(graph.id(scan)) | relevance.present(graph.id(input)));
  }

  @Override
  public boolean mayBeOnFoldedText(Operator<?> operator) {
    return fields.mayBeOnFoldedText(graph.id(operator));
  }

  @Override
  public boolean isAbsent(Operator<?> operator) {
    return isAbsent(graph.id(operator));
  }

  boolean isAbsent(int id) {
    if (isByPaths && graph.isSink(id)) {
      return !hasOnRows(id) && othersHaving(id).isEmpty();
    }
    return isRuledOut(id) && !fields.mayBeOnFoldedText(id) && fields.having(id).isEmpty();
  }

  @Override
  public long[] real() {
    return shape().real();
  }

  @Override
  public Tile tile() {
    return requireNonNull(tile);
  }

  @Override
  public Shape shape() {
    if (shape == null) {
      shape = new Shape(tile(), scratch());
    }
    return shape;
  }

  @Override
  public Origin origin() {
    return origin;
  }

  @Override
  public Extent extent() {
    return extent;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    int id = graph.id(homomorphism);
    return (Boundary<S>)
        (guesses.covers(id)
            ? guesses.boundary(id, world)
            : requireNonNull(boundaries.get(id)).apply(part));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <S> S summary(Homomorphism<S, ?> homomorphism) {
    return (S) requireNonNull(summaries.get(graph.id(homomorphism)))[part];
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) requireNonNull(results[graph.id(sink)]);
  }
}

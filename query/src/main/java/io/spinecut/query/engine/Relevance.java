package io.spinecut.query.engine;

import io.spinecut.query.physical.Crossing;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelSet;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Rim;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each operator of a plan, the nodes on which it may be <i>present</i>, and those on which its
 * value is <i>wanted</i>. Nodes fall into classes: one for each element name that the plan tests,
 * one for all other elements, and one for each other kind. A set of classes is a word, whose low
 * half is about stored rows and whose high half is about folded nodes.
 */
final class Relevance {
  static final int FIRST_NAME = NodeKind.values().length;

  /** Any more names count as other elements. */
  static final int MAX_NAMES = Integer.SIZE - FIRST_NAME;

  private static final long ALL = -1;
  static final long ROWS = ALL >>> Integer.SIZE;
  private static final long OTHER_ELEMENTS = 1L << NodeKind.ELEMENT.ordinal();
  static final long ELEMENTS = OTHER_ELEMENTS | ROWS & ALL << FIRST_NAME;
  private static final long TEXT = 1L << NodeKind.TEXT.ordinal();

  /** The classes of the rows that have a {@linkplain io.spinecut.tree.TilePaths path}. */
  static final long ON_PATHS =
      ELEMENTS | 1L << NodeKind.DOCUMENT.ordinal() | 1L << NodeKind.ATTRIBUTE.ordinal();

  static final long OTHER_FIELDS = OTHER_ELEMENTS << Integer.SIZE;
  static final long FOLDED_TEXT = TEXT << Integer.SIZE;

  private final Graph graph;
  private final List<String> names = new ArrayList<>();
  private final List<LabelTest> named = new ArrayList<>();
  private final Support[] supports;
  private final Presence[] presences;
  private final long[] present;
  private final long[] wanted;
  private final boolean readsOtherFields;

  /** By the classes on spines. */
  private final Map<Long, Edges> edges = new ConcurrentHashMap<>();

  Relevance(Graph graph, Predicate<LabelTest> mayOccur) {
    this.graph = graph;
    supports = new Support[graph.size()];
    presences = new Presence[graph.size()];
    present = new long[graph.size()];
    wanted = new long[graph.size()];
    for (int id = 0; id < graph.size(); id++) {
      readSupport(id);
      present[id] = isNowhere(id, mayOccur) ? 0 : supported(id, present);
    }
    for (int id = graph.size() - 1; id >= 0; id--) {
      passOnWanted(id);
    }
    readsOtherFields = IntStream.range(0, graph.size()).anyMatch(this::readsOtherFields);
  }

  private boolean readsOtherFields(int id) {
    Operator<?> operator = graph.operator(id);
    long read =
        operator instanceof FarSighted far && far.inputOnFields() instanceof Operator<?> input
            ? wanted[graph.id(input)]
            : graph.isSink(id) && operator.scope().isSpread() ? wanted[id] : 0;
    return (read & OTHER_FIELDS) != 0;
  }

  /** Whether the plan may be evaluated on fields that it doesn't name, as {@code *} is. */
  boolean readsOtherFields() {
    return readsOtherFields;
  }

  /** The rows of parts have no labels, so a sink of parts goes by the lists that they come from. */
  private void readSupport(int id) {
    Operator<?> operator = graph.operator(id);
    if (graph.isSink(id) && operator.scope() == Operator.Scope.PARTS) {
      supports[id] = Support.ANYWHERE;
      presences[id] = Presence.of(Support.within(0), graph.inputs(graph.id(Parts.under(operator))));
      return;
    }
    supports[id] = operator.support();
    presences[id] = Presence.of(supports[id], graph.inputs(id));
  }

  private boolean isNowhere(int id, Predicate<LabelTest> mayOccur) {
    Operator<?> operator = graph.operator(id);
    return operator instanceof Located located
            && located.needsNode() instanceof LabelTest test
            && !mayOccur.test(test)
        || operator instanceof FarSighted far
            && far.needsInputInTile()
            && present[graph.inputs(id).getFirst()] == 0;
  }

  /** Where an operator's support lets it be present, given where each of its inputs is. */
  long supported(int id, long[] present) {
    return switch (supports[id]) {
      case Support.StoredRows _ -> ROWS;
      case Support.Labelled(LabelTest test) -> classesOf(test);
      default -> presences[id].fold(Presence.Lattice.CLASSES, input -> present[input]);
    };
  }

  private void passOnWanted(int id) {
    Operator<?> operator = graph.operator(id);
    wanted[id] = (graph.isSink(id) ? ALL : wanted[id]) & present[id];
    if (wanted[id] == 0) {
      return;
    }
    long needed =
        switch (Sight.of(operator)) {
          case OWN_ROW -> wanted[id];
          case ROWS_ABOVE -> ROWS;
          case ANY_ROWS -> ALL;
        };
    List<Integer> inputs = graph.inputs(id);
    for (int at = 0; at < inputs.size(); at++) {
      boolean chosen = supports[id] instanceof Support.Choice && at == 1;
      wanted[inputs.get(at)] |= chosen ? needed & present[inputs.getFirst()] : needed;
    }
  }

  private long classesOf(LabelTest test) {
    String name = test.name();
    if (name != null
        && test.kinds().contains(NodeKind.ELEMENT)
        && !names.contains(name)
        && names.size() < MAX_NAMES) {
      names.add(name);
      named.add(LabelTest.named(NodeKind.ELEMENT, name));
    }
    long rows = 0;
    for (NodeKind kind : test.kinds()) {
      rows |= kind == NodeKind.ELEMENT && name == null ? ELEMENTS : classOf(kind, name);
    }
    return rows | (rows & (ELEMENTS | TEXT)) << Integer.SIZE;
  }

  private long classOf(NodeKind kind, @Nullable String name) {
    int index = kind == NodeKind.ELEMENT ? names.indexOf(name) : -1;
    return 1L << (index < 0 ? kind.ordinal() : FIRST_NAME + index);
  }

  /** The classes of stored rows with these labels, or of any for null. */
  long classesOf(@Nullable List<Label> labels) {
    if (labels == null) {
      return ROWS;
    }
    long classes = 0;
    for (Label label : labels) {
      classes |= classOf(label.kind(), label.name());
    }
    return classes;
  }

  /**
   * @param spinesAround the classes of the nodes above the holes of larger parts, if there are any
   */
  RimClasses classesOf(Rim rim, long spinesAround) {
    long spines = classesOf(rim.spines());
    return new RimClasses(
        classesOf(rim.roots()),
        spines,
        edges.computeIfAbsent(spines | spinesAround, all -> new Edges(graph, this, all)));
  }

  private long classesOf(LabelSet labels) {
    return classesOf(labels.listed());
  }

  record RimClasses(long roots, long spines, Edges edges) {}

  /** Whether a scan's result, where it is wanted, may depend on what lies across a rim. */
  boolean crosses(int scan, RimClasses rim) {
    List<Integer> inputs = graph.inputs(scan);
    long given = inputs.isEmpty() ? ALL : rim.edges.present(inputs.getFirst());
    long onEdges = rim.edges.wanted(scan);
    return wanted[scan] != 0
        && graph
            .scan(scan)
            .crosses(
                new Crossing(
                    (given & rim.roots) != 0,
                    (given & rim.spines) != 0,
                    (onEdges & rim.roots) != 0,
                    (onEdges & rim.spines) != 0,
                    onEdges != 0,
                    inputs.isEmpty() || rim.edges.isOnSpines(inputs.getLast())));
  }

  /** Tests for the element names that have a class of their own. */
  List<LabelTest> named() {
    return named;
  }

  /** Tests that pass just the stored rows of some classes, or null unless each class is a name. */
  @Nullable List<LabelTest> namesOfRows(long classes) {
    return (classes & ~(ALL << FIRST_NAME)) != 0
        ? null
        : IntStream.range(0, named.size())
            .filter(name -> (classes >>> (FIRST_NAME + name) & 1) != 0)
            .mapToObj(named::get)
            .toList();
  }

  /** The test for the one name that all nodes in some classes have, or null. */
  @Nullable LabelTest soleName(long classes) {
    long either = (classes | classes >>> Integer.SIZE) & ROWS;
    int index = Long.numberOfTrailingZeros(either) - FIRST_NAME;
    return Long.bitCount(either) == 1 && index >= 0 && index < named.size()
        ? named.get(index)
        : null;
  }

  /** The class of the fields with the name at an index of {@link #named}. */
  static long fieldsNamed(int index) {
    return 1L << (Integer.SIZE + FIRST_NAME + index);
  }

  /** The indexes of the names whose fields are among some classes, as bits. */
  static int namesOfFields(long classes) {
    return (int) (classes >>> (Integer.SIZE + FIRST_NAME));
  }

  Support support(int id) {
    return supports[id];
  }

  Presence presence(int id) {
    return presences[id];
  }

  long present(int id) {
    return present[id];
  }

  long wanted(int id) {
    return wanted[id];
  }
}

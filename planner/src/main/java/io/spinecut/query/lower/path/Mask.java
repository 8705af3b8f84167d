package io.spinecut.query.lower.path;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.operator.scalar.InDocuments;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows, kept as a conjunction so that it can be simplified: a test on labels, which is
 * cheap and so comes first, and then any other factors.
 */
public final class Mask {
  public static final Mask ALL = new Mask(Labels.ROWS, List.of());
  public static final Mask NONE = new Mask(Labels.NONE, List.of());

  /** How far below two operators to look in deciding that they are the same. */
  private static final int LIKENESS_DEPTH = 4;

  /** How many pairs of operators are told to be one object or two in a step of planning. */
  private static final int GLANCES_PER_STEP = 16;

  /** How many factors stand on one another. A chain of all might be too tall for a plan. */
  private static final int RUN = 16;

  private static final Set<Axis> VERTICAL =
      Set.of(Axis.PARENT, Axis.CHILD, Axis.ANCESTOR, Axis.DESCENDANT);

  private final Labels labels;
  private final List<Factor> factors;
  private @Nullable Operator<long[]> operator;

  /** A range in which a column of positions lies. */
  record Place(Operator<?> positions, PositionRange range) {
    private boolean excludes(@Nullable Place other) {
      return other != null
          && (range.high() < other.range.low() || other.range.high() < range.low())
          && Operators.alike(positions, other.positions, 3 * LIKENESS_DEPTH);
    }
  }

  /**
   * An operator, and what is known of its rows: their labels, and perhaps the mask that it negates
   * and their place.
   */
  private record Factor(
      Operator<long[]> operator, Labels implied, @Nullable Mask negated, @Nullable Place place) {
    boolean excludes(List<Factor> others) {
      return place != null && others.stream().anyMatch(other -> place.excludes(other.place));
    }

    boolean isIn(List<Factor> others) {
      // Long masks mostly share their factors, which is far quicker to see than likeness.
      for (int at = 0; at < others.size(); at++) {
        if (operator.equals(others.get(at).operator)) {
          Effort.spend(1 + at / GLANCES_PER_STEP);
          return true;
        }
      }
      return others.stream()
          .anyMatch(other -> Operators.alike(operator, other.operator, LIKENESS_DEPTH));
    }
  }

  private Mask(Labels labels, List<Factor> factors) {
    this.labels = labels;
    this.factors = factors;
  }

  public static Mask of(boolean value) {
    return value ? ALL : NONE;
  }

  public static Mask of(Labels labels) {
    return new Mask(labels, List.of());
  }

  public static Mask of(Operator<long[]> operator) {
    return of(operator, Labels.ROWS);
  }

  private static Mask of(Operator<long[]> operator, Labels implied) {
    if (operator.equals(Logic.TRUE) || operator.equals(Logic.FALSE)) {
      return of(operator.equals(Logic.TRUE));
    }
    return new Mask(implied, List.of(new Factor(operator, implied, null, null)));
  }

  public static Mask hasAttribute(String name) {
    return of(Nodes.hasAttribute(name), Labels.ELEMENTS);
  }

  public static Mask hasOwnValue(Labels labels) {
    return of(labels).and(of(Nodes.present(Nodes.ownValue(labels.toTest()))));
  }

  /** No row of the mask has any other label. */
  public Labels labels() {
    return labels;
  }

  public boolean isAll() {
    return factors.isEmpty() && labels.equals(Labels.ROWS);
  }

  /** Whether it asks for more than a label. */
  boolean hasConditions() {
    return !factors.isEmpty();
  }

  /** Whether it keeps only rows up to some position. */
  boolean hasLastPlace() {
    return factors.stream().anyMatch(it -> it.place != null && it.place.range.isBounded());
  }

  public boolean isNone() {
    return labels.isEmpty();
  }

  public Operator.Scope scope() {
    return operator().scope();
  }

  public boolean isConstant() {
    return scope() == Operator.Scope.CONSTANT;
  }

  /** Whether it stands on so long a chain of operators that no more should be built on it. */
  public boolean isTall() {
    return factors.stream().anyMatch(factor -> Operators.isTall(factor.operator));
  }

  /** These rows and perhaps more, without the conditions that make it {@linkplain #isTall tall}. */
  public Mask loosened() {
    return only(it -> !Operators.isTall(it));
  }

  /** The same without those that would make a test of these rows tall. */
  public Mask belowATest() {
    return only(Operators::hasRoomForATest);
  }

  private Mask only(Predicate<Operator<?>> kept) {
    return new Mask(labels, factors.stream().filter(it -> kept.test(it.operator)).toList());
  }

  /** Whether no plan has room for it. */
  public boolean isTooTall() {
    return factors.stream().anyMatch(factor -> Operators.isTooTall(factor.operator));
  }

  /** The same rows as one condition, which is quick to combine with others. */
  public Mask sealed() {
    return of(operator(), labels);
  }

  /** Whether every row of this mask can be seen to be in the other. */
  public boolean implies(Mask other) {
    return isNone()
        || (other.labels.includes(labels)
            && other.factors.stream().allMatch(factor -> factor.isIn(factors)));
  }

  public Mask and(Mask other) {
    if (implies(other) || other.implies(this)) {
      return implies(other) ? this : other;
    }
    List<Factor> both = new ArrayList<>(factors);
    other.factors.stream().filter(factor -> !factor.isIn(factors)).forEach(both::add);
    Mask all = new Mask(labels.and(other.labels), List.copyOf(both));
    boolean contradictory =
        both.stream()
            .anyMatch(factor ->
                (factor.negated != null && all.implies(factor.negated)) || factor.excludes(both));
    return all.isNone() || contradictory ? NONE : all;
  }

  /** The same rows, known to be just those in a place, so that none of them is in another. */
  Mask at(Place place) {
    Mask negated = factors.size() == 1 ? factors.getFirst().negated : null;
    return factors.isEmpty()
        ? this
        : new Mask(
            labels,
            List.of(
                new Factor(
                    operator(), labels, labels.equals(Labels.ROWS) ? negated : null, place)));
  }

  public Mask or(Mask other) {
    if (implies(other) || other.implies(this)) {
      return implies(other) ? other : this;
    }
    Mask documents = documents();
    if (!documents.isAll() && documents.equals(other.documents())) {
      return inAnyDocument().or(other.inAnyDocument()).and(documents);
    }
    Labels either = labels.or(other.labels);
    if (factors.isEmpty() && other.factors.isEmpty()) {
      return of(either);
    }
    List<Operator<long[]>> both = Operators.cheapestFirst(List.of(operator(), other.operator()));
    return of(Logic.or(both.getFirst(), both.getLast()), either);
  }

  public Mask not() {
    if (isAll() || isNone()) {
      return of(isNone());
    }
    Mask original = factors.size() == 1 ? factors.getFirst().negated : null;
    if (original != null && labels.equals(Labels.ROWS)) {
      return original;
    }
    return new Mask(
        Labels.ROWS, List.of(new Factor(Logic.not(operator()), Labels.ROWS, this, null)));
  }

  /** The rows that see one of these on an axis. */
  public Mask scan(Axis axis) {
    Mask documents = documents();
    if (!documents.isAll() && VERTICAL.contains(axis)) {
      // The scan itself then goes by labels, as on one document, and mostly takes no pass.
      return inAnyDocument().scan(axis).and(documents);
    }
    boolean aboveAll =
        (axis == Axis.ANCESTOR && of(Labels.DOCUMENT).implies(this))
            || (axis == Axis.PARENT && of(Labels.CONTAINERS).implies(this));
    return aboveAll ? of(Labels.CHILDREN.or(Labels.ATTRIBUTES)) : of(Scans.any(axis, operator()));
  }

  /** The constant that says whether there is any row. */
  public Mask any() {
    if (isConstant()) {
      return this;
    }
    boolean hasRoot =
        documents().factors.size() <= 1 && of(Labels.DOCUMENT).implies(inAnyDocument());
    return hasRoot ? ALL : of(Totals.any(operator()));
  }

  /** All rows of the documents that these can be seen to be in. */
  public Mask documents() {
    return new Mask(Labels.ROWS, only(InDocuments.class::isInstance).factors);
  }

  private Mask inAnyDocument() {
    return only(it -> !(it instanceof InDocuments));
  }

  /** The facts about the documents that these rows are in. */
  public Profile narrow(Profile profile) {
    for (Factor factor : factors) {
      if (factor.operator instanceof InDocuments within) {
        return profile.within(within.documents());
      }
    }
    return profile;
  }

  /** The number 1 on each of these rows. */
  public Amounts indicator() {
    return Amounts.ONE.where(this);
  }

  public Operator<long[]> operator() {
    if (operator == null) {
      Labels implied = factors.stream().map(Factor::implied).reduce(Labels.ROWS, Labels::and);
      Operator<long[]> all =
          isNone()
              ? Logic.FALSE
              : labels.includes(implied) ? Logic.TRUE : Nodes.labelled(labels.toTest());
      List<Operator<long[]>> ordered =
          Operators.cheapestFirst(factors.stream().map(Factor::operator).toList());
      for (int from = 0; from < ordered.size(); from += RUN) {
        var run = ordered.subList(from, Math.min(from + RUN, ordered.size()));
        all = from == 0 ? and(all, run) : Logic.and(all, and(Logic.TRUE, run));
      }
      operator = all;
    }
    return operator;
  }

  private static Operator<long[]> and(Operator<long[]> first, List<Operator<long[]>> rest) {
    return rest.stream().reduce(first, Logic::and);
  }

  /** Equal masks have the same rows, but masks with the same rows need not be equal. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Mask mask && implies(mask) && mask.implies(this);
  }

  @Override
  public int hashCode() {
    return labels.hashCode();
  }
}

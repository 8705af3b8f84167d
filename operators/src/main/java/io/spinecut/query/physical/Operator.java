package io.spinecut.query.physical;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A column of type {@code C} as a pure, total function of the document. Two operators of one class
 * with equal names, parameters and inputs must mean the same: a plan evaluates only one of them.
 */
public abstract class Operator<C> {
  /** Which rows an operator can be evaluated on. */
  public enum Scope {
    /** Any: its value is the same on all of them. */
    CONSTANT,
    /** The rows of the document. */
    DOCUMENT,
    /** The groups that a sink has collected, one row each. */
    GROUPS,
    /** The {@link Parts} of the document's rows. */
    PARTS;

    /** Whether the workers have the rows. */
    public boolean isSpread() {
      return this == DOCUMENT || this == PARTS;
    }
  }

  private final String name;
  private List<Object> parameters;
  private List<Operator<?>> inputs;
  private Scope scope;
  private boolean costly;
  private int height;

  /** The scope is the one given, unless that is constant and an input's isn't. */
  protected Operator(
      Scope scope, String name, List<?> parameters, List<? extends Operator<?>> inputs) {
    this.name = name;
    this.parameters = List.copyOf(parameters);
    this.inputs = List.copyOf(inputs);
    this.scope = scope;
    this.inputs.forEach(this::widen);
    Provenance.note(this);
  }

  private void widen(Operator<?> input) {
    height = Math.max(height, input.height + 1);
    if (scope == Scope.CONSTANT && !(input instanceof Sink)) {
      scope = input.scope;
    }
  }

  /** The longest chain of inputs below it, but for what a sink there has been given since. */
  public final int height() {
    return height;
  }

  /** Gives a sink one more thing to collect, while its query is being lowered. */
  final void append(Object parameter, Operator<?> input) {
    parameters = Stream.concat(parameters.stream(), Stream.of(parameter)).toList();
    inputs = Stream.concat(inputs.stream(), Stream.of(input)).toList();
    widen(input);
  }

  /** Leaves a sink with fewer things to collect, on the same rows. */
  final void replace(List<?> fewerParameters, List<Operator<?>> fewerInputs) {
    parameters = List.copyOf(fewerParameters);
    inputs = List.copyOf(fewerInputs);
    scope = Scope.CONSTANT;
    inputs.forEach(this::widen);
  }

  /** An operator that works row by row. */
  public static <C> Operator<C> local(
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Function<Frame, C> body) {
    return of(Scope.CONSTANT, name, parameters, inputs, body);
  }

  /** The same, for one that is known to be empty in some places. */
  public static <C> Operator<C> local(
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Support support,
      Function<Frame, C> body) {
    return new Operator<>(Scope.CONSTANT, name, parameters, inputs) {
      @Override
      public C evaluate(Frame frame) {
        return body.apply(frame);
      }

      @Override
      public Support support() {
        return support;
      }
    };
  }

  public static <C> Operator<C> of(
      Scope scope,
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Function<Frame, C> body) {
    return new Operator<>(scope, name, parameters, inputs) {
      @Override
      public C evaluate(Frame frame) {
        return body.apply(frame);
      }
    };
  }

  /**
   * Computes the column, getting from the frame only its inputs and theirs. Call {@link Frame#get}.
   */
  public abstract C evaluate(Frame frame);

  /**
   * What takes its place in one query, if it needs something that is attached to the arguments
   * where it has no frame to ask. A plan is shared, so its own operators hold nothing of a query.
   */
  public Operator<C> boundTo(Arguments arguments) {
    return this;
  }

  public Support support() {
    return Support.ANYWHERE;
  }

  /**
   * True if it is empty on the frame's rows for a reason that its {@link #support} doesn't give,
   * and that takes no more than the tile's synopsis and constants to tell. This is what skips
   * tiles. Call {@link Frame#isRuledOut}.
   */
  public boolean isRuledOut(Frame frame) {
    return false;
  }

  /**
   * For a mask: true if the query's constants alone make it empty on all rows, as they do most
   * checks for errors. Call {@link Frame#isNever}.
   */
  public boolean isNever(Frame frame) {
    return false;
  }

  /** A mask so cheap that it is worth evaluating just to see whether it is empty. */
  public static Operator<long[]> cheap(
      Scope scope,
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Function<Frame, long[]> body) {
    return new Operator<>(scope, name, parameters, inputs) {
      @Override
      public long[] evaluate(Frame frame) {
        return body.apply(frame);
      }

      @Override
      public boolean isRuledOut(Frame frame) {
        return frame.scratch().isEmpty(frame.get(this));
      }

      @Override
      public boolean isNever(Frame frame) {
        return scope() == Scope.CONSTANT && isRuledOut(frame);
      }
    };
  }

  /** Marks a new operator as one that reads each row's string, which cheaper tests may spare it. */
  public final Operator<C> costly() {
    costly = true;
    return this;
  }

  public final boolean isCostly() {
    return costly;
  }

  public final String name() {
    return name;
  }

  public final List<Object> parameters() {
    return parameters;
  }

  public final List<Operator<?>> inputs() {
    return inputs;
  }

  /** For a sink, the rows that it reduces; its result is a constant. */
  public final Scope scope() {
    return scope;
  }
}

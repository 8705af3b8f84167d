package io.spinecut.query.lower.fold;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.lower.fold.Cycle.Site;
import io.spinecut.query.lower.fold.Term.Kind;
import io.spinecut.query.lower.function.NumberFunctions;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the bodies of recursive functions that give numbers. */
final class Terms {
  private static final Cycle.Gathering<Term> ONLY =
      new Cycle.Gathering<>() {
        @Override
        public Term where(Mask rows, Term value) {
          return choice(rows, value, Term.Known.ABSENT);
        }

        @Override
        public Term overChildren(Mask children, Term value) {
          return new Term.Only(new Term.Over(Kind.SUM, children, value));
        }
      };

  private static final NeedForOne ALWAYS = check -> check.accept(Mask.ALL);

  private final Cycle cycle;

  /** The rows on which a term may be present. */
  private final Function<Term, Mask> present;

  Terms(Cycle cycle, Function<Term, Mask> present) {
    this.cycle = cycle;
    this.present = present;
  }

  Term body(Context rows, int function) {
    return cycle.body(rows, function, this::number);
  }

  Term ofNoNode(Context rows, int function) {
    return cycle.ofNoNode(rows, function, this::number, Term.Known.ABSENT);
  }

  /**
   * Is given each check that an expression has only one item, and tells it on which rows that is
   * needed.
   */
  private interface NeedForOne {
    void tell(Consumer<Mask> check);
  }

  /** An expression that stands where at most one number may. */
  private Term number(Site site, Expr expr) {
    return number(site, expr, ALWAYS);
  }

  private Term number(Site site, Expr expr, NeedForOne need) {
    return cycle.at(
        site,
        expr,
        () -> cycle.recurses(site, expr) ? recursive(site, expr, need) : known(site, expr, need));
  }

  /** Several items are an error only beside an operand that isn't empty. */
  private List<Term> operands(Site site, Expr left, Expr right) {
    List<Consumer<Mask>> ofLeft = new ArrayList<>();
    Term first = number(site, left, ofLeft::add);
    Term second = number(site, right, check -> check.accept(present.apply(first)));
    return cycle.at(
        site,
        left,
        () -> {
          ofLeft.forEach(check -> check.accept(present.apply(second)));
          return List.of(first, second);
        });
  }

  private static void requireOne(Context context, Value items, NeedForOne need) {
    if (!Singles.isAtMostOne(items)) {
      need.tell(rows -> Singles.requireAtMostOne(context.liveOnly(rows), items));
    }
  }

  private Term known(Site site, Expr expr, NeedForOne need) {
    Context context = site.context();
    Value atoms = Sequences.atomize(context, cycle.translate(site, expr));
    requireOne(context, atoms, need);
    Atom atom = Atoms.apply(context, NumberFunctions.operand(context, atoms), Atoms::operand);
    Atom.Numeric number = (Atom.Numeric) atom.here();
    return new Term.Known(number.amounts().orElse(Amounts.ZERO.where(number.nan())), number.nan());
  }

  private Term recursive(Site site, Expr expr, NeedForOne need) {
    BiFunction<Site, Expr, Term> whole = (inner, part) -> number(inner, part, need);
    return switch (expr) {
      case Expr.Variable(_, String name) -> cycle.recall(site, name, whole);
      case Expr.Negation(_, Expr operand) -> new Term.Negated(number(site, operand));
      case Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right) ->
          switch (operator) {
            case ADD, SUBTRACT -> {
              List<Term> both = operands(site, left, right);
              yield new Term.Plus(
                  both.getFirst(),
                  operator == Expr.Operator.ADD
                      ? both.getLast()
                      : new Term.Negated(both.getLast()));
            }
            default ->
                throw Cycle.refusal(
                    "a recursive result can't be multiplied or divided inside its own recursion: on a"
                        + " deep document its digits would grow with the depth. Do that to the"
                        + " function's result, outside it");
          };
      case Expr.If choice -> choose(site, choice, whole);
      case Expr.Call call when cycle.indexOf(call) >= 0 -> call(site, call);
      case Expr.Call(_, String name, List<Expr> arguments)
          when arguments.size() == 1 && name.matches("sum|max|min") ->
          items(site, arguments.getFirst(), Kind.valueOf(name.toUpperCase(Locale.ROOT)));
      case Expr.Path(_, Expr left, Expr right) -> only(site, left, right, need);
      case Expr.SimpleMap(_, Expr left, Expr right) -> only(site, left, right, need);
      case Expr.Flwor(_, List<Clause> clauses, Expr result)
          when clauses.stream().noneMatch(Clause.For.class::isInstance) ->
          cycle.flwor(site, clauses, total(Kind.MAX), inner -> number(inner, result, need));
      default ->
          throw Cycle.refusal(
              "inside its own recursion a recursive number can only go through +, -, sum, max, min,"
                  + " let and the branches of an if. Do anything else to the function's result,"
                  + " outside it");
    };
  }

  private Term choose(Site site, Expr.If choice, BiFunction<Site, Expr, Term> reader) {
    Mask condition = cycle.test(site, choice.condition());
    return choice(
        condition,
        reader.apply(site.in(site.context().where(condition)), choice.then()),
        reader.apply(site.in(site.context().where(condition.not())), choice.otherwise()));
  }

  private static Term choice(Mask condition, Term chosen, Term others) {
    return condition.isAll()
        ? chosen
        : condition.isNone() ? others : new Term.Choice(condition, chosen, others);
  }

  private Term call(Site site, Expr.Call call) {
    int function = cycle.indexOf(call);
    Nodes node = cycle.argument(site, call);
    Mask exists = node.route().exists();
    return choice(
        exists,
        cycle.over(site, node, ONLY, inner -> cycle.called(inner, function, Term.Call::new)),
        ofNoNode(site.context().where(exists.not()), function));
  }

  private Term only(Site site, Expr source, Expr body, NeedForOne need) {
    return cycle.only(
        site,
        source,
        ONLY,
        inner ->
            number(inner, body, check -> need.tell(rows -> check.accept(below(site, rows, inner)))),
        present,
        results -> requireOne(site.context(), results, need));
  }

  private static Mask below(Site site, Mask rows, Site inner) {
    return ((Atom.Truth) inner.context().adopt(Atom.Truth.of(rows), site.context().focus()))
        .value();
  }

  /** The sum, maximum or minimum of a sequence. */
  private Term items(Site site, Expr expr, Kind kind) {
    if (!cycle.recurses(site, expr)) {
      String aggregate = kind.name().toLowerCase(Locale.ROOT);
      return number(site, new Expr.Call(expr.position(), aggregate, List.of(expr)));
    }
    return cycle.at(
        site,
        expr,
        () ->
            switch (expr) {
              case Expr.Variable(_, String name) ->
                  cycle.recall(site, name, (there, value) -> items(there, value, kind));
              case Expr.Sequence(_, List<Expr> items) ->
                  items.stream()
                      .map(item -> items(site, item, kind))
                      .reduce((left, right) -> new Term.Combined(kind, left, right))
                      .orElseThrow();
              case Expr.If choice ->
                  choose(site, choice, (inner, branch) -> items(inner, branch, kind));
              case Expr.Path(_, Expr left, Expr right) -> each(site, left, right, kind);
              case Expr.SimpleMap(_, Expr left, Expr right) -> each(site, left, right, kind);
              case Expr.Flwor(_, List<Clause> clauses, Expr result) ->
                  cycle.flwor(site, clauses, total(kind), inner -> items(inner, result, kind));
              default -> new Term.Combined(kind, recursive(site, expr, ALWAYS), kind.nothing());
            });
  }

  private Term each(Site site, Expr source, Expr body, Kind kind) {
    return Loop.over(
        site,
        cycle.translate(site, source),
        Cycle.asksForPosition(body),
        total(kind),
        (inner, item, place) -> items(inner.in(inner.context().withItem(item, place)), body, kind));
  }

  private static Cycle.Total<Term> total(Kind kind) {
    return new Cycle.Total<>() {
      @Override
      public Term where(Mask rows, Term value) {
        return choice(rows, value, kind.nothing());
      }

      @Override
      public Term overChildren(Mask children, Term value) {
        return new Term.Over(kind, children, value);
      }

      @Override
      public Term nothing() {
        return kind.nothing();
      }

      @Override
      public Term join(Term left, Term right) {
        return new Term.Combined(kind, left, right);
      }

      @Override
      public boolean counts() {
        return kind == Kind.SUM;
      }
    };
  }
}

package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads groups of the rows' words as groups of the rows, by a {@linkplain Key.Kind#WORD key that
 * has several values}. No engine runs the result, so only a projection with that key can.
 */
final class WordLoops {
  /** No query can write this variable. */
  private static final String ROW = "row of words";

  private WordLoops() {}

  /** The same expression, unless it has that form. */
  static Expr.Flwor byKey(Expr.Flwor written) {
    Expr.Flwor flwor = withLoopOverRows(written);
    List<Clause> clauses = flwor.clauses();
    int loop = 1;
    while (loop < clauses.size() && clauses.get(loop) instanceof Clause.Where) {
      loop++;
    }
    int group = loop + 1;
    while (group < clauses.size() && !(clauses.get(group) instanceof Clause.GroupBy)) {
      group++;
    }
    return group < clauses.size()
            && clauses.getFirst() instanceof Clause.For rows
            && Relations.scan(rows.source()) != null
            && clauses.get(loop) instanceof Clause.For words
            && words.counter() == null
            && !words.variable().equals(rows.variable())
            && Paths.ofOnly(rows.variable(), words.source()) instanceof Expr all
            && Key.givesWords(all)
            && grouped(flwor, rows.variable(), all, loop, group) instanceof Expr.Flwor grouped
        ? grouped
        : written;
  }

  /** {@code for $w in //p/tokenize(@tags)} gets a loop over {@code //p} before it. */
  private static Expr.Flwor withLoopOverRows(Expr.Flwor flwor) {
    if (!(flwor.clauses().getFirst() instanceof Clause.For(int at, var word, var counter, Expr all)
        && (all instanceof Expr.Path || all instanceof Expr.SimpleMap))) {
      return flwor;
    }
    List<Expr> two = Exprs.operands(all);
    if (!Key.givesWords(two.getLast()) || Exprs.usesPosition(two.getLast())) {
      return flwor;
    }
    List<Clause> loops =
        List.of(
            new Clause.For(at, ROW, null, two.getFirst()),
            new Clause.For(
                at, word, counter, new Expr.Path(at, new Expr.Variable(at, ROW), two.getLast())));
    return new Expr.Flwor(
        flwor.position(),
        Paths.both(loops, flwor.clauses().subList(1, flwor.clauses().size())),
        flwor.result());
  }

  /** One key may be made from the word. What else is bound comes from the row alone. */
  private static Expr.@Nullable Flwor grouped(
      Expr.Flwor flwor, String row, Expr all, int loop, int group) {
    List<Clause> clauses = flwor.clauses();
    String word = ((Clause.For) clauses.get(loop)).variable();
    List<String> keys = ((Clause.GroupBy) clauses.get(group)).variables();
    int at = clauses.get(loop).position();
    List<Clause> before = new ArrayList<>(clauses.subList(0, loop));
    Expr words = all;
    Expr made = new Expr.ContextItem(at);
    String key = keys.contains(word) ? word : null;
    for (Clause clause : clauses.subList(loop + 1, group)) {
      switch (clause) {
        case Clause.Where(_, Expr test) when ofWord(word, test) instanceof Expr own ->
            words =
                new Expr.Filter(
                    at, words, Forms.isCondition(own) ? own : Paths.call("boolean", own));
        case Clause.Let(_, String name, Expr value)
            when keys.contains(name) && ofWord(word, value) instanceof Expr own -> {
          // A word that made no key would have no copy of its row.
          if (key != null || !Forms.isOneItem(own)) {
            return null;
          }
          key = name;
          made = own;
        }
        case Clause.Let let
            when !Exprs.variables(let.value()).contains(word)
                && Collections.disjoint(Exprs.variables(let.value()), keys)
                && !List.of(row, word).contains(let.variable()) ->
            before.add(let);
        default -> {
          return null;
        }
      }
    }
    List<Clause> after = clauses.subList(group + 1, clauses.size());
    var written = new Expr.Flwor(flwor.position(), after, flwor.result());
    if (key == null
        || keys.contains(row)
        || Inlining.boundIn(written).stream().anyMatch(List.of(row, word)::contains)) {
      return null;
    }
    Expr counted = Paths.call("count", new Expr.Variable(at, row));
    var rest = (Expr.Flwor) (key.equals(word) ? written : withCount(written, word, counted));
    if (!key.equals(word) && Exprs.usedVariables(rest).contains(word)) {
      return null;
    }
    // A path has a row once, though the group has it for each time that it has the word.
    List<String> members =
        before.stream()
            .flatMap(it -> it.binds().stream())
            .filter(it -> !keys.contains(it))
            .toList();
    boolean stepsFromRows = !areOnlyAggregated(members, rest);
    if (stepsFromRows && after.stream().anyMatch(Clause.GroupBy.class::isInstance)) {
      // A group of groups would have a row's copy from each of its words.
      return null;
    }
    Expr values = made instanceof Expr.ContextItem ? words : new Expr.SimpleMap(at, words, made);
    Expr each = Paths.call(stepsFromRows ? Key.EACH_ONCE : Key.EACH, values);
    before.add(new Clause.Let(at, key, new Expr.Path(at, new Expr.Variable(at, row), each)));
    before.add(clauses.get(group));
    return new Expr.Flwor(flwor.position(), Paths.both(before, rest.clauses()), rest.result());
  }

  /** Whether each use of some variables is the whole argument of an aggregate. */
  private static boolean areOnlyAggregated(List<String> variables, Expr expr) {
    if (expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && name.matches("count|sum|avg|min|max|distinct-values")
        && arguments.stream().allMatch(Expr.Variable.class::isInstance)) {
      return true;
    }
    return expr instanceof Expr.Variable variable
        ? !variables.contains(variable.name())
        : Exprs.operands(expr).stream().allMatch(it -> areOnlyAggregated(variables, it));
  }

  private static @Nullable Expr ofWord(String word, Expr expr) {
    return Exprs.variables(expr).contains(word) ? Paths.ofOnly(word, expr) : null;
  }

  private static Expr withCount(Expr expr, String variable, Expr count) {
    return Relations.onlyArgument(expr, "count") instanceof Expr.Variable(_, String name)
            && name.equals(variable)
        ? Paths.copy(count)
        : Exprs.map(expr, it -> withCount(it, variable, count));
  }
}

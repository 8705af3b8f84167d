package io.spinecut.query.rewrite;

import io.spinecut.query.analyze.CallGraph;
import io.spinecut.query.logical.DeclaredType;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Each call of a declared function draws numbers of its own. So a function that comes to {@code
 * random()} gets one more parameter: a number for the calls that led to it. A recursion passes it
 * on unchanged, as a fold requires.
 */
public final class RandomCallers {
  /** It takes that number and a call's own, and makes one of them. */
  public static final String FUNCTION = "random through";

  private static final String PARAMETER = "random callers";

  private final Program program;
  private final CallGraph graph;

  /** Functions that share a name all get the parameter, so that their arities still differ. */
  private final Set<String> drawing;

  /** The positions of their calls as written: first the query's, and then the functions'. */
  private final List<Integer> calls = new ArrayList<>();

  private RandomCallers(Program program) {
    this.program = program;
    graph = new CallGraph(program);
    List<FunctionDeclaration> direct =
        program.functions().stream()
            .filter(it -> Exprs.contains(it.body(), RandomCalls::isRandom))
            .toList();
    drawing =
        program.functions().stream()
            .filter(it -> direct.stream().anyMatch(to -> it.equals(to) || graph.reaches(it, to)))
            .map(FunctionDeclaration::name)
            .collect(Collectors.toSet());
  }

  static Program apply(Program written, Program program) {
    var callers = new RandomCallers(program);
    if (callers.drawing.isEmpty()) {
      return program;
    }
    callers.find(written.body());
    written.functions().forEach(it -> callers.find(it.body()));
    Expr body = callers.pass(program.body(), List.of(), false);
    return new Program(program.functions().stream().map(callers::extend).toList(), body);
  }

  private void find(Expr expr) {
    if (expr instanceof Expr.Call(int at, String name, _) && drawing.contains(name)) {
      calls.add(at);
    }
    Exprs.operands(expr).forEach(this::find);
  }

  /** A call's number, which in a function depends on its callers. */
  static Expr number(int at, int own, boolean inFunction) {
    Expr number = new Expr.NumberLiteral(at, BigDecimal.valueOf(own));
    return inFunction
        ? new Expr.Call(at, FUNCTION, List.of(new Expr.Variable(at, PARAMETER), number))
        : number;
  }

  private FunctionDeclaration extend(FunctionDeclaration it) {
    return drawing.contains(it.name())
        ? new FunctionDeclaration(
            it.position(),
            it.name(),
            with(it.parameters(), PARAMETER),
            with(it.parameterTypes(), DeclaredType.ANY),
            it.resultType(),
            pass(it.body(), graph.cycleOf(it), true))
        : it;
  }

  private Expr pass(Expr written, List<FunctionDeclaration> cycle, boolean inFunction) {
    if (!(written instanceof Expr.Call(int at, String name, var given) && drawing.contains(name))) {
      return Exprs.map(written, it -> pass(it, cycle, inFunction));
    }
    Expr number = number(at, calls.indexOf(at), inFunction);
    List<Expr> arguments = given.stream().map(it -> pass(it, cycle, inFunction)).toList();
    boolean recurs = program.function(name, given.size()).filter(cycle::contains).isPresent();
    return new Expr.Call(
        at, name, with(arguments, recurs ? new Expr.Variable(at, PARAMETER) : number));
  }

  /** How many of a call's arguments were written, which is what a message should count. */
  public static int writtenArity(Program program, String name, int arity) {
    return program.functions().stream()
            .anyMatch(it -> it.name().equals(name) && it.parameters().contains(PARAMETER))
        ? arity - 1
        : arity;
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}

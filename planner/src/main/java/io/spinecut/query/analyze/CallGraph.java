package io.spinecut.query.analyze;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Which of the user's functions call which. */
public final class CallGraph {
  private final Program program;
  private final IdentityHashMap<FunctionDeclaration, Set<FunctionDeclaration>> reached =
      new IdentityHashMap<>();

  public CallGraph(Program program) {
    this.program = program;
  }

  public boolean isRecursive(FunctionDeclaration function) {
    return reachedFrom(function).contains(function);
  }

  /** Whether one calls the other, directly or not. */
  public boolean reaches(FunctionDeclaration caller, FunctionDeclaration callee) {
    return reachedFrom(caller).contains(callee);
  }

  /** The functions that both call this one and are called by it, in the order declared. */
  public List<FunctionDeclaration> cycleOf(FunctionDeclaration function) {
    return program.functions().stream()
        .filter(other -> reachedFrom(function).contains(other))
        .filter(other -> reachedFrom(other).contains(function))
        .toList();
  }

  private Set<FunctionDeclaration> reachedFrom(FunctionDeclaration function) {
    return reached.computeIfAbsent(function, this::search);
  }

  private Set<FunctionDeclaration> search(FunctionDeclaration function) {
    Set<FunctionDeclaration> found = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Expr> pending = new ArrayDeque<>(List.of(function.body()));
    while (!pending.isEmpty()) {
      Expr expr = pending.pop();
      pending.addAll(Exprs.operands(expr));
      if (expr instanceof Expr.Call call) {
        program
            .function(call.name(), call.arguments().size())
            .filter(found::add)
            .ifPresent(callee -> pending.add(callee.body()));
      }
    }
    return found;
  }
}

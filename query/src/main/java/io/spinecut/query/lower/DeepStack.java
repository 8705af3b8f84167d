package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.physical.Assumptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs a translation that may recurse further than the caller's stack allows. */
final class DeepStack {
  private static final long BYTES = 16 << 20;

  /** A query that nests no deeper than this saves starting a thread. */
  private static final int SHALLOW = 40;

  private DeepStack() {}

  static <T> T run(Program program, Supplier<T> translation) {
    int inCalls = program.functions().stream().mapToInt(it -> depth(it.body())).sum();
    if (depth(program.body()) + inCalls <= SHALLOW) {
      return translation.get();
    }
    Thread.Builder threads = Thread.ofPlatform().name("compiler").daemon().stackSize(BYTES);
    try {
      return CompletableFuture.supplyAsync(Assumptions.carried(translation), threads::start).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Each clause of a FLWOR expression is translated inside the one before. */
  private static int depth(Expr expr) {
    int deepest = Exprs.operands(expr).stream().mapToInt(DeepStack::depth).max().orElse(0);
    return deepest + 1 + (expr instanceof Expr.Flwor flwor ? flwor.clauses().size() : 0);
  }
}

package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.physical.Assumptions;
import io.spinecut.query.physical.Provenance;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs work on a query's tree that may recurse further than the caller's stack allows. */
public final class DeepStack {
  private static final long BYTES = 16 << 20;

  /** A query that nests no deeper than this saves starting a thread. */
  private static final int SHALLOW = 40;

  private DeepStack() {}

  public static boolean isNeededFor(Program program) {
    int inCalls = program.functions().stream().mapToInt(it -> depth(it.body(), 0)).sum();
    return depth(program.body(), 0) + inCalls > SHALLOW;
  }

  public static <T> T run(boolean isNeeded, Supplier<T> work) {
    if (!isNeeded) {
      return work.get();
    }
    Thread.Builder threads = Thread.ofPlatform().name("compiler").daemon().stackSize(BYTES);
    try {
      return CompletableFuture.supplyAsync(
              Provenance.carried(Assumptions.carried(work)), threads::start)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * It looks no further than it must, since it runs on the caller's stack. Each clause of a FLWOR
   * expression is translated inside the one before.
   */
  private static int depth(Expr expr, int above) {
    int own = above + 1 + (expr instanceof Expr.Flwor flwor ? flwor.clauses().size() : 0);
    int deepest = own;
    for (Expr operand : Exprs.operands(expr)) {
      deepest = deepest > SHALLOW ? deepest : Math.max(deepest, depth(operand, own));
    }
    return deepest;
  }
}

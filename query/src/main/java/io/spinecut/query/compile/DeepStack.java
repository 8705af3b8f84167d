package io.spinecut.query.compile;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs a translation that may recurse further than the caller's stack allows. */
final class DeepStack {
  private static final long BYTES = 16 << 20;

  /** A query this short can't nest deep enough to matter, so it saves starting a thread. */
  private static final int SHALLOW_CHARACTERS = 64;

  private DeepStack() {}

  static <T> T run(String query, Supplier<T> translation) {
    if (query.length() <= SHALLOW_CHARACTERS) {
      return translation.get();
    }
    Thread.Builder threads = Thread.ofPlatform().name("compiler").daemon().stackSize(BYTES);
    try {
      return CompletableFuture.supplyAsync(translation, threads::start).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

package io.spinecut.bench.engine;

import picocli.CommandLine.Option;

/** The {@code --seed} of a benchmark that stores nothing. */
public final class SeedOption {
  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private long seed = System.nanoTime();

  public long value() {
    return seed;
  }
}

package io.spinecut.bench.engine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --seed} of a benchmark that stores nothing. */
public final class SeedOption {
  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private @Nullable Long seed;

  private final long fresh = System.nanoTime();

  public long value() {
    return orElse(fresh);
  }

  long orElse(long byDefault) {
    return Objects.requireNonNullElse(seed, byDefault);
  }
}

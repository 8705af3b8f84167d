package io.spinecut.query.kernel;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is made on first use, by one thread. */
public final class Lazy<T> implements Supplier<T> {
  private final Supplier<T> supplier;
  private @Nullable T value;

  public Lazy(Supplier<T> supplier) {
    this.supplier = supplier;
  }

  public boolean isKnown() {
    return value != null;
  }

  @Override
  public T get() {
    if (value == null) {
      value = supplier.get();
    }
    return value;
  }
}

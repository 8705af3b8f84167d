package io.spinecut.cluster.catalog;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The real state machine in memory, with no log and no thread, for tests and simulations. */
public final class InProcessCatalog {
  private InProcessCatalog() {}

  /** An empty catalog on the system's clock. */
  public static Catalog create() {
    return create(System::currentTimeMillis, new Random().nextLong());
  }

  /** An empty catalog whose leases run on this clock. Its upload IDs are the same in every run. */
  public static Catalog create(LongSupplier clockMillis) {
    return create(clockMillis, 0);
  }

  public static Catalog create(LongSupplier clockMillis, long seed) {
    return create(clockMillis, seed, new CatalogState(new MemoryStore())::apply);
  }

  /** The same on an empty state that the caller has a hand in. */
  public static Catalog create(
      LongSupplier clockMillis, long seed, Function<Command, Result> state) {
    var _ = state.apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT).build());
    return new CatalogClient(
        command -> {
          long now = clockMillis.getAsLong();
          var stamp =
              Command.Stamp.newBuilder().setClockId(1).setMonotonicMillis(now).setWallMillis(now);
          return state.apply(command.toBuilder().setStamp(stamp).build());
        },
        new Random(seed));
  }
}

package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.util.ArrayList;
import java.util.List;

/** A catalog's state, which can go back to a backup. */
final class RestorableState {
  private final List<Command> log = new ArrayList<>();
  private CatalogState state = new CatalogState(new MemoryStore());

  Result apply(Command command) {
    log.add(command);
    return state.apply(command);
  }

  /** Returns what restores it. */
  Runnable backUp() {
    List<Command> saved = List.copyOf(log);
    return () -> {
      state = new CatalogState(new MemoryStore());
      saved.forEach(state::apply);
      state.markRestored();
    };
  }
}

package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A catalog's state, which can go back to a backup. */
final class RestorableState {
  private List<Consumer<CatalogState>> history = new ArrayList<>();
  private CatalogState state = new CatalogState(new MemoryStore());
  private Command.Stamp stamp = Command.Stamp.getDefaultInstance();
  private UnaryOperator<Command> rewriting = UnaryOperator.identity();

  /** Begins again from the same history, in which a voter has held the catalog back at a format. */
  void holdBackAt(int format) {
    history.set(0, it -> it.apply(Command.newBuilder().setRaiseFormat(format).build()));
    replay();
  }

  private void replay() {
    state = new CatalogState(new MemoryStore());
    history.forEach(step -> step.accept(state));
  }

  /** As a leader does once every voter is upgraded. */
  void raise() {
    apply(state.raiseTo(CatalogState.FORMAT).toBuilder().setStamp(stamp).build());
  }

  /** Has commands arrive as another release would have sent them. */
  void rewrite(UnaryOperator<Command> change) {
    rewriting = change;
  }

  Result apply(Command sent) {
    Command command = rewriting.apply(sent);
    history.add(it -> it.apply(command));
    stamp = command.getStamp();
    return state.apply(command);
  }

  /** Returns what restores it. */
  Runnable backUp() {
    Command tick =
        Command.newBuilder()
            .setTick(Command.None.getDefaultInstance())
            .setStamp(stamp)
            .setSenderFormat(CatalogState.FORMAT)
            .build();
    apply(tick.toBuilder().setBacksUp(true).build());
    List<Consumer<CatalogState>> saved = List.copyOf(history);
    var since = Command.Since.newBuilder().setRevision(Long.MAX_VALUE);
    long revision = apply(tick.toBuilder().setGetChanges(since).build()).getChanges().getRevision();
    apply(tick.toBuilder().setBackedUp(revision).build());
    return () -> {
      history = new ArrayList<>(saved);
      history.add(it -> it.markRestored());
      replay();
    };
  }
}

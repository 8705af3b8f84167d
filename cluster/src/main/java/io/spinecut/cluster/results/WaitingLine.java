package io.spinecut.cluster.results;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.function.Supplier;

/** A room that short work waits for in turn, and is refused if that takes long. */
public final class WaitingLine {
  /** The code of a refusal. */
  public static final String FULL = "TOO_MANY_TRANSFERS";

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Room room;
  private final Supplier<SpinecutException> refusal;

  public WaitingLine(Room room) {
    this(room, WaitingLine::full);
  }

  public WaitingLine(Room room, Supplier<SpinecutException> refusal) {
    this.room = room;
    this.refusal = refusal;
  }

  /** Throws a retryable error if its turn is long in coming. */
  public Room.Place enter(long bytes) {
    try {
      return room.enter(bytes, PATIENCE).orElseThrow(refusal);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  static SpinecutException full() {
    return new SpinecutException(
        SpinecutException.Kind.OVERLOADED,
        FULL,
        "too many rows are being read at once; try again later");
  }
}

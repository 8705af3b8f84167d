package io.spinecut.cluster.results;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A room for work that lasts as long as its client likes. So what finds no room is refused, and
 * nobody takes over three times what he leaves free. One user thus leaves a quarter to others, and
 * a crowd leaves room for somebody who wants little. One is always let in.
 */
public final class Shares {
  private final Room room;

  private final Supplier<SpinecutException> refusal;
  private final Map<String, Long> takenByUser = new HashMap<>();

  public Shares(Room room) {
    this(room, WaitingLine::full);
  }

  public Shares(Room room, Supplier<SpinecutException> refusal) {
    this.refusal = refusal;
    this.room = room;
  }

  /** Throws a retryable error if there is no room. */
  public synchronized void check(String user, long bytes) {
    long own = takenByUser.getOrDefault(user, 0L);
    if (room.taken() > 0 && own + bytes > 3 * (room.free() - bytes)) {
      throw refusal.get();
    }
  }

  /** Throws as {@link #check} does. */
  public synchronized Room.Place enter(String user, long bytes) {
    check(user, bytes);
    Room.Share share = room.share();
    if (!share.tryResize(bytes)) {
      throw refusal.get();
    }
    takenByUser.merge(user, bytes, Long::sum);
    return () -> leave(user, share);
  }

  private synchronized void leave(String user, Room.Share share) {
    long bytes = share.held();
    share.close();
    takenByUser.computeIfPresent(user, (_, own) -> own == bytes ? null : own - bytes);
  }
}

package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.state.Conventions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Tells a wall clock that has jumped ahead from an outage. A voter that saw the last entry arrive
 * knows how much time has really passed since, whichever voter stamped that entry.
 */
final class ClockWatch {
  /** Wall times that are this close aren't told apart, so the machine's clock is seldom read. */
  private static final long GRAIN_MILLIS = 1_000;

  private final Supplier<OptionalLong> uptime;
  private long firstNewIndex = Long.MAX_VALUE;
  private long lastWallMillis;
  private OptionalLong lastUptime = OptionalLong.empty();

  ClockWatch(Supplier<OptionalLong> uptime) {
    this.uptime = uptime;
  }

  /** Unlike {@link System#nanoTime}, this goes on while a machine sleeps. Only Linux has it. */
  static OptionalLong uptimeMillis() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return OptionalLong.of(Math.round(Double.parseDouble(seconds) * 1_000));
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  /** The entries before this one were on disk at the start, and may be of any age. */
  synchronized void beginAt(long index) {
    firstNewIndex = index;
  }

  synchronized void noteEntry(long index, long wallMillis) {
    if (index >= firstNewIndex && Math.abs(wallMillis - lastWallMillis) > GRAIN_MILLIS) {
      lastWallMillis = wallMillis;
      lastUptime = uptime.get();
    }
  }

  /** How far a wall time is ahead of the log's clock, or 0 if that is little or unknown. */
  synchronized long jumpTo(long wallMillis) {
    long shown = wallMillis - lastWallMillis;
    if (lastUptime.isEmpty() || shown <= Conventions.MOST_AHEAD_MILLIS) {
      return 0;
    }
    long jump = shown - (uptime.get().orElse(Long.MAX_VALUE) - lastUptime.getAsLong());
    return jump > Conventions.MOST_AHEAD_MILLIS ? jump : 0;
  }
}

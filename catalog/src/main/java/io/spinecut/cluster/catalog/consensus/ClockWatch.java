package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.state.Conventions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Tells a wall clock that has jumped ahead from an outage. A voter that has seen entries arrive
 * knows by its machine's uptime what the log's clock should show now, whoever stamped them.
 */
final class ClockWatch {
  /** Wall times that are this close aren't told apart, so the machine's clock is seldom read. */
  private static final long GRAIN_MILLIS = 1_000;

  /** Old entries, as after a start or an outage, don't come at their own pace for so long. */
  private static final long STEADY_MILLIS = 3_000;

  private final Supplier<OptionalLong> uptime;
  private long lastWallMillis;
  private long steadyOffset;
  private long steadySince;

  /** The log's wall clock less this machine's uptime, once entries have shown it steadily. */
  private OptionalLong offset = OptionalLong.empty();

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

  /** Call it when an entry is applied, which may be long after it was stamped. */
  synchronized void noteEntry(long wallMillis) {
    if (Math.abs(wallMillis - lastWallMillis) <= GRAIN_MILLIS) {
      return;
    }
    boolean wentBack = wallMillis < lastWallMillis;
    lastWallMillis = wallMillis;
    uptime
        .get()
        .ifPresent(now -> {
          long seen = wallMillis - now;
          // A smaller offset may only be that of an entry which came late.
          if (wentBack || seen > offset.orElse(seen) + GRAIN_MILLIS) {
            offset = OptionalLong.empty();
          }
          if (Math.abs(seen - steadyOffset) > GRAIN_MILLIS) {
            steadyOffset = seen;
            steadySince = now;
          } else if (now - steadySince >= STEADY_MILLIS) {
            offset = OptionalLong.of(seen);
          }
        });
  }

  /** How far a wall time is ahead of the log's clock, or 0 if that is little or unknown. */
  synchronized long jumpTo(long wallMillis) {
    if (offset.isEmpty() || wallMillis - lastWallMillis <= Conventions.MOST_AHEAD_MILLIS) {
      return 0;
    }
    OptionalLong now = uptime.get();
    long jump = now.isEmpty() ? 0 : wallMillis - now.getAsLong() - offset.getAsLong();
    return jump > Conventions.MOST_AHEAD_MILLIS ? jump : 0;
  }
}

package io.spinecut.cluster.scheduler;

import java.util.List;

/**
 * Carries calls to workers. No method may block or call the scheduler back; what becomes of a call
 * is reported later, through {@link Scheduler#received} and {@link Scheduler#ended}.
 */
public interface Network {
  void send(Call call);

  /** A hint, which may be lost: others have these slots too, so the worker should do them last. */
  void defer(Call call, List<Integer> slots);

  /** A hint, which may be lost: most workers have ended this superstep, so it should go first. */
  void hurry(Call call);

  /** Nothing that the call could still return is needed. */
  void cancel(Call call);
}

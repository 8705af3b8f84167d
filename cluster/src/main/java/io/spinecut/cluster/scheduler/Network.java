package io.spinecut.cluster.scheduler;

/**
 * Carries calls to workers. Neither method may block or call the scheduler back; what becomes of a
 * call is reported later, through {@link Scheduler#received} and {@link Scheduler#ended}.
 */
public interface Network {
  void send(Call call);

  /** Nothing that the call could still return is needed. */
  void cancel(Call call);
}

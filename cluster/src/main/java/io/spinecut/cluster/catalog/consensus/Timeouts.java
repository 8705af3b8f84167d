package io.spinecut.cluster.catalog.consensus;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Election timeouts that are short on a healthy machine, and stretch while this voter sees delays.
 * With fixed ones, starved cores or a slow disk depose each leader and outlast each campaign.
 *
 * <p>Only the upper timeout stretches. It is how long a leader goes without replies, and it bounds
 * the random waits of followers and candidates. The lower one also sets the pace of heartbeats.
 */
final class Timeouts implements DivisionProperties {
  /** Ratis's default, 150 ms, flaps on busy cores. */
  static final int LOWER_MILLIS = 400;

  static final int USUAL_UPPER_MILLIS = 800;
  static final int GREATEST_UPPER_MILLIS = 8_000;

  private static final double MARGIN = 3;
  private static final double GROWTH = 1.5;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(LOWER_MILLIS);
  private static final double HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nanos;
  private double peakMillis = USUAL_UPPER_MILLIS;
  private long peakAt;

  Timeouts(LongSupplier nanos) {
    this.nanos = nanos;
    peakAt = nanos.getAsLong();
  }

  /**
   * Ratis reads its timeouts from an interface, except in its first election, but has no setter.
   */
  void installIn(RaftServer.Division division) {
    try {
      field(division, "divisionProperties").set(division, this);
      ((AtomicBoolean) field(division, "firstElectionSinceStartup").get(division)).set(false);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This release of Ratis keeps its timeouts elsewhere", e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /**
   * Notes how long something took that should have taken next to no time. The timeout grows by
   * steps, so that one pause, however long, hardly slows the next election.
   */
  synchronized void observe(long delayNanos) {
    double wanted = Math.min(MARGIN * delayNanos / 1e6, GREATEST_UPPER_MILLIS);
    double upper = upperMillis();
    long sinceStep = nanos.getAsLong() - peakAt;
    if (wanted > upper && sinceStep >= STEP_NANOS) {
      boolean inARow = sinceStep - delayNanos < HALF_LIFE_NANOS;
      peakMillis = Math.min(wanted, GROWTH * (inARow ? peakMillis : upper));
      peakAt = nanos.getAsLong();
    }
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return TimeDuration.valueOf(LOWER_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized TimeDuration maxRpcTimeout() {
    return TimeDuration.valueOf(Math.round(upperMillis()), TimeUnit.MILLISECONDS);
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return RaftServerConfigKeys.Rpc.SLEEP_TIME_DEFAULT;
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return RaftServerConfigKeys.Rpc.SLOWNESS_TIMEOUT_DEFAULT;
  }

  private double upperMillis() {
    double halvings = (nanos.getAsLong() - peakAt) / HALF_LIFE_NANOS;
    return Math.max(USUAL_UPPER_MILLIS, peakMillis * Math.pow(0.5, halvings));
  }
}

package io.spinecut.cluster.scheduler;

import static java.util.stream.Collectors.joining;

import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs at level debug where each superstep's and call's time went, for {@code bench/traces.py}. It
 * is off by default, since it writes a line on every worker for every superstep. Turn it on to make
 * the table of journal/where-the-time-goes.md. Times are in microseconds.
 */
final class TimingLog {
  private static final Logger LOG = LoggerFactory.getLogger(TimingLog.class);
  static final boolean ON = LOG.isDebugEnabled();

  private TimingLog() {}

  /** On the query's thread, once the run has ended. Unlike a reply, it lists every worker. */
  static void superstep(SuperstepRun run, SuperstepStats stats) {
    if (ON) {
      LOG.atDebug()
          .addKeyValue("query", run.job.queryId())
          .addKeyValue("step", Arrays.hashCode(run.superstep.shared()))
          .addKeyValue("sender", sender())
          .addKeyValue("start", stats.getStartNanos() / 1000)
          .addKeyValue("took", stats.getNanos() / 1000)
          .addKeyValue(
              "workers", run.shares.values().stream().map(TimingLog::share).collect(joining(",")))
          .log("superstep");
    }
  }

  /** The engine's class that sent the superstep, which tells a pass from each kind of round. */
  private static String sender() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames
                .map(StackWalker.StackFrame::getClassName)
                .filter(name -> name.startsWith("io.spinecut.query.engine."))
                .findFirst())
        .orElse("unknown");
  }

  private static String share(Share share) {
    SuperstepStats.Worker.Builder stats = share.stats;
    return String.join(
        ":",
        stats.getId(),
        Long.toString(stats.getNanos() / 1000),
        Integer.toString(stats.getTasks()),
        Integer.toString(stats.getRetries() + stats.getHedges()),
        Integer.toString(stats.getResults()),
        Integer.toString(stats.getFailures()));
  }

  /** What a task's thread is doing. */
  enum Activity {
    RUNNING,
    READING_DISK,
    FETCHING_ROWS,
    /** It is not logged, and so counts as time in line. */
    PAUSED
  }

  /** One call's times on its worker. */
  static final class CallTimes {
    private final String queryId;
    private final long arrivedNanos = System.nanoTime();
    private final long[] offCoreNanos = new long[Activity.values().length];
    private long cpuNanos;
    private int step;

    /** The call itself and its running turns. A cancelled call's turn may outlast it. */
    private int holders = 1;

    CallTimes(String queryId) {
      this.queryId = queryId;
    }

    synchronized void begin(byte[] shared) {
      step = ON ? Arrays.hashCode(shared) : 0;
    }

    private synchronized void add(Activity activity, long nanos, long cpu) {
      cpuNanos += cpu;
      offCoreNanos[activity.ordinal()] += Math.max(0, nanos - cpu);
    }

    synchronized void hold() {
      holders++;
    }

    synchronized void release() {
      if (--holders == 0 && ON) {
        LOG.atDebug()
            .addKeyValue("query", queryId)
            .addKeyValue("step", step)
            .addKeyValue("took", (System.nanoTime() - arrivedNanos) / 1000)
            .addKeyValue("cpu", cpuNanos / 1000)
            .addKeyValue("preempted", offCoreNanos[Activity.RUNNING.ordinal()] / 1000)
            .addKeyValue("disk", offCoreNanos[Activity.READING_DISK.ordinal()] / 1000)
            .addKeyValue("rows", offCoreNanos[Activity.FETCHING_ROWS.ordinal()] / 1000)
            .log("call");
      }
    }
  }

  /** Charges one thread's time to the calls that it runs. Only that thread uses it. */
  static final class ThreadClock {
    private Activity activity = Activity.RUNNING;
    private long sinceNanos;
    private long sinceCpu;

    void start() {
      if (ON) {
        sinceNanos = System.nanoTime();
        sinceCpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      }
    }

    /** Charges the time since the last change, and goes on with {@code next}. */
    void change(CallTimes call, Activity next) {
      if (ON) {
        long nanos = sinceNanos;
        long cpu = sinceCpu;
        start();
        call.add(activity, sinceNanos - nanos, sinceCpu - cpu);
        activity = next;
      }
    }
  }
}

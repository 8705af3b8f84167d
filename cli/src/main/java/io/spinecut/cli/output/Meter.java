package io.spinecut.cli.output;

import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** A progress bar on standard error. It appears at the first update, and only on a terminal. */
public final class Meter implements AutoCloseable {
  public static final long UNKNOWN = -1;

  private static final int WIDTH = 79;

  private final Terminal terminal;
  private final boolean bytes;
  private @Nullable ProgressBar bar;
  private boolean closed;

  private Meter(Terminal terminal, boolean bytes) {
    this.terminal = terminal;
    this.bytes = bytes;
  }

  /** Shows megabytes, the rate and the time left. */
  public static Meter ofBytes(Terminal terminal) {
    return new Meter(terminal, true);
  }

  public static Meter ofTasks(Terminal terminal) {
    return new Meter(terminal, false);
  }

  public synchronized void update(long done, long total, String remark) {
    if (!terminal.interactive() || closed) {
      return;
    }
    if (bar == null) {
      ProgressBarBuilder builder =
          new ProgressBarBuilder()
              .setInitialMax(total)
              .setStyle(ProgressBarStyle.ASCII)
              .setUpdateIntervalMillis(200)
              .clearDisplayOnFinish()
              .setConsumer(new ConsoleProgressBarConsumer(terminal.err(), WIDTH));
      bar = (bytes ? builder.setUnit("MB", 1_000_000).showSpeed() : builder.hideEta()).build();
    }
    bar.maxHint(total).stepTo(done).setExtraMessage(remark);
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (bar != null) {
      bar.close();
    }
  }
}

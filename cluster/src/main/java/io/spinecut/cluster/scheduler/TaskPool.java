package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.TimingLog.Activity;
import io.spinecut.query.exchange.Fetcher;
import io.spinecut.tree.disk.DiskUse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's threads, which run the tasks of a {@link TaskQueue}. */
final class TaskPool implements AutoCloseable {
  private final RightOfWay rightOfWay;
  private final ReentrantLock lock = new ReentrantLock();

  /** The last is woken first. Each thread that works keeps megabytes of arrays, so few should. */
  private final Deque<Condition> idle = new ArrayDeque<>();

  private final TaskQueue<ServedCall> queue;
  private boolean closed;

  TaskPool(int threads, RightOfWay rightOfWay) {
    this.rightOfWay = rightOfWay;
    this.queue = new TaskQueue<>(threads);
    for (int i = 0; i < queue.mostTurns(); i++) {
      new TaskThread("task-" + i).start();
    }
  }

  /** Reads or changes the queue, and wakes a thread if a task may then start. */
  void with(Consumer<TaskQueue<ServedCall>> use) {
    lock.lock();
    try {
      use.accept(queue);
      wakeIfWanted();
    } finally {
      lock.unlock();
    }
  }

  /** See {@link TaskQueue#ownPart}. */
  double ownPart(TaskQueue.Turn<ServedCall> turn) {
    lock.lock();
    try {
      return queue.ownPart(turn, System.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  private void wakeIfWanted() {
    if (!idle.isEmpty() && queue.mayStartAnother(System.nanoTime())) {
      idle.removeLast().signal();
    }
  }

  private final class TaskThread extends Thread implements DiskUse.Waiter, Fetcher.Waiter {
    private final Condition wanted = lock.newCondition();
    private final TimingLog.ThreadClock clock = new TimingLog.ThreadClock();
    private TaskQueue.@Nullable Turn<ServedCall> turn;

    TaskThread(String name) {
      super(name);
      setDaemon(true);
    }

    @Override
    public void run() {
      for (turn = take(null, 0, wanted); turn != null; ) {
        turn = take(turn, turn.entry().call.run(turn, clock), wanted);
      }
    }

    @Override
    public void setFetching(boolean isFetching) {
      note(isFetching ? Activity.FETCHING_ROWS : Activity.RUNNING);
      with(_ -> queue.setFetching(isFetching));
    }

    @Override
    public void setWaiting(boolean isWaiting) {
      TaskQueue.Entry<ServedCall> entry = Objects.requireNonNull(turn).entry();
      note(isWaiting ? Activity.READING_DISK : Activity.RUNNING);
      with(_ -> queue.setReading(entry, isWaiting, System.nanoTime()));
    }

    private void note(Activity next) {
      clock.change(Objects.requireNonNull(turn).entry().call.times, next);
    }
  }

  /** Ends the previous turn and waits for the next; null once the pool is closed. */
  private TaskQueue.@Nullable Turn<ServedCall> take(
      TaskQueue.@Nullable Turn<ServedCall> previous, int done, Condition wanted) {
    lock.lock();
    try {
      if (previous != null) {
        queue.ended(previous, done, System.nanoTime());
      }
      while (!closed) {
        TaskQueue.Turn<ServedCall> turn = queue.next(System.nanoTime());
        rightOfWay.setBusy(queue.isHalfFull());
        if (turn != null) {
          wakeIfWanted();
          return turn;
        }
        idle.addLast(wanted);
        wanted.awaitUninterruptibly();
        // It may have woken for no reason.
        idle.remove(wanted);
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      rightOfWay.setBusy(false);
      idle.forEach(Condition::signal);
    } finally {
      lock.unlock();
    }
  }
}

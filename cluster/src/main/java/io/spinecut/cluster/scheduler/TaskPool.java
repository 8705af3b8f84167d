package io.spinecut.cluster.scheduler;

import io.spinecut.cluster.scheduler.TimingLog.Activity;
import io.spinecut.query.exchange.Fetcher;
import io.spinecut.tree.disk.DiskUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's threads, which run the tasks of a {@link TaskQueue}. A worker has one pool for
 * queries, which claims the {@link RightOfWay}, and one for background work, which gives way.
 */
final class TaskPool implements AutoCloseable {
  private final RightOfWay rightOfWay;
  private final boolean isBackground;
  private final ReentrantLock lock = new ReentrantLock();
  private final List<TaskThread> threads = new ArrayList<>();

  /** The last is woken first. Each thread that works keeps megabytes of arrays, so few should. */
  private final Deque<TaskThread> idle = new ArrayDeque<>();

  private final List<TaskThread> paused = new ArrayList<>();
  private final TaskQueue<ServedCall> queue;

  /** No running task computes. They may be waiting for a lock that a paused one holds. */
  private volatile boolean isBlocked;

  private volatile boolean closed;

  TaskPool(int threads, RightOfWay rightOfWay, boolean isBackground) {
    this.rightOfWay = rightOfWay;
    this.isBackground = isBackground;
    this.queue = new TaskQueue<>(threads);
    for (int i = 0; i < queue.mostTurns(); i++) {
      this.threads.add(new TaskThread((isBackground ? "background-" : "task-") + i));
    }
    idle.addAll(this.threads);
    this.threads.forEach(Thread::start);
  }

  /** Reads or changes the queue, and then starts, preempts or resumes the tasks that it says. */
  void with(Consumer<TaskQueue<ServedCall>> use) {
    lock.lock();
    try {
      use.accept(queue);
      dispatch();
    } finally {
      lock.unlock();
    }
  }

  /** Due every few milliseconds while there are calls, since their order changes with time. */
  void tick() {
    // This thread holds no lock meanwhile, so none waits for it.
    isBlocked = threads.stream().noneMatch(TaskThread::computes);
    with(_ -> {});
  }

  /** See {@link TaskQueue#ownNanos}. */
  long ownNanos(TaskQueue.Turn<ServedCall> turn) {
    lock.lock();
    try {
      return queue.ownNanos(turn, System.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  /** Pauses the task of this thread, if it has one, for as long as others should have its core. */
  static void yieldIfAsked() {
    if (Thread.currentThread() instanceof TaskThread thread) {
      thread.yieldIfAsked();
    }
  }

  private void dispatch() {
    while (!closed && queue.next(System.nanoTime()) instanceof TaskQueue.Turn<ServedCall> turn) {
      TaskThread thread = idle.removeLast();
      thread.turn = turn;
      thread.wanted.signal();
      isBlocked = false;
    }
    for (TaskThread thread : paused) {
      if (!thread.mustPause()) {
        thread.wanted.signal();
      }
    }
    if (!isBackground) {
      boolean isBusy = !closed && !isBlocked && queue.isHalfFull();
      rightOfWay.setBusy(isBusy, isBusy && queue.isHalfFullOfShortQueries());
    }
  }

  private final class TaskThread extends Thread implements DiskUse.Waiter, Fetcher.Waiter {
    private final Condition wanted = lock.newCondition();
    private final TimingLog.ThreadClock clock = new TimingLog.ThreadClock();
    private volatile TaskQueue.@Nullable Turn<ServedCall> turn;

    TaskThread(String name) {
      super(name);
      setDaemon(true);
    }

    @Override
    public void run() {
      for (var next = take(0); next != null; ) {
        if (isBackground && next.entry().call.request.getUser().equals(RightOfWay.BUILDING_USER)) {
          rightOfWay.noteBuild();
        }
        next = take(next.entry().call.run(next, clock));
      }
    }

    /** Ends its turn, if any, and waits for the next; null once the pool is closed. */
    private TaskQueue.@Nullable Turn<ServedCall> take(int done) {
      lock.lock();
      try {
        if (done > 0) {
          queue.ended(turn(), done, System.nanoTime());
          turn = null;
          idle.addLast(this);
          dispatch();
        }
        while (turn == null && !closed) {
          wanted.awaitUninterruptibly();
        }
        return turn;
      } finally {
        lock.unlock();
      }
    }

    private TaskQueue.Turn<ServedCall> turn() {
      return Objects.requireNonNull(turn);
    }

    /** One that has just been woken counts, though it may not have a core yet. */
    boolean computes() {
      return turn instanceof TaskQueue.Turn<ServedCall> own
          && !own.isPreempted()
          && (getState() == State.RUNNABLE || LockSupport.getBlocker(this) == wanted);
    }

    boolean mustPause() {
      return turn().isPreempted() && !isBlocked && !closed;
    }

    void yieldIfAsked() {
      if (mustPause()) {
        pause(this::awaitPlace);
      }
      if (isBackground && rightOfWay.mayHoldBack()) {
        pause(rightOfWay::giveWay);
      }
    }

    private void pause(Runnable waiting) {
      note(Activity.PAUSED);
      with(_ -> queue.setPaused(turn(), true, System.nanoTime()));
      waiting.run();
      with(_ -> queue.setPaused(turn(), false, System.nanoTime()));
      note(Activity.RUNNING);
    }

    private void awaitPlace() {
      with(_ -> {
        paused.add(this);
        while (mustPause()) {
          wanted.awaitUninterruptibly();
        }
        paused.remove(this);
      });
    }

    @Override
    public void setFetching(boolean isFetching) {
      note(isFetching ? Activity.FETCHING_ROWS : Activity.RUNNING);
      with(_ -> queue.setFetching(turn(), isFetching));
    }

    @Override
    public void setWaiting(boolean isWaiting) {
      note(isWaiting ? Activity.READING_DISK : Activity.RUNNING);
      with(_ -> queue.setReading(turn(), isWaiting, System.nanoTime()));
    }

    private void note(Activity next) {
      clock.change(turn().entry().call.times, next);
    }
  }

  @Override
  public void close() {
    with(_ -> {
      closed = true;
      threads.forEach(thread -> thread.wanted.signal());
    });
  }
}

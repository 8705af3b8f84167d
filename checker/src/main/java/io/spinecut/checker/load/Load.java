package io.spinecut.checker.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Clients that each repeat a step on a thread of their own. */
public abstract class Load implements AutoCloseable {
  /** One turn of a client. */
  interface Step {
    void take(Client client, Random random) throws InterruptedException;
  }

  final Api api;
  final Shelf shelf;
  private final Duration pause;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Thread, Long> busySince = new ConcurrentHashMap<>();
  private final CountDownLatch stopping = new CountDownLatch(1);

  Load(Api api, Shelf shelf, Duration pause) {
    this.api = api;
    this.shelf = shelf;
    this.pause = pause;
  }

  public final Shelf shelf() {
    return shelf;
  }

  /** Whether every operation begun before this time has had a final reply. */
  public final boolean hasFinishedAllBefore(long time) {
    return busySince.values().stream().allMatch(since -> since >= time);
  }

  /** Starts a client, which rests for up to {@code restFactor} pauses after each step. */
  final void start(Step step, Random random, int restFactor) {
    threads.add(
        Thread.ofPlatform()
            .name("client-" + threads.size())
            .daemon()
            .start(() -> repeat(step, random, restFactor)));
  }

  /** Lets the next round of faults begin before this thread's step has ended. */
  final void excuseThisStep() {
    busySince.remove(Thread.currentThread());
  }

  /** Returns once each client has ended its step. */
  final void stop() throws InterruptedException {
    stopping.countDown();
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void repeat(Step step, Random random, int restFactor) {
    Client client = new Client(api, random);
    try {
      do {
        busySince.put(Thread.currentThread(), api.history().now());
        step.take(client, random);
        busySince.remove(Thread.currentThread());
      } while (!stopping.await(
          random.nextLong(pause.toMillis() * restFactor + 1), TimeUnit.MILLISECONDS));
    } catch (InterruptedException closed) {
      busySince.remove(Thread.currentThread());
    }
  }

  @Override
  public final void close() {
    stopping.countDown();
    threads.forEach(Thread::interrupt);
  }
}

package io.spinecut.cluster.remote;

import com.google.common.base.Throwables;
import com.google.common.io.ByteSource;
import io.spinecut.cluster.storage.Concurrency;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Ends one request whose server has stopped taking its body. A blocking socket has no timeout for
 * writes, but closes when the virtual thread that waits on it is interrupted.
 */
final class WriteTimeout {
  private final Duration limit;
  private volatile long movedNanos = System.nanoTime();

  WriteTimeout(Duration limit) {
    this.limit = limit;
  }

  /** The request's body. It is read as fast as it is sent. */
  InputStream open(ByteSource body) {
    try {
      return new ProxyInputStream(body.openStream()) {
        @Override
        protected void afterRead(int count) {
          movedNanos = System.nanoTime();
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> T run(Patience.Call<T> request) throws IOException {
    var task = new FutureTask<>(request::run);
    Thread.ofVirtual().name("object-write").start(task);
    try {
      for (long left; (left = movedNanos + limit.toNanos() - System.nanoTime()) > 0; ) {
        try {
          return task.get(left, TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          // The body may have moved on meanwhile.
        }
      }
      throw new Server.Busy("the server stopped taking the request");
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw (IOException) cause;
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    } finally {
      task.cancel(true);
    }
  }
}

package io.spinecut.cluster.remote;

import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Tries a server again, after pauses that grow, until it has failed for too long on end. */
record Patience(Duration limit, Runnable beforeTry) {
  private static final long FIRST_PAUSE_MILLIS = 20;
  private static final long LONGEST_PAUSE_MILLIS = 4_000;

  interface Call<T> {
    T run() throws IOException;
  }

  <T> T persist(String url, Call<T> call) {
    long failedNanos = 0;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      beforeTry.run();
      try {
        return call.run();
      } catch (IOException e) {
        failedNanos = pause == FIRST_PAUSE_MILLIS ? System.nanoTime() : failedNanos;
        if (e.getCause() instanceof CertificateException) {
          throw new SpinecutException(
              SpinecutException.Kind.CONFLICT,
              "SOURCE_REFUSED",
              RemoteFiles.name(url)
                  + ": the workers don't trust its server's certificate; see 'authority' in "
                  + RemoteSettings.FILE);
        }
        if (System.nanoTime() - failedNanos > limit.toNanos()) {
          String cause = e instanceof Server.Busy ? e.getMessage() : e.getClass().getSimpleName();
          throw SpinecutException.unavailable(
              RemoteFiles.UNAVAILABLE, RemoteFiles.name(url) + " can't be read: " + cause);
        }
      }
      Concurrency.system()
          .sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause / 2, pause)));
    }
  }
}

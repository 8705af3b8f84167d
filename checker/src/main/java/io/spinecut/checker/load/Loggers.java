package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Appends the lines 1, 2, 3 and so on to documents that keep one version, without a pause. A backup
 * that is taken meanwhile must give back each document, as it was at some time during the backup.
 */
public final class Loggers {
  private static final int DOCUMENTS = 12;

  /** Enough to merge the small chunks that the backup names into others. */
  private static final int LINES_AFTER_BACKUP = 8;

  private static final String QUERY = "string-join(/json/_, ' ')";

  private final AtomicIntegerArray acknowledged = new AtomicIntegerArray(DOCUMENTS);
  private List<Integer> beforeBackup = List.of();
  private volatile List<Integer> afterBackup = List.of();

  public void appendAround(Api api, Deadline.Work backup) throws IOException, InterruptedException {
    Client client = new Client(api, new Random(0));
    for (int log = 0; log < DOCUMENTS; log++) {
      String name = name(log);
      acknowledge(log, send(api, log, "PUT", "", 1));
      client.persist(url -> api.retain(url, name, 1));
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<Boolean>> appenders =
        IntStream.range(0, DOCUMENTS)
            .mapToObj(log -> threads.submit(() -> append(api, log)))
            .toList();
    try (threads) {
      beforeBackup = lines();
      try {
        backup.run();
      } finally {
        afterBackup = lines();
      }
    }
    for (Future<Boolean> appender : appenders) {
      if (appender.state() == Future.State.FAILED) {
        throw new IOException("an appender failed", appender.exceptionNow());
      }
    }
  }

  /** On the restored catalog. */
  public void examine(Api api) throws InterruptedException {
    for (int log = 0; log < DOCUMENTS; log++) {
      String restored = read(api, log);
      int least = beforeBackup.get(log);
      // An append may have been committed and not yet acknowledged.
      int most = afterBackup.get(log) + 1;
      boolean isWhole =
          IntStream.rangeClosed(least, most).mapToObj(Loggers::text).anyMatch(restored::equals);
      String seen = "%s, of %d to %d lines, has %s".formatted(name(log), least, most, restored);
      if (api.history().observe(Promise.RESTORE_IS_SAFE, isWhole, seen)) {
        Reply reply = send(api, log, "POST", "/append", 0);
        String grown = read(api, log);
        api.history()
            .observe(
                Promise.APPENDS_ADD_UP,
                grown.equals(restored + " 0"),
                "an append to the restored %s got %d: %s"
                    .formatted(name(log), reply.status(), grown));
      }
    }
  }

  private boolean append(Api api, int log) throws IOException, InterruptedException {
    while (afterBackup.isEmpty()
        || acknowledged.get(log) < afterBackup.get(log) + LINES_AFTER_BACKUP) {
      acknowledge(log, send(api, log, "POST", "/append", acknowledged.get(log) + 1));
    }
    return true;
  }

  private void acknowledge(int log, Reply reply) throws IOException {
    if (!reply.succeeded()) {
      throw new IOException("a line of " + name(log) + " got " + reply);
    }
    acknowledged.incrementAndGet(log);
  }

  private List<Integer> lines() {
    return IntStream.range(0, DOCUMENTS).mapToObj(acknowledged::get).toList();
  }

  private static Reply send(Api api, int log, String method, String route, int line)
      throws InterruptedException {
    String key = Client.newId();
    String path = "/documents/" + name(log) + route + "?format=jsonl";
    return new Client(api, new Random(key.hashCode()))
        .persist(url -> api.underKey(url, key, method, path, (line + "\n").getBytes(UTF_8)));
  }

  private static String read(Api api, int log) throws InterruptedException {
    String id = Client.newId();
    Reply reply =
        new Client(api, new Random(log)).persist(url -> api.askText(url, id, name(log), 0, QUERY));
    return reply.answer() + reply.code();
  }

  private static String text(int lines) {
    return String.join(" ", IntStream.rangeClosed(1, lines).mapToObj(Integer::toString).toList());
  }

  private static String name(int log) {
    return "log" + log;
  }
}

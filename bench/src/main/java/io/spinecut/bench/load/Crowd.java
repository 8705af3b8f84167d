package io.spinecut.bench.load;

import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.Ids;
import io.spinecut.client.JsonObject;
import io.spinecut.client.QueryResult;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;

/**
 * Users who send each query once, to any coordinator. The client would hide refusals by retrying.
 * The n-th user sends 1/n as many as the first. Closing it waits for the last replies.
 */
final class Crowd implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 25_000;

  /** How a query ended. */
  enum Ending {
    ANSWERED,
    /** 429, with {@code Retry-After}. */
    REFUSED,
    /** Anything else, such as no answer in time. */
    FAILED
  }

  /** Times are of {@link System#nanoTime}. The start is when the query was due. */
  record Sent(long start, long end, Ending ending) {
    double millis() {
      return (end - start) / 1e6;
    }
  }

  record Question(String document, CheckedQuery query) {
    static Question of(Specimen specimen, QueryClass form) {
      return new Question(specimen.name(), specimen.workload().query(form, 0));
    }
  }

  private final ClientSettings settings;
  private final List<String> tokens;
  private final Supplier<Question> questions;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  private final AtomicReference<String> wrong = new AtomicReference<>("");

  Crowd(ClientSettings settings, List<String> tokens, Supplier<Question> questions) {
    this.settings = settings;
    this.tokens = tokens;
    this.questions = questions;
  }

  /** Starts so many clients, each of which asks again as soon as it has a reply. */
  void askInTurns(int clients, Duration length) {
    long end = System.nanoTime() + length.toNanos();
    for (int client = 0; client < clients; client++) {
      threads.execute(() -> {
        while (System.nanoTime() - end < 0) {
          ask(System.nanoTime());
        }
      });
    }
  }

  /** Starts to send queries at a steady rate, whatever comes of them. */
  void askAt(double perSecond, Duration length) {
    long start = System.nanoTime();
    threads.execute(() -> {
      try (var asking = Executors.newVirtualThreadPerTaskExecutor()) {
        for (long next = 0; next < perSecond * (double) length.toSeconds(); next++) {
          long due = start + (long) (1e9 * (double) next / perSecond);
          LockSupport.parkNanos(due - System.nanoTime());
          asking.execute(() -> ask(due));
        }
      }
    });
  }

  List<Sent> sent() {
    return List.copyOf(sent);
  }

  /** The waits of queries that were due in this time. One without an answer waits for ever. */
  Waits waits(long from, long to) {
    return new Waits(
        sent.stream()
            .filter(each -> each.start - from >= 0 && each.start - to < 0)
            .mapToDouble(
                each -> each.ending == Ending.ANSWERED ? each.millis() : Double.POSITIVE_INFINITY));
  }

  double perSecond(Ending ending, long from, long to) {
    long count =
        sent.stream()
            .filter(each -> each.ending == ending && each.end - from >= 0 && each.end - to < 0)
            .count();
    return 1e9 * (double) count / (double) (to - from);
  }

  private void ask(long due) {
    Ending ending;
    try {
      ending = send(questions.get());
    } catch (IOException e) {
      ending = Ending.FAILED;
    }
    sent.add(new Sent(due, System.nanoTime(), ending));
  }

  private Ending send(Question question) throws IOException {
    CheckedQuery query = question.query;
    int rank = (int) Math.pow(tokens.size() + 1, ThreadLocalRandom.current().nextDouble());
    String path = "/v1/queries/" + Ids.next() + "?reuse=false&wait=" + PATIENCE_MILLIS;
    URI url = any(settings.urls()).resolve(path);
    var request = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection secure) {
      settings.tls().ifPresent(secure::setSSLSocketFactory);
    }
    request.setConnectTimeout(PATIENCE_MILLIS);
    request.setReadTimeout(PATIENCE_MILLIS);
    request.setRequestMethod("PUT");
    request.setRequestProperty("Authorization", "Bearer " + tokens.get(rank - 1));
    request.setDoOutput(true);
    var body =
        Map.of("document", question.document, "query", query.text(), "limit", CheckedQuery.ROWS);
    request.getOutputStream().write(JsonObject.write(body).getBytes(StandardCharsets.UTF_8));
    int status = request.getResponseCode();
    byte[] reply;
    try (InputStream in = status < 400 ? request.getInputStream() : request.getErrorStream()) {
      reply = in == null ? new byte[0] : in.readAllBytes();
    }
    if (status != 200) {
      boolean told = status == 429 && request.getHeaderField("Retry-After") != null;
      return told ? Ending.REFUSED : Ending.FAILED;
    }
    String answer = Specimen.text(new QueryResult(JsonObject.parse(reply)).answer());
    if (!query.isAnsweredBy(answer)) {
      wrong.set(query.text() + " gave " + answer + ", not " + query.expected());
    }
    return Ending.ANSWERED;
  }

  static <T> T any(List<T> items) {
    return items.get(ThreadLocalRandom.current().nextInt(items.size()));
  }

  /** Throws if an answer was wrong. */
  @Override
  public void close() {
    threads.close();
    if (!wrong.get().isEmpty()) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL, Specimen.WRONG_ANSWER, wrong.get());
    }
  }
}

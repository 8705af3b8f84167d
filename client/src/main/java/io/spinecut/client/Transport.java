package io.spinecut.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a request answered by some coordinator.
 *
 * <p>A paused coordinator accepts connections and says nothing, just as one does that is working on
 * a long query. So while a reply is late, the coordinator's health endpoint is probed. If that
 * answers, the request waits. If not, the request also goes to the next coordinator, and the first
 * reply wins. A slow query is therefore never run twice merely for being slow. Only a connection
 * that has stood still for far longer than its request needs is taken for lost: see {@link
 * Silences}.
 */
final class Transport {
  private static final long TICK_MILLIS = 50;
  private static final long PROBE_AFTER_NANOS = MILLISECONDS.toNanos(200);
  private static final long SILENT_AFTER_NANOS = MILLISECONDS.toNanos(600);
  private static final long LONGEST_GRACE_NANOS = MILLISECONDS.toNanos(800);

  private static final long DELAYED_AFTER_NANOS = MILLISECONDS.toNanos(2_000);
  private static final long LONGEST_BACKOFF_MILLIS = 500;

  /** Shared, so that a client that is seldom used need not start a thread for each request. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("spinecut-", 0).daemon().factory());

  private final ClientSettings settings;
  private final Silences silences;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  Transport(ClientSettings settings) {
    this(settings, Silences.USUAL);
  }

  Transport(ClientSettings settings, Silences silences) {
    this.silences = silences;
    this.settings = settings;
    settings.urls().forEach(url -> endpoints.add(new Endpoint(url, settings)));
  }

  Transport withPatience(Duration patience) {
    return new Transport(settings.withPatience(patience), silences);
  }

  JsonObject call(Request request) {
    return call(request, new HashMap<>());
  }

  /**
   * For a request that is sent until its work ends. An error starts that work again, so replies in
   * between must not renew the patience.
   *
   * @param errorNanos when a coordinator first replied with each code
   */
  JsonObject call(Request request, Map<String, Long> errorNanos) {
    return new Call<>(request, errorNanos, Transport::json, true).run();
  }

  /** For a request that has the cluster work on so many bytes before it replies. */
  JsonObject callOn(long workBytes, Request request) {
    var call = new Call<>(request, new HashMap<>(), Transport::json, true);
    call.workBytes = workBytes;
    return call.run();
  }

  /** Fails over only until the reply begins; after that a read throws. The caller closes it. */
  InputStream download(Request request) {
    InputStream reply = new Call<>(request, new HashMap<>(), body -> body, false).run();
    return new WatchedStream(reply, Objects.requireNonNull(request.answeredBy), silences, THREADS);
  }

  /** The whole of a reply. One that breaks off is asked for again, like any other. */
  CompletableFuture<byte[]> startFetching(Request request) {
    var call = new Call<>(request, new HashMap<>(), Transport::bytes, false);
    return CompletableFuture.supplyAsync(call::run, THREADS);
  }

  private static byte[] bytes(InputStream body) throws IOException {
    try (body) {
      return body.readAllBytes();
    }
  }

  /** Asks every coordinator once, and gives the replies that have come when the wait is over. */
  Map<Endpoint, JsonObject> askAll(Request request, Duration wait) {
    Map<Endpoint, JsonObject> replies = new ConcurrentHashMap<>();
    List<Attempt> attempts =
        endpoints.stream().map(each -> new Attempt(each, request, settings.token())).toList();
    var asked = new CompletableFuture<?>[attempts.size()];
    for (int at = 0; at < asked.length; at++) {
      Attempt attempt = attempts.get(at);
      Runnable ask = () -> replies.put(attempt.endpoint, attempt.run(Transport::json, true));
      asked[at] = CompletableFuture.runAsync(ask, THREADS);
    }
    CompletableFuture.allOf(asked)
        .orTimeout(wait.toMillis(), MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    attempts.stream()
        .filter(attempt -> !replies.containsKey(attempt.endpoint))
        .forEach(attempt -> THREADS.execute(attempt::abort));
    return Map.copyOf(replies);
  }

  private int firstToAsk(Request request) {
    if (request.answeredBy != null && endpoints.contains(request.answeredBy)) {
      return endpoints.indexOf(request.answeredBy);
    }
    for (int at = 0; request.takesInvitation && at < endpoints.size(); at++) {
      if (endpoints.get(at).takeInvitation()) {
        return at;
      }
    }
    return turn.getAndIncrement();
  }

  int coordinators() {
    return endpoints.size();
  }

  private static JsonObject json(InputStream body) throws IOException {
    byte[] json = bytes(body);
    if (json.length == 0) {
      throw new IOException("the reply broke off before its body");
    }
    return JsonObject.parse(json);
  }

  private record Outcome<T>(Attempt attempt, Supplier<T> result) {}

  /** The attempts of one request. */
  private final class Call<T> {
    private final Request request;
    private final Map<String, Long> errorNanos;
    private final Attempt.Reader<T> reader;
    private final BlockingQueue<Outcome<T>> outcomes = new LinkedBlockingQueue<>();
    private final List<Attempt> running = new ArrayList<>();
    private final Set<Attempt> lost = new HashSet<>();
    private final Map<Endpoint, Long> restsUntilNanos = new HashMap<>();
    private final boolean isJson;
    private final long silentAfterNanos;
    long workBytes;
    private int position;
    private int failures;
    private long troubleNanos;
    private @Nullable ApiException failure;

    Call(Request request, Map<String, Long> errorNanos, Attempt.Reader<T> reader, boolean isJson) {
      this.isJson = isJson;
      this.errorNanos = errorNanos;
      this.request = request;
      this.reader = reader;
      this.position = firstToAsk(request);
      boolean costly = request.stream != null || !request.repeatable;
      this.silentAfterNanos = costly ? silences.ofCostly() : SILENT_AFTER_NANOS;
    }

    T run() {
      try {
        while (true) {
          if (!anyAlive()) {
            startAnother();
          }
          Outcome<T> outcome = outcomes.poll(TICK_MILLIS, MILLISECONDS);
          if (outcome != null && running.remove(outcome.attempt())) {
            try {
              T result = outcome.result().get();
              request.answeredBy = outcome.attempt().endpoint;
              request.answeredVersion = outcome.attempt().version();
              request.answeredResume = outcome.attempt().resume();
              return result;
            } catch (ApiException e) {
              fail(outcome.attempt(), e);
              rest(outcome.attempt());
              backOff();
            }
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ApiException(0, "INTERRUPTED", "the request was interrupted", true, e);
      } finally {
        abortRunning();
      }
    }

    private boolean anyAlive() {
      boolean alive = false;
      for (Attempt attempt : running) {
        long silent = attempt.silentNanos();
        long grace = graceNanos(attempt.ageNanos() - silent);
        if (silent > PROBE_AFTER_NANOS + grace) {
          attempt.endpoint.probe(THREADS);
        }
        if (silent > silentAfterNanos + 2 * grace) {
          attempt.endpoint.markSuspect();
          failAsSilent(attempt);
        } else if (!isLost(attempt)) {
          alive = true;
        } else if (isJson || attempt.isReplying()) {
          // A download's rows may have to be computed first, so it is only asked for again.
          failAsSilent(attempt);
        }
      }
      return alive;
    }

    /** A lost attempt may still win. Each has twice the time of the last, in case none was lost. */
    private boolean isLost(Attempt attempt) {
      long limit =
          attempt.isReplying()
              ? silences.withinReply()
              : isJson
                  ? silences.beforeJson(request, workBytes + attempt.sentBytes())
                  : silences.beforeDownload(request);
      if (stillNanos(attempt) >> lost.size() > limit) {
        lost.add(attempt);
      }
      return lost.contains(attempt);
    }

    private long stillNanos(Attempt attempt) {
      long still = attempt.stillNanos();
      Activity activity = request.activity;
      if (activity == null || attempt.isReplying() || still < silences.betweenLooks()) {
        return still;
      }
      activity.refresh(THREADS, silences.betweenLooks());
      return Math.min(still, activity.idleNanos());
    }

    private void failAsSilent(Attempt attempt) {
      String message = attempt.endpoint + " does not answer";
      fail(attempt, new ApiException(0, "UNREACHABLE", message, true, null));
    }

    /**
     * A coordinator that was alive this long into a request has a backlog. Hundreds of clients'
     * probes would add to it, and a false alarm would have the query run twice.
     */
    private static long graceNanos(long aliveNanos) {
      return Math.min(Math.max(0, aliveNanos / 4 - PROBE_AFTER_NANOS), LONGEST_GRACE_NANOS);
    }

    /** Notes a failure, and throws it unless the request may be tried again. */
    private void fail(Attempt attempt, ApiException cause) {
      if (!cause.retryable()
          || cause.code().equals(request.finalCode)
          || (!request.repeatable && attempt.connected())
          || outlastsPatience(cause)) {
        throw cause;
      }
      if (failure == null) {
        troubleNanos = System.nanoTime();
      }
      // What a coordinator said is more use to a reader than that another one was silent.
      if (failure == null || failure.status() == 0 || cause.status() != 0) {
        failure = cause;
      }
    }

    private boolean outlastsPatience(ApiException error) {
      long now = System.nanoTime();
      return error.status() != 0
          && now - errorNanos.computeIfAbsent(error.code(), _ -> now)
              > settings.patience().toNanos();
    }

    private void startAnother() {
      if (failure != null && System.nanoTime() - troubleNanos >= settings.patience().toNanos()) {
        throw failure;
      }
      if (failure != null && endpoints.stream().allMatch(this::rests)) {
        return;
      }
      if (failure != null && System.nanoTime() - troubleNanos >= DELAYED_AFTER_NANOS) {
        settings.onDelay().accept(failure);
      }
      if (request.stream != null) {
        abortRunning();
      }
      Endpoint endpoint = choose();
      if (endpoint != null) {
        Attempt attempt = new Attempt(endpoint, request, settings.token());
        running.add(attempt);
        THREADS.execute(() -> outcomes.add(new Outcome<>(attempt, outcomeOf(attempt))));
      }
    }

    private Supplier<T> outcomeOf(Attempt attempt) {
      try {
        T result = attempt.run(reader, isJson);
        return () -> result;
      } catch (RuntimeException | Error e) {
        return () -> {
          throw e;
        };
      }
    }

    /** The next coordinator that isn't working on this request, a healthy one if there is one. */
    private @Nullable Endpoint choose() {
      Endpoint fallback = null;
      for (int step = 0; step < endpoints.size(); step++) {
        Endpoint endpoint = endpoints.get(Math.floorMod(position++, endpoints.size()));
        if (isRunningOn(endpoint) || rests(endpoint)) {
          continue;
        }
        if (!endpoint.suspect()) {
          return endpoint;
        }
        endpoint.probe(THREADS);
        fallback = fallback == null ? endpoint : fallback;
      }
      position++;
      return fallback;
    }

    private boolean isRunningOn(Endpoint endpoint) {
      for (Attempt attempt : running) {
        if (attempt.endpoint.equals(endpoint) && !lost.contains(attempt)) {
          return true;
        }
      }
      return false;
    }

    /** Up to half as long again as it asked, so that a crowd doesn't come back together. */
    private void rest(Attempt refused) {
      double seconds = refused.retryAfterSeconds() * ThreadLocalRandom.current().nextDouble(1, 1.5);
      restsUntilNanos.put(refused.endpoint, System.nanoTime() + (long) (seconds * 1e9));
    }

    private boolean rests(Endpoint endpoint) {
      return restsUntilNanos.get(endpoint) instanceof Long until && until - System.nanoTime() > 0;
    }

    /** The first retry goes at once; later ones wait longer and longer, at random. */
    private void backOff() throws InterruptedException {
      if (failures++ > 0) {
        long ceiling = Math.min(LONGEST_BACKOFF_MILLIS, 10L << Math.min(failures, 10));
        Thread.sleep(ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling));
      }
    }

    private void abortRunning() {
      running.forEach(attempt -> THREADS.execute(attempt::abort));
      running.clear();
    }
  }
}

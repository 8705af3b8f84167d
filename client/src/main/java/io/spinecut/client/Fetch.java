package io.spinecut.client;

import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Asks the cluster to fetch an upload's sources, and watches. After a failure it asks again, which
 * resumes.
 */
final class Fetch {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  private final Transport transport;
  private final Upload upload;
  private final RemoteSource source;
  private final LongConsumer progress;
  private final AtomicLong farthest = new AtomicLong();

  Fetch(Transport transport, Upload upload, RemoteSource source, LongConsumer progress) {
    this.transport = transport;
    this.upload = upload;
    this.source = source;
    this.progress = progress;
  }

  DocumentVersion run(Duration patience) {
    var begun =
        new SavedRanges(
            transport.call(
                describe(new Request("POST", "documents", upload.document(), "fetch", "begin"))));
    Thread watcher = Thread.ofPlatform().name("spinecut-fetch").daemon().start(() -> watch(begun));
    try {
      return CallingOff.ifAbandoned(
          () -> repeat(begun, patience), () -> CallingOff.abort(transport, begun.upload()));
    } finally {
      watcher.interrupt();
    }
  }

  private DocumentVersion repeat(SavedRanges begun, Duration patience) {
    Retries retries = new Retries(patience, new Stopwatch());
    while (true) {
      Request request = describe(new Request("POST", "documents", upload.document(), "fetch"));
      request.header(Request.UPLOAD, begun.upload());
      request.activity = new Activity(begun.activity(), () -> look(begun).activity());
      try {
        return new DocumentVersion(
            transport.callOn(begun.json().count("totalBytes"), request.once()));
      } catch (ApiException e) {
        retries.allow(e, farthest.get());
      }
    }
  }

  private Request describe(Request request) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("sources", source.urls());
    body.put("skipBadLines", upload.skipBadLines());
    body.put("append", upload.under() != null);
    if (upload.dropRootAttributes()) {
      body.put("dropRootAttributes", true);
    }
    upload.csv().addTo(body);
    if (!upload.format().isEmpty()) {
      body.put("format", upload.format());
    }
    if (upload.under() != null && !upload.under().isEmpty()) {
      body.put("under", upload.under());
    }
    if (upload.dtd() != null) {
      body.put("dtd", Base64.getEncoder().encodeToString(upload.dtd()));
    }
    return request
        .header("Idempotency-Key", upload.id())
        .header("If-Match", upload.ifVersion())
        .json(body);
  }

  private void watch(SavedRanges begun) {
    while (true) {
      try {
        Thread.sleep(LOOK_EVERY);
        JsonObject status = look(begun).json();
        if (status.has("fetchedBytes")) {
          source.learnSize(status.number("totalBytes"));
          progress.accept(farthest.accumulateAndGet(status.number("fetchedBytes"), Math::max));
        }
      } catch (ApiException e) {
        // The request itself learns what is wrong.
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private SavedRanges look(SavedRanges begun) {
    return new SavedRanges(transport.call(new Request("GET", "uploads", begun.upload())));
  }
}

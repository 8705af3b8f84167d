package io.spinecut.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the cluster make one document from another. Every request for the work names an upload that
 * was begun first, so aborting that ends them all, however late one arrives.
 *
 * @param route from-rows, from-query or update
 */
record Derivation(
    Transport transport,
    String into,
    String route,
    Map<String, Object> body,
    String id,
    @Nullable Long ifVersion) {

  DocumentVersion run(Consumer<Round> progress) {
    AtomicReference<Optional<String>> upload = new AtomicReference<>(Optional.empty());
    Consumer<Round> noting = round -> upload.set(Optional.of(round.upload()));
    return CallingOff.ifAbandoned(
        () -> follow(noting.andThen(progress)),
        () -> upload.get().ifPresent(it -> CallingOff.abort(transport, it)));
  }

  private DocumentVersion follow(Consumer<Round> progress) {
    Request work =
        describe(new Request("POST", "documents", into, route))
            .parameter("wait", SpinecutClient.WAIT_MILLIS)
            .unless(SpinecutClient.NO_ROOM_FOR_RESULT);
    Consumer<Round> naming = progress.andThen(round -> work.header(Request.UPLOAD, round.upload()));
    begin().ifPresent(upload -> naming.accept(new Round(upload, "reading", 0, 0, 0)));
    Map<String, Long> errorNanos = new HashMap<>();
    while (true) {
      JsonObject reply = transport.call(work, errorNanos);
      if (!reply.has("progress")) {
        return new DocumentVersion(reply);
      }
      naming.accept(Round.of(reply));
    }
  }

  /** Empty if the coordinator is of release 0.4.0, as during an upgrade. */
  private Optional<String> begin() {
    Request begin = describe(new Request("POST", "documents", into, route, "begin"));
    try {
      return Optional.of(transport.call(begin).text("upload"));
    } catch (ApiException e) {
      if (!e.code().equals("NO_SUCH_ROUTE")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Request describe(Request request) {
    return request.header("Idempotency-Key", id).header("If-Match", ifVersion).json(body);
  }
}

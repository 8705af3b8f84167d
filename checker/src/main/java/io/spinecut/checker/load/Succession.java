package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;

/** A document that one client replaces again and again, with content that no recipe makes. */
final class Succession {
  private final Api api;
  private final String document;
  private long latest;

  Succession(Api api, String document) {
    this.api = api;
    this.document = document;
  }

  String document() {
    return document;
  }

  long latest() {
    return latest;
  }

  /** Sends a request once more, which must give the version that it gave. */
  void repeat(Client client, Client.Attempt request, Reply first) throws InterruptedException {
    Reply again = client.persist(request);
    api.history()
        .observe(
            Promise.NO_SECOND_VERSION,
            again.version() == first.version(),
            "%s got version %d, and then %s".formatted(document, first.version(), again));
  }

  /** Takes note of a new version, and removes the one before it. */
  void note(Client client, Reply reply) throws InterruptedException {
    long before = latest;
    if (!api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), document + ": " + reply)) {
      return;
    }
    api.history()
        .observe(
            Promise.NO_SECOND_VERSION,
            before == 0 || reply.version() == before + 1,
            "version %d of %s followed %d".formatted(reply.version(), document, before));
    latest = reply.version();
    if (before > 0) {
      client.persist(url -> api.removeUnrecorded(url, document, before));
    }
  }

  void examine(Client client, String expected) throws InterruptedException {
    Reply export = client.persist(url -> api.digestOf(url, document, 0));
    api.history()
        .observe(
            Promise.EXACT,
            export.body().path("digest").asText().equals(Digest.of(expected)),
            "the export of %s version %d: %d".formatted(document, latest, export.status()));
  }
}

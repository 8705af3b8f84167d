package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import io.spinecut.checker.model.Text;
import io.spinecut.checker.model.Trap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;

/**
 * One user, who does as the docs say: sends a request again, under the same ID and to any
 * coordinator, until its reply is final.
 */
public final class Client {
  private static final int FURTHEST_SORTED_PAGE = 99_000;
  private static final int LONGEST_COMMIT_DELAY_MILLIS = 600;

  private final Api api;
  private final Random random;

  /** One try at a request. */
  interface Attempt {
    Reply at(String url) throws InterruptedException;
  }

  public Client(Api api, Random random) {
    this.api = api;
    this.random = random;
  }

  String anyUrl() {
    return api.urls().get(random.nextInt(api.urls().size()));
  }

  Reply persist(Attempt attempt) throws InterruptedException {
    while (true) {
      Reply reply = attempt.at(anyUrl());
      if (!reply.undecided()) {
        return reply;
      }
      Thread.sleep(reply.status() == 202 ? 10 : 150);
    }
  }

  /** Stores the document in one request. Empty if it was refused for good. */
  public Optional<Saved> ingest(String document, String key, Recipe recipe)
      throws InterruptedException {
    return ingest(new Api.Upload(document, key, recipe, 0));
  }

  Optional<Saved> ingest(Api.Upload upload) throws InterruptedException {
    byte[] text = new Text(upload.recipe()).source();
    return saved(upload, persist(url -> api.put(url, upload, text, text.length)));
  }

  /**
   * The same under a key that was aborted, which only a request that names a new upload may use.
   */
  Optional<Saved> ingestAnew(Api.Upload upload) throws InterruptedException {
    byte[] text = new Text(upload.recipe()).source();
    Reply begun = persist(url -> begin(url, upload, text));
    return begun.succeeded()
        ? saved(upload, persist(url -> api.put(url, upload, text, text.length, begun)))
        : Optional.empty();
  }

  Optional<Saved> ingestByCommand(Api.Upload upload) throws InterruptedException {
    byte[] text = new Text(upload.recipe()).source();
    return saved(upload, persist(_ -> Commands.ingest(api, upload, text, List.of())));
  }

  /** Stores the document by two commands at once, of which each sends a half. */
  Optional<Saved> ingestInParts(Api.Upload upload) throws InterruptedException {
    byte[] text = new Text(upload.recipe()).source();
    return saved(
        upload,
        persist(_ ->
            sideBySide(
                _ -> Commands.ingest(api, upload, text, List.of("--part", "1/2")),
                _ -> Commands.ingest(api, upload, text, List.of("--part", "2/2")))));
  }

  /** Stores the document in steps, each through any coordinator. */
  public Optional<Saved> upload(String document, Recipe recipe) throws InterruptedException {
    return upload(new Api.Upload(document, newId(), recipe, 0));
  }

  Optional<Saved> upload(Api.Upload upload) throws InterruptedException {
    byte[] text = new Text(upload.recipe()).source();
    return saved(upload, persist(url -> uploadOnce(url, upload, text)));
  }

  /** Saves the whole source and aborts the upload, which must then refuse to commit. */
  void abort(Api.Upload upload, byte[] text) throws InterruptedException {
    Reply begun = begin(anyUrl(), upload, text);
    if (!isOpen(begun)) {
      return;
    }
    String path = path(begun);
    range(anyUrl(), upload, path, text, 0, text.length);
    if (persist(url -> api.upload(url, upload, "DELETE", path, new byte[0])).succeeded()) {
      Reply commit = persist(url -> api.call(url, "POST", "/uploads" + path + "/commit", Map.of()));
      api.history()
          .observe(
              Promise.NO_SECOND_VERSION,
              commit.code().equals("UPLOAD_CLOSED"),
              "the commit of an aborted upload: " + commit);
    }
  }

  /** Sends a slightly different source under a version's key, which must be refused. */
  void overwrite(Saved saved, Shelf shelf) throws InterruptedException {
    // The first release kept no checksum, so a length and a digit are told apart in other ways.
    byte[] text =
        new Text(saved.recipe()).altered(!shelf.isInherited(saved) || random.nextBoolean());
    String path = "/documents/" + saved.document() + "?format=" + saved.recipe().format();
    Reply reply = persist(url -> api.underKey(url, saved.key(), "PUT", path, text));
    boolean removed = reply.code().equals("UPLOAD_CLOSED") && !shelf.versions().contains(saved);
    api.history()
        .observe(
            Promise.ONE_SOURCE,
            reply.code().equals("SOURCE_CHANGED") || removed,
            "other bytes under the key of " + saved + ": " + reply);
  }

  private static String path(Reply status) {
    return "/" + status.body().path("upload").asText();
  }

  private Reply begin(String url, Api.Upload upload, byte[] text) throws InterruptedException {
    String begin =
        "?document="
            + upload.document()
            + "&format="
            + upload.recipe().format()
            + "&size="
            + text.length;
    return api.upload(url, upload, "POST", begin, new byte[0]);
  }

  private Reply uploadOnce(String url, Api.Upload upload, byte[] text) throws InterruptedException {
    Reply reply = begin(url, upload, text);
    String path = path(reply);
    if (isOpen(reply) && reply.body().path("saved").isEmpty() && random.nextBoolean()) {
      reply = uploadInThirds(upload, path, text);
    }
    while (isOpen(reply)) {
      reply = range(url, upload, path, text, firstGap(reply), text.length);
    }
    if (reply.succeeded() && random.nextInt(3) == 0) {
      // To a coordinator this is an earlier try that broke off, and was held up on its way.
      int sent = random.nextInt(text.length);
      api.put(anyUrl(), upload, text, sent, reply);
      Thread.sleep(random.nextInt(LONGEST_COMMIT_DELAY_MILLIS));
    }
    if (!reply.succeeded()) {
      return reply;
    }
    // The first release kept no checksum of a version.
    boolean hasChecksum = reply.body().has("sourceCrc32c") || !reply.body().has("version");
    String commit = path + "/commit" + (hasChecksum ? "?sourceCrc32c=" + checksum(text) : "");
    return api.upload(url, upload, "POST", commit, new byte[0]);
  }

  static long checksum(byte[] source) {
    var checksum = new CRC32C();
    checksum.update(source);
    return checksum.getValue();
  }

  /**
   * The first third, the last and then the middle, or those two at once, each through any
   * coordinator.
   */
  private Reply uploadInThirds(Api.Upload upload, String path, byte[] text)
      throws InterruptedException {
    int lastThird = text.length * 2 / 3;
    Reply reply = range(anyUrl(), upload, path, text, 0, text.length / 3);
    // A very short source doesn't go on far enough past its first third for that to be saved.
    if (isOpen(reply) && firstGap(reply) > 0 && reply.body().path("splittable").asBoolean()) {
      int middle = firstGap(reply);
      reply =
          middle < lastThird && random.nextBoolean()
              ? sideBySide(
                  url -> range(url, upload, path, text, middle, lastThird),
                  url -> range(url, upload, path, text, lastThird, text.length))
              : range(anyUrl(), upload, path, text, lastThird, text.length);
    }
    if (isOpen(reply) && reply.body().path("saved").size() > 1) {
      reply =
          range(
              anyUrl(),
              upload,
              path,
              text,
              firstGap(reply),
              reply.body().at("/saved/1/start").asInt());
    }
    return reply;
  }

  /** Returns the second's reply, once both have ended. */
  Reply sideBySide(Attempt first, Attempt second) throws InterruptedException {
    String url = anyUrl();
    try (ExecutorService beside = Executors.newSingleThreadExecutor()) {
      var _ = beside.submit(() -> first.at(url));
      return second.at(anyUrl());
    }
  }

  private Reply range(String url, Api.Upload upload, String path, byte[] text, int offset, int stop)
      throws InterruptedException {
    String bounds = "?offset=" + offset + (stop < text.length ? "&stop=" + stop : "");
    return api.upload(
        url, upload, "PUT", path + bounds, Arrays.copyOfRange(text, offset, text.length));
  }

  static boolean isOpen(Reply status) {
    return status.succeeded() && status.body().path("state").asText().equals("open");
  }

  static int firstGap(Reply status) {
    return status.body().at("/saved/0/start").asInt() == 0
        ? status.body().at("/saved/0/end").asInt()
        : 0;
  }

  private static Optional<Saved> saved(Api.Upload upload, Reply reply) {
    return reply.status() == 201
        ? Optional.of(Saved.of(upload.document(), upload.key(), upload.recipe(), reply))
        : Optional.empty();
  }

  public Reply query(Ask ask) throws InterruptedException {
    return persist(url -> api.ask(url, ask, true, 3_000));
  }

  /**
   * Sends two queries under one new ID at the same moment, each to any coordinator, and sees the
   * second to its end. The first is left to the caller.
   */
  void race(Ask one, Ask other) throws InterruptedException {
    sideBySide(url -> api.ask(url, one, true, 3_000), url -> api.ask(url, other, true, 3_000));
    query(other);
  }

  void queryByCommand(Ask ask) throws InterruptedException {
    persist(_ -> Commands.query(api, ask));
  }

  /** Reads a table's first page and two others, each through any coordinator. */
  void browse(Saved saved, Shelf shelf) throws InterruptedException {
    var paging = new Api.Paging(saved, newId(), Table.draw(random), random.nextInt(1, 60), false);
    shelf.add(paging);
    int total = persist(url -> api.page(url, paging, 0)).body().at("/answer/total").asInt();
    for (int i = 0; i < 2 && total > 1; i++) {
      int offset = random.nextInt(1, Math.min(total, FURTHEST_SORTED_PAGE));
      persist(url -> api.page(url, paging, offset));
    }
    release(paging);
  }

  void release(Api.Paging paging) throws InterruptedException {
    persist(url -> api.release(url, paging));
  }

  /** Asks twice, under one ID, a query that the data may cause to fail. */
  void stumble(Saved saved) throws InterruptedException {
    int remainder = random.nextInt(Trap.MODULUS);
    for (Trap trap : List.of(new Trap(remainder, false), new Trap(remainder, true))) {
      String id = newId();
      for (int i = 0; i < 2; i++) {
        persist(url -> api.stumble(url, saved, id, trap));
      }
    }
  }

  void export(Saved saved) throws InterruptedException {
    persist(url -> api.export(url, saved));
  }

  /** Exports one version, and asks every kind of question of it. */
  public void examine(Saved saved) throws InterruptedException {
    export(saved);
    for (Question.Kind kind : Question.Kind.values()) {
      query(
          newAsk(
              saved.document(), saved.recipe().json(), new Question(kind, -100), saved.version()));
    }
  }

  /** Sends an administrator's request until its reply is final. */
  public Reply administer(String method, String path, Map<String, String> body)
      throws InterruptedException {
    return persist(url -> api.call(url, method, "/admin" + path, body));
  }

  public void remove(String document) throws InterruptedException {
    persist(url -> api.remove(url, document, 0));
  }

  public void retain(String document, int keep) throws InterruptedException {
    persist(url -> api.retain(url, document, keep));
  }

  public Reply list(String document) throws InterruptedException {
    return persist(url -> api.list(url, document));
  }

  public static Ask newAsk(String document, boolean json, Question question, long version) {
    return new Ask(newId(), document, json, question, version);
  }

  /** A UUID of version 7, which a restored catalog accepts if it was made after the restore. */
  public static String newId() {
    UUID random = UUID.randomUUID();
    long high =
        System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return new UUID(high, random.getLeastSignificantBits()).toString();
  }
}

package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Has writes refused or calls them off, and then stores what it really wants. Each of those writes
 * is sent again later, as if it had been held up, and that must store nothing.
 */
final class Quitters {
  /** A write, and the request that begins its upload. */
  private record Write(String begin, String method, String path, String body) {}

  private final Api api;
  private final Succession target;
  private final String path;
  private final List<Client.Attempt> copies = new ArrayList<>();
  private int step;

  Quitters(Api api, String document) {
    this.api = api;
    this.target = new Succession(api, document);
    this.path = "/documents/" + document;
  }

  String document() {
    return target.document();
  }

  void take(Client client, Random random) throws InterruptedException {
    if (step++ > 0) {
      quit(client, random);
    }
    String wanted = "<r><s" + step + "/></r>";
    String key = Client.newId();
    target.note(
        client, client.persist(url -> api.underKey(url, key, "PUT", path, wanted.getBytes(UTF_8))));
    if (!copies.isEmpty()) {
      for (var copy :
          List.of(
              copies.get(copies.size() - 2),
              copies.getLast(),
              copies.get(random.nextInt(copies.size())))) {
        Reply late = client.persist(copy);
        observe(!late.succeeded(), "a late copy of an ended write: " + late);
      }
    }
    Reply export = client.persist(url -> api.digestOf(url, document(), 0));
    observe(
        export.body().path("digest").asText().equals(Digest.of(wanted + "\n")),
        "after late writes, the export of version %d: %s".formatted(target.latest(), export));
  }

  private void quit(Client client, Random random) throws InterruptedException {
    String named = "?document=" + document();
    // Only the next version has this target.
    String under = "under=/r/s" + step;
    String query = "{\"document\":\"" + document() + "\",\"query\":\"/r\"}";
    List<Write> writes =
        List.of(
            new Write(
                "/uploads/append" + named + "&" + under,
                "POST",
                path + "/append?" + under,
                "<r><late/></r>"),
            new Write("/uploads/append" + named, "POST", path + "/append", "<r><late/></r>"),
            new Write("/uploads" + named, "PUT", path, "<late/>"),
            new Write(path + "/from-query/begin", "POST", path + "/from-query?wait=0", query));
    Write write = writes.get(random.nextInt(writes.size()));
    String key = Client.newId();
    byte[] body = write.body.getBytes(UTF_8);
    boolean derives = write.equals(writes.getLast());
    Reply begun =
        client.persist(
            url -> api.underKey(url, key, "POST", write.begin, derives ? body : new byte[0]));
    if (!api.history()
        .observe(Promise.ONLY_RETRYABLE_ERRORS, begun.succeeded(), write + ": " + begun)) {
      return;
    }
    String upload = begun.body().path("upload").asText();
    Client.Attempt copy = url -> api.underUpload(url, key, upload, write.method, write.path, body);
    Client.Attempt unnamed = url -> api.underKey(url, key, write.method, write.path, body);
    if (write.equals(writes.getFirst())) {
      Reply refusal = client.persist(copy);
      observe(refusal.code().equals("BAD_TARGET"), write + ": " + refusal);
      copies.addAll(List.of(copy, unnamed));
      return;
    }
    if (derives) {
      var _ = copy.at(client.anyUrl());
    }
    Reply abort = client.persist(url -> api.call(url, "DELETE", "/uploads/" + upload, Map.of()));
    if (abort.succeeded()) {
      copies.addAll(List.of(copy, unnamed));
    } else {
      // It has committed, or a late beginning has just resumed it.
      observe(abort.code().equals("UPLOAD_IN_USE"), "aborting " + write + ": " + abort);
      target.note(client, client.persist(copy));
    }
  }

  private void observe(boolean kept, String detail) {
    api.history().observe(Promise.NO_LATE_CHANGE, kept, detail);
  }
}

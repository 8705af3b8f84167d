package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32C;

/**
 * Sends two files under one ID, one after the other. They have one length and one shape, and differ
 * in a letter of every slice. A version must be exactly the file for which it was acknowledged.
 */
public final class Twins {
  private static final String LINE = "<n>" + "a".repeat(1_000) + "</n>\n";
  private static final int LINES = 200;
  private static final int LINES_FOR_A_LETTER = 10;

  private final Api api;
  private final String prefix;
  private final int scale;
  private int rounds;

  public Twins(Api api, String prefix, int scale) {
    this.api = api;
    this.prefix = prefix;
    this.scale = scale;
  }

  public void take(Client client, Random random) throws InterruptedException {
    String document = prefix + "-" + rounds++;
    String key = Client.newId();
    List<byte[]> files = List.of(file(random), file(random));
    String begin =
        "/uploads?format=xml&document=%s&size=%d".formatted(document, files.getFirst().length);
    Reply begun = send(client, key, "POST", begin, new byte[0]);
    String upload = "/uploads/" + begun.body().path("upload").asText();
    send(client, key, "PUT", upload + "?offset=0", files.getFirst());
    if (random.nextBoolean()) {
      String whole = "/documents/" + document + "?format=xml";
      judge(client, document, send(client, key, "PUT", whole, files.getLast()), files.getLast());
    } else {
      send(client, key, "PUT", upload + "?offset=0", files.getLast());
      for (byte[] file : files.reversed()) {
        String commit = upload + "/commit?sourceCrc32c=" + checksum(file);
        if (judge(client, document, send(client, key, "POST", commit, new byte[0]), file)) {
          break;
        }
      }
    }
    client.remove(document);
  }

  private Reply send(Client client, String key, String method, String path, byte[] body)
      throws InterruptedException {
    Reply reply = client.persist(url -> api.underKey(url, key, method, path, body));
    api.history()
        .observe(
            Promise.ONLY_RETRYABLE_ERRORS,
            reply.succeeded() || reply.code().equals("SOURCE_CHANGED"),
            "%s %s, for one of two files: %d %s"
                .formatted(method, path, reply.status(), reply.code()));
    return reply;
  }

  /** Returns whether the reply acknowledged the file. */
  private boolean judge(Client client, String document, Reply reply, byte[] file)
      throws InterruptedException {
    if (reply.succeeded()) {
      Reply export =
          client.persist(
              url -> api.call(url, "GET", "/documents/" + document + "/content", Map.of()));
      api.history()
          .observe(
              Promise.ONE_SOURCE,
              export.body().asText().strip().equals(new String(file, StandardCharsets.UTF_8)),
              "the export of %s, one of two files, gave %d".formatted(document, export.status()));
    }
    return reply.succeeded();
  }

  private byte[] file(Random random) {
    StringBuilder lines = new StringBuilder(LINE.repeat(LINES * scale));
    int stretch = LINES_FOR_A_LETTER * scale;
    for (int first = 0; first < LINES * scale; first += stretch) {
      int line = first + random.nextInt(stretch);
      lines.setCharAt(line * LINE.length() + LINE.length() / 2, 'b');
    }
    return ("<r>" + lines + "</r>").getBytes(StandardCharsets.UTF_8);
  }

  private static long checksum(byte[] file) {
    var checksum = new CRC32C();
    checksum.update(file);
    return checksum.getValue();
  }
}

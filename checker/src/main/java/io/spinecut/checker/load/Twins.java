package io.spinecut.checker.load;

import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Sends two files under one ID, one after the other. They have one length and one shape, and differ
 * in an entity's value or in a letter of every slice. A version must be exactly the file for which
 * it was acknowledged.
 */
public final class Twins {
  private static final String LINE = "<n>&e;" + "a".repeat(1_000) + "</n>\n";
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
    String body = body(random);
    Twin first = new Twin("x", body);
    Twin second = random.nextBoolean() ? new Twin("y", body) : new Twin("x", body(random));
    String begin =
        "/uploads?format=xml&document=%s&size=%d".formatted(document, first.source().length);
    Reply begun = send(client, key, "POST", begin, new byte[0]);
    String upload = "/uploads/" + begun.body().path("upload").asText();
    int way = random.nextInt(3);
    if (way == 0) {
      send(client, key, "PUT", upload + "?offset=0", first.source());
      String whole = "/documents/" + document + "?format=xml";
      judge(client, document, send(client, key, "PUT", whole, second.source()), second);
    } else {
      if (way == 1) {
        send(client, key, "PUT", upload + "?offset=0", first.source());
        send(client, key, "PUT", upload + "?offset=0", second.source());
      } else {
        sendInTurns(client, key, begin, upload, first, second, random);
      }
      String commit = upload + "/commit";
      if (random.nextBoolean()) {
        Reply bare = client.persist(url -> api.underKey(url, key, "POST", commit, new byte[0]));
        api.history()
            .observe(
                Promise.ONE_SOURCE,
                bare.code().equals("CHECKSUM_REQUIRED"),
                "a commit that names no checksum: " + bare);
      }
      for (Twin twin : List.of(second, first)) {
        String named = commit + "?sourceCrc32c=" + Client.checksum(twin.source());
        judge(client, document, send(client, key, "POST", named, new byte[0]), twin);
      }
    }
    client.remove(document);
  }

  /**
   * One client sends the start of its file. Another may do so too, and sends the rest of its own.
   */
  private void sendInTurns(
      Client client,
      String key,
      String begin,
      String upload,
      Twin first,
      Twin second,
      Random random)
      throws InterruptedException {
    byte[] source = second.source();
    send(client, key, "PUT", upload + "?offset=0&stop=" + source.length / 4, first.source());
    Reply status = send(client, key, "POST", begin, new byte[0]);
    if (random.nextBoolean()) {
      status = send(client, key, "PUT", upload + "?offset=0&stop=" + source.length / 2, source);
    }
    while (Client.isOpen(status)) {
      int from = Client.firstGap(status);
      byte[] rest = Arrays.copyOfRange(source, from, source.length);
      status = send(client, key, "PUT", upload + "?offset=" + from, rest);
    }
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

  /** If the reply acknowledges a version, that must be this file. */
  private void judge(Client client, String document, Reply reply, Twin file)
      throws InterruptedException {
    if (reply.succeeded()) {
      Reply export =
          client.persist(
              url -> api.call(url, "GET", "/documents/" + document + "/content", Map.of()));
      api.history()
          .observe(
              Promise.ONE_SOURCE,
              file.export().equals(export.body().asText().strip()),
              "the export of %s, one of two files, gave %d".formatted(document, export.status()));
    }
  }

  private String body(Random random) {
    StringBuilder lines = new StringBuilder(LINE.repeat(LINES * scale));
    int stretch = LINES_FOR_A_LETTER * scale;
    for (int first = 0; first < LINES * scale; first += stretch) {
      int line = first + random.nextInt(stretch);
      lines.setCharAt(line * LINE.length() + LINE.length() / 2, 'b');
    }
    return "<r>" + lines + "</r>";
  }

  private record Twin(String entity, String body) {
    byte[] source() {
      return ("<!DOCTYPE r [<!ENTITY e '" + entity + "'>]>" + body)
          .getBytes(StandardCharsets.UTF_8);
    }

    String export() {
      return body.replace("&e;", entity);
    }
  }
}

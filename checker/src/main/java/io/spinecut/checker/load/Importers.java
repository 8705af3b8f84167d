package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Digest;
import io.spinecut.checker.model.Ledger;
import io.spinecut.checker.model.Text;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores rows from Parquet, CSV and JSON Lines in turn: several files that workers fetch, and then
 * one that is sent. Each version is exported, and downloaded as a sorted table in Parquet.
 */
final class Importers {
  private static final List<String> ENDINGS =
      List.of("parquet", "jsonl", "csv.gz", "jsonl.gz", "csv");
  private static final int[] ROWS = {1, 40, 1_000, 3_000};
  private static final int MOST_FILES = 4;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Api api;
  private final Succession versions;
  private final @Nullable SourceServer server;
  private int turns;

  /** Without a server, it only sends. */
  Importers(Api api, String document, @Nullable SourceServer server) {
    this.api = api;
    this.versions = new Succession(api, document);
    this.server = server;
  }

  String document() {
    return versions.document();
  }

  void take(Client client, Random random) throws InterruptedException {
    int turn = turns++;
    String ending = ENDINGS.get(turn / 2 % ENDINGS.size());
    List<Ledger> parts =
        Stream.generate(() -> Ledger.draw(random, ROWS[random.nextInt(ROWS.length)]))
            .limit(random.nextInt(1, MOST_FILES + 1))
            .toList();
    if (server != null && turn % 2 == 0) {
      store(client, "POST", "/fetch", offer(server, parts, ending));
      server.withdrawAll();
      examine(client, Ledger.join(parts), "fetched " + ending);
    } else {
      store(client, "PUT", "?format=" + ending.replace(".gz", ""), file(parts.getFirst(), ending));
      examine(client, parts.getFirst(), "sent " + ending);
    }
  }

  /** Returns the body of the request. */
  private static byte[] offer(SourceServer server, List<Ledger> parts, String ending) {
    List<String> urls =
        parts.stream()
            .map(it -> server.offer(Client.newId() + "." + ending, file(it, ending)))
            .toList();
    return JSON.valueToTree(Map.of("sources", urls)).toString().getBytes(UTF_8);
  }

  private static byte[] file(Ledger rows, String ending) {
    if (ending.equals("parquet")) {
      return Parquet.write(rows);
    }
    byte[] text = (ending.startsWith("csv") ? rows.csv() : rows.jsonLines()).getBytes(UTF_8);
    return ending.endsWith(".gz") ? Text.gzip(text) : text;
  }

  private void store(Client client, String method, String rest, byte[] body)
      throws InterruptedException {
    String key = Client.newId();
    Client.Attempt request =
        url -> api.underKey(url, key, method, "/documents/" + document() + rest, body);
    Reply reply = client.persist(request);
    versions.repeat(client, request, reply);
    versions.note(client, reply);
  }

  private void examine(Client client, Ledger expected, String origin) throws InterruptedException {
    versions.examine(client, expected.jsonLines());
    String id = Client.newId();
    client.persist(url -> api.askText(url, id, document(), versions.latest(), Ledger.QUERY));
    Reply rows = client.persist(url -> api.allRows(url, id, new RowsFile("parquet")));
    api.history()
        .observe(
            Promise.EXACT,
            rows.body().path("digest").asText().equals(Digest.of(expected.answer())),
            "a table in Parquet, of " + origin + ": " + rows);
    client.persist(url -> api.call(url, "DELETE", "/queries/" + id + "/result", Map.of()));
  }
}

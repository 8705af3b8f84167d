package io.spinecut.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Growth;
import io.spinecut.checker.model.Recipe;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Appends that race on one document, whose older versions are removed meanwhile, and now and then
 * its latest. Each version must be the one before it and one append, also once it is compacted, and
 * to a query that reuses the tasks of one on another version.
 */
public final class Growers {
  private static final int[] NODES = {1, 2, 5, 30, 30, 1_000};
  private static final int FIRST_NODES = 3_000;
  private static final int KEPT_VERSIONS = 3;
  private static final int TURNS_PER_PAUSE = 4;
  private static final Duration PAUSE = Duration.ofMillis(2_500);

  /** Then it is replaced, and grows again. */
  private static final int MOST_CHARACTERS = 1 << 20;

  private record Append(Growth source, String target, boolean atRoot) {
    String query() {
      return "//n[@id = " + target + "]";
    }
  }

  private record Sent(Append append, Reply reply) {}

  private final Api api;
  private final String document;
  private final boolean pauses;
  private final NavigableMap<Long, Growth> versions = new TreeMap<>();
  private long highest;
  private final AtomicInteger turns = new AtomicInteger();

  /** The sizes with which the versions were acknowledged that are not yet seen to be compacted. */
  private final NavigableMap<Long, Long> uncompacted = new TreeMap<>();

  private final AtomicInteger compactions = new AtomicInteger();

  public Growers(Api api, String document, boolean pauses) {
    this.api = api;
    this.pauses = pauses;
    this.document = document;
  }

  String document() {
    return document;
  }

  void take(Client client, Random random) throws InterruptedException {
    if (versions.isEmpty() || latest().text().length() > MOST_CHARACTERS) {
      replace(client, Growth.draw(random, FIRST_NODES));
      return;
    }
    Map<Long, List<Sent>> byVersion =
        race(random).stream()
            .collect(
                Collectors.groupingBy(it -> it.reply.version(), TreeMap::new, Collectors.toList()));
    for (List<Sent> together : byVersion.values()) {
      note(together.getFirst().reply, grown(client, together));
    }
    List<Long> numbers = new ArrayList<>(versions.keySet());
    examine(client, numbers.getLast());
    noteCompactions(client);
    while (numbers.size() > KEPT_VERSIONS) {
      long number = numbers.remove(random.nextBoolean() ? 0 : random.nextInt(numbers.size()));
      remove(client, number);
    }
    examine(client, numbers.get(random.nextInt(numbers.size())));
    if (pauses && turns.incrementAndGet() % TURNS_PER_PAUSE == 0) {
      pause(client, random);
    }
  }

  /**
   * The latest version is compacted once appends pause, and for space too if it is the only one.
   */
  private void pause(Client client, Random random) throws InterruptedException {
    for (boolean alone = random.nextBoolean(); alone && versions.size() > 1; ) {
      remove(client, versions.firstKey());
    }
    for (long end = System.nanoTime() + PAUSE.toNanos(); System.nanoTime() - end < 0; ) {
      examine(client, versions.lastKey());
      Thread.sleep(PAUSE.dividedBy(20));
    }
  }

  /**
   * Another kind of turn, since not every random version gives cause for a compaction. It makes one
   * that must be compacted, and reads it in each turn until that shows in its size.
   */
  void provokeCompaction(Client client, Random random, int scale) throws InterruptedException {
    if (uncompacted.isEmpty()) {
      replaceHalf(client, random, scale);
    } else {
      examine(client, versions.lastKey());
      noteCompactions(client);
    }
  }

  /** A compaction shows in a version's size. That version is then read once more. */
  private void noteCompactions(Client client) throws InterruptedException {
    for (var each : new TreeMap<>(uncompacted).entrySet()) {
      long number = each.getKey();
      Reply now = client.persist(url -> api.call(url, "GET", path("?version=" + number), Map.of()));
      long bytes = now.body().path("storedBytes").asLong(each.getValue());
      if (bytes != each.getValue()) {
        api.history()
            .observe(
                Promise.CONVERSION_ENDS,
                true,
                "%s was compacted from %d bytes to %d, at version %d"
                    .formatted(document, each.getValue(), bytes, number));
        uncompacted.remove(number);
        examine(client, number);
        compactions.incrementAndGet();
      }
    }
  }

  /** Under {@link #provokeCompaction}, it stops rising for good if any one is given up. */
  int compactions() {
    return compactions.get();
  }

  /** Of a client that pauses. */
  int turns() {
    return turns.get();
  }

  /** Stores a first version, of so many nodes. */
  public void plant(Client client, Random random, int nodes) throws InterruptedException {
    replace(client, Growth.draw(random, nodes));
  }

  /** Appends a few nodes to any element, and returns the acknowledgement. */
  public Reply appendAnywhere(Client client, Random random) throws InterruptedException {
    List<String> ids = latest().ids();
    return appendTo(client, random, ids.get(random.nextInt(ids.size())));
  }

  private Reply appendTo(Client client, Random random, String target) throws InterruptedException {
    var append = new Append(Growth.draw(random, 5), target, false);
    String key = Client.newId();
    Reply reply =
        client.persist(url -> api.underKey(url, key, "POST", path(append), bytes(append.source)));
    note(reply, latest().with(append.source, append.target));
    return reply;
  }

  public void removeAllButLatest(Client client) throws InterruptedException {
    while (versions.size() > 1) {
      remove(client, versions.firstKey());
    }
  }

  /** Stores a document, appends within half of its chunks, and keeps only the last version. */
  private void replaceHalf(Client client, Random random, int scale) throws InterruptedException {
    Growth first = Growth.draw(random, FIRST_NODES * 2 / 3 * scale);
    Reply reply = replace(client, first);
    List<String> ids = first.ids();
    int chunks = reply.body().path("chunks").asInt();
    for (int chunk = 0; 2 * chunk < chunks; chunk++) {
      appendTo(client, random, ids.get((int) ((chunk + 0.5) / chunks * ids.size())));
    }
    removeAllButLatest(client);
  }

  private Reply replace(Client client, Growth content) throws InterruptedException {
    String key = Client.newId();
    Reply reply = client.persist(url -> api.underKey(url, key, "PUT", path(""), bytes(content)));
    note(reply, content);
    return reply;
  }

  private void remove(Client client, long number) throws InterruptedException {
    client.persist(url -> api.removeUnrecorded(url, document, number));
    versions.remove(number);
    uncompacted.remove(number);
  }

  /** Once no append is under way. */
  public void examineAll(Client client) throws InterruptedException {
    for (long number : versions.keySet()) {
      examine(client, number);
    }
  }

  /**
   * The latest with the appends of one version. Only those at the root may share one, and only its
   * export tells their order. If no order fits, the examination finds that out.
   */
  private Growth grown(Client client, List<Sent> together) throws InterruptedException {
    List<Growth> orders = inEachOrder(latest(), together);
    if (together.size() == 1 || !together.getFirst().reply.succeeded()) {
      return orders.getFirst();
    }
    long number = together.getFirst().reply.version();
    api.history()
        .observe(
            Promise.NO_SECOND_VERSION,
            together.stream().allMatch(sent -> sent.append.atRoot),
            "%d appends made version %d of %s".formatted(together.size(), number, document));
    Reply export =
        client.persist(url -> api.call(url, "GET", path("/content?version=" + number), Map.of()));
    Growth found = new Growth(export.body().asText().strip());
    return orders.contains(found) ? found : orders.getFirst();
  }

  private static List<Growth> inEachOrder(Growth base, List<Sent> appends) {
    if (appends.isEmpty()) {
      return List.of(base);
    }
    List<Growth> results = new ArrayList<>();
    for (int first = 0; first < appends.size(); first++) {
      List<Sent> rest = new ArrayList<>(appends);
      Append append = rest.remove(first).append;
      results.addAll(inEachOrder(base.with(append.source, append.target), rest));
    }
    return List.copyOf(results);
  }

  private List<Sent> race(Random random) throws InterruptedException {
    List<String> ids = latest().ids();
    List<Callable<Sent>> racers = new ArrayList<>();
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      int place = List.of(0, ids.size() - 1, random.nextInt(ids.size())).get(random.nextInt(3));
      var append =
          new Append(
              Growth.draw(random, NODES[random.nextInt(NODES.length)]), ids.get(place), place == 0);
      Random own = new Random(random.nextLong());
      racers.add(() -> new Sent(append, send(append, own)));
    }
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      return beside.invokeAll(racers).stream().map(Future::resultNow).toList();
    }
  }

  /** By a request, by two at once, or by the command. Then it is sent once more. */
  private Reply send(Append append, Random random) throws InterruptedException {
    Client client = new Client(api, random);
    var upload =
        new Api.Upload(document, Client.newId(), new Recipe(Recipe.Shape.BUSHY, false, 1, 0), 0);
    List<String> options =
        append.atRoot
            ? List.of("--append", "--drop-root-attributes")
            : List.of("--append", "--drop-root-attributes", "--under", append.query());
    Client.Attempt request =
        url -> api.underKey(url, upload.key(), "POST", path(append), bytes(append.source));
    Reply reply =
        client.persist(
            switch (random.nextInt(6)) {
              case 0 -> _ -> Commands.send(api, upload, bytes(append.source), options);
              case 1 -> _ -> client.sideBySide(request, request);
              default -> request;
            });
    Reply again = client.persist(request);
    api.history()
        .observe(
            Promise.NO_SECOND_VERSION,
            again.version() == reply.version(),
            "an append made version %d, and then %d".formatted(reply.version(), again.version()));
    return reply;
  }

  private void note(Reply reply, Growth content) {
    History history = api.history();
    if (history.observe(
        Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), "a growing version: " + reply)) {
      history.observe(
          Promise.NO_SECOND_VERSION,
          highest == 0 || reply.version() == highest + 1,
          "version %d of %s followed %d".formatted(reply.version(), document, highest));
      highest = reply.version();
      uncompacted.put(highest, reply.body().path("storedBytes").asLong());
      versions.put(highest, content);
    }
  }

  private void examine(Client client, long number) throws InterruptedException {
    Growth expected = Objects.requireNonNull(versions.get(number));
    String what = " of %s version %d: ".formatted(document, number);
    Reply export =
        client.persist(url -> api.call(url, "GET", path("/content?version=" + number), Map.of()));
    api.history()
        .observe(
            Promise.APPENDS_ADD_UP,
            export.body().asText().strip().equals(expected.text()),
            "the export" + what + export.status());
    for (Api through : List.of(api, api.reusing())) {
      String id = Client.newId();
      Reply answer =
          client.persist(url -> through.askText(url, id, document, number, Growth.QUERY));
      api.history()
          .observe(
              Promise.APPENDS_ADD_UP,
              answer.answer().equals(expected.answer()),
              "the sum" + what + answer.answer() + answer.code());
    }
    Reply listing = client.persist(url -> api.call(url, "GET", path(""), Map.of()));
    api.history()
        .observe(
            Promise.DURABLE,
            listing.versions().equals(List.copyOf(versions.keySet())),
            document + " lists " + listing.versions() + " for " + versions.keySet());
  }

  private Growth latest() {
    return versions.lastEntry().getValue();
  }

  private String path(Append append) {
    return path(
        "/append?dropRootAttributes=true"
            + (append.atRoot ? "" : "&under=" + URLEncoder.encode(append.query(), UTF_8)));
  }

  private String path(String rest) {
    return "/documents/" + document + rest;
  }

  private static byte[] bytes(Growth source) {
    return source.text().getBytes(UTF_8);
  }
}

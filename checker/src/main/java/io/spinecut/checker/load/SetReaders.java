package io.spinecut.checker.load;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.model.Growth;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

/**
 * Queries on a collection, while one writer appends to its documents, removes their versions, and
 * adds and removes documents. The writer's changes put the collection's states in order, so each
 * answer must be of one of them: none that had ended before it was asked, and never a mix. The same
 * holds for a copy of the collection that is stored as a document.
 */
final class SetReaders {
  private static final int READERS = 2;
  private static final int NODES = 400;
  private static final int KEPT_VERSIONS = 2;
  private static final int MOST_DOCUMENTS = 3;
  private static final int MOST_CHARACTERS = 100_000;
  private static final int MODULUS = 1_000;

  private record Stored(long number, Growth content) {}

  private record Asked(String id, Reply reply) {}

  private final Api api;
  private final String prefix;
  private final String own;
  private final String query;
  private final NavigableMap<String, List<Stored>> documents = new ConcurrentSkipListMap<>();
  private final String copy;
  private volatile boolean hasCopy;
  private int made;

  SetReaders(Api api, String prefix) {
    this.api = api;
    this.prefix = prefix;
    own = prefix + "0";
    copy = "copy-of-" + prefix;
    query =
        "sum(for $a in //n, $b in collection('%1$s*')//n where $a/@id mod %2$d = $b/@id mod %2$d return $b/@id + 1)"
            .formatted(prefix, MODULUS);
  }

  Set<String> documents() {
    Set<String> all = new TreeSet<>(documents.keySet());
    if (hasCopy) {
      all.add(copy);
    }
    return all;
  }

  void take(Client client, Random random) throws InterruptedException {
    if (documents.size() < 2) {
      store(client, prefix + made++, random);
      return;
    }
    List<Map<String, Stored>> states = new ArrayList<>(List.of(latest()));
    List<Future<Asked>> readers = new ArrayList<>();
    Future<Reply> copying;
    try (ExecutorService beside = Executors.newCachedThreadPool()) {
      Client copier = new Client(api, new Random(random.nextLong()));
      copying = beside.submit(() -> storeCopy(copier));
      for (int change = 0; change < READERS; change++) {
        Client reader = new Client(api, new Random(random.nextLong()));
        int delay = random.nextInt(100);
        readers.add(
            beside.submit(() -> {
              Thread.sleep(delay);
              return ask(reader, Client.newId());
            }));
        try {
          change(client, random);
        } catch (InterruptedException e) {
          beside.shutdownNow();
          throw e;
        }
        states.add(latest());
      }
    }
    for (Future<Asked> reader : readers) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Asked first = reader.resultNow();
      check(first.reply, states);
      Reply again = ask(client, first.id).reply;
      api.history()
          .observe(
              Promise.ONCE,
              again.answer().equals(first.reply.answer())
                  && versions(again).equals(versions(first.reply)),
              "a query on a collection gave " + brief(first.reply) + ", and then " + brief(again));
    }
    checkCopy(client, copying.resultNow(), states);
    check(ask(client, Client.newId()).reply, List.of(latest()));
  }

  private Reply storeCopy(Client client) throws InterruptedException {
    String key = Client.newId();
    byte[] body =
        "{\"document\":\"%s\",\"query\":\"collection('%s*')//n/(@id + 1)\"}"
            .formatted(own, prefix)
            .getBytes(StandardCharsets.UTF_8);
    String path = "/documents/" + copy + "/from-query?wait=20000";
    hasCopy = true;
    return client.persist(url -> api.underKey(url, key, "POST", path, body));
  }

  private void checkCopy(Client client, Reply stored, List<Map<String, Stored>> states)
      throws InterruptedException {
    String what = "a copy of a collection: " + stored;
    if (api.history().observe(Promise.ONLY_RETRYABLE_ERRORS, stored.succeeded(), what)) {
      String sum = ask(client, Client.newId(), copy, "sum(/json/_)").reply.answer();
      List<String> sums =
          states.stream()
              .map(state ->
                  state.values().stream()
                      .flatMapToLong(SetReaders::ids)
                      .mapToObj(id -> BigInteger.valueOf(id + 1))
                      .reduce(BigInteger.ZERO, BigInteger::add)
                      .toString())
              .toList();
      api.history()
          .observe(
              Promise.EXACT, sums.contains(sum), what + " sums to " + sum + ", not one of " + sums);
    }
  }

  /** It allows reuse, so an answer that crosses versions shows too. */
  private Asked ask(Client client, String id) throws InterruptedException {
    return ask(client, id, own, query);
  }

  private Asked ask(Client client, String id, String document, String text)
      throws InterruptedException {
    Map<String, String> body = Map.of("document", document, "query", text);
    return new Asked(
        id, client.persist(url -> api.call(url, "PUT", "/queries/" + id + "?wait=3000", body)));
  }

  private void check(Reply reply, List<Map<String, Stored>> states) {
    History history = api.history();
    String what = "a query on a collection gave " + brief(reply);
    if (history.observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), what)) {
      var read = states.stream().filter(it -> numbers(it).equals(versions(reply))).findAny();
      history.observe(
          Promise.FRESH,
          read.isPresent(),
          what + " among " + states.stream().map(SetReaders::numbers).toList());
      read.ifPresent(
          state -> history.observe(Promise.EXACT, reply.answer().equals(answer(state)), what));
    }
  }

  private void change(Client client, Random random) throws InterruptedException {
    String name = List.copyOf(documents.keySet()).get(random.nextInt(documents.size()));
    List<Stored> versions = Objects.requireNonNull(documents.get(name));
    if (versions.size() > KEPT_VERSIONS) {
      long number = versions.remove(random.nextInt(versions.size())).number;
      client.persist(url -> api.removeUnrecorded(url, name, number));
    } else if (random.nextInt(4) > 0) {
      store(client, name, random);
    } else if (documents.size() < MOST_DOCUMENTS) {
      store(client, prefix + made++, random);
    } else if (!name.equals(own)) {
      // No name is used again, so a removal that comes late does no harm.
      client.persist(url -> api.removeUnrecorded(url, name, 0));
      documents.remove(name);
    }
  }

  /** Appends, unless the document is new or has grown large. */
  private void store(Client client, String name, Random random) throws InterruptedException {
    List<Stored> versions = documents.computeIfAbsent(name, _ -> new ArrayList<>());
    Growth source = Growth.draw(random, NODES);
    boolean appends =
        !versions.isEmpty() && versions.getLast().content.text().length() < MOST_CHARACTERS;
    String path = "/documents/" + name + (appends ? "/append?dropRootAttributes=true" : "");
    String key = Client.newId();
    byte[] text = source.text().getBytes(StandardCharsets.UTF_8);
    Reply reply =
        client.persist(url -> api.underKey(url, key, appends ? "POST" : "PUT", path, text));
    api.history()
        .observe(
            Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), "a member of a collection: " + reply);
    Growth before = appends ? versions.getLast().content : source;
    versions.add(
        new Stored(
            reply.version(), appends ? before.with(source, before.ids().getFirst()) : source));
  }

  private Map<String, Stored> latest() {
    Map<String, Stored> state = new TreeMap<>();
    documents.forEach((name, versions) -> state.put(name, versions.getLast()));
    return state;
  }

  private String answer(Map<String, Stored> state) {
    long[] counts = new long[MODULUS];
    ids(Objects.requireNonNull(state.get(own))).forEach(id -> counts[(int) (id % MODULUS)]++);
    return state.values().stream()
        .flatMapToLong(SetReaders::ids)
        .mapToObj(id ->
            BigInteger.valueOf(id + 1).multiply(BigInteger.valueOf(counts[(int) (id % MODULUS)])))
        .reduce(BigInteger.ZERO, BigInteger::add)
        .toString();
  }

  private static LongStream ids(Stored version) {
    return version.content.ids().stream().mapToLong(Long::parseLong);
  }

  private static List<String> numbers(Map<String, Stored> state) {
    return state.entrySet().stream().map(it -> it.getKey() + ":" + it.getValue().number).toList();
  }

  private static List<String> versions(Reply reply) {
    return reply
        .body()
        .path("versions")
        .valueStream()
        .map(it -> it.path("document").asText() + ":" + it.path("version"))
        .toList();
  }

  private static String brief(Reply reply) {
    return reply.answer() + reply.code() + " on " + versions(reply);
  }
}

package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Clients that append to one document at once, and the text that each of its versions must have.
 */
final class Appends {
  static final String DOCUMENT = "grown";

  /** What every query selects here: the root's first child. */
  static final Targets.Element INNER = new Targets.Element(2, 2);

  private static final int[] RECORDS = {0, 1, 1, 20, 20, 1_000};

  final List<Client> clients = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final String first = "<r><s>" + records("s", 700) + "</s>" + records("r", 700) + "</r>";

  /** The version that was the latest when each was committed. */
  private final Map<Long, Long> bases = new HashMap<>();

  private final Set<Long> removed = new HashSet<>();

  Appends(SimulatedCluster cluster) {
    this.cluster = cluster;
    new Client(cluster, Sample.xml(first), DOCUMENT, "first", Optional.empty())
        .start(Duration.ZERO)
        .join();
    SplittableRandom random = cluster.scheduler.random;
    for (int key = 0; key < 5; key++) {
      String longText = random.nextInt(8) == 0 ? "long ".repeat(4_000) : "";
      String content = longText + records("k" + key, RECORDS[random.nextInt(RECORDS.length)]);
      clients.add(
          new Client(
              cluster,
              Sample.xml("<w>" + content + "</w>"),
              DOCUMENT,
              "k" + key,
              Optional.of(random.nextBoolean() ? "" : "/r/s")));
    }
  }

  private static String records(String mark, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> " <a n='%d'><b>%s</b></a> ".formatted(i, mark))
        .collect(Collectors.joining());
  }

  /** Call it at once after each commit. */
  void noteLatest() {
    List<Long> listed = listed();
    if (listed.size() > 1) {
      bases.putIfAbsent(listed.getLast(), listed.get(listed.size() - 2));
    }
  }

  void removeAny() {
    List<Long> listed = listed();
    if (listed.size() > 1) {
      long number = listed.get(cluster.scheduler.random.nextInt(listed.size()));
      removed.add(number);
      cluster.catalog.removeVersion(DOCUMENT, number);
      cluster.count(number == listed.getLast() ? "latest removed" : "base removed");
    }
  }

  /** ONCE and EXACT. */
  void check(Invariants invariants) {
    assertThat(clients)
        .allMatch(
            client -> client.refusal == null || removed.contains(made(client)),
            "ONCE: refused only if its version was removed before it had a reply");
    assertThat(listed())
        .as("ONCE")
        .containsExactlyElementsOf(
            LongStream.rangeClosed(1, clients.stream().map(Appends::made).distinct().count() + 1)
                .boxed()
                .filter(it -> !removed.contains(it))
                .toList());
    for (Version version : cluster.catalog.versions(DOCUMENT)) {
      invariants.exact(version, texts(version.getNumber()).stream().map(Sample::xml).toList());
    }
  }

  private static long made(Client client) {
    return client.refusal != null
        ? Client.removedVersion(client.refusal)
        : Objects.requireNonNull(client.acknowledged).getNumber();
  }

  /** Appends at the root may share a version, in any order. */
  private List<String> texts(long number) {
    if (number == 1) {
      return List.of(first);
    }
    List<Client> makers = clients.stream().filter(it -> made(it) == number).toList();
    assertThat(makers.size() == 1 || makers.stream().allMatch(Appends::isAtRoot))
        .as("ONCE: an append under a query has a version of its own")
        .isTrue();
    assertThat(makers).as("ONCE: the makers of version " + number).isNotEmpty();
    return texts(Objects.requireNonNull(bases.get(number))).stream()
        .flatMap(base -> inEachOrder(base, makers).stream())
        .toList();
  }

  private static List<String> inEachOrder(String base, List<Client> makers) {
    List<String> texts = new ArrayList<>(makers.isEmpty() ? List.of(base) : List.of());
    for (Client maker : makers) {
      String end = isAtRoot(maker) ? "</r>" : "</s>";
      String added = new String(maker.sample.source(), UTF_8).replaceAll("</?w>", "");
      List<Client> rest = makers.stream().filter(it -> !it.equals(maker)).toList();
      texts.addAll(inEachOrder(base.replace(end, added + end), rest));
    }
    return texts;
  }

  private static boolean isAtRoot(Client client) {
    return client.request.under().orElseThrow().isEmpty();
  }

  private List<Long> listed() {
    return cluster.catalog.versions(DOCUMENT).stream().map(Version::getNumber).toList();
  }
}

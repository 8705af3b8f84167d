package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.remote.RemoteSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Workers fetch from a real S3 server. Each result is compared with an ingest of the same local
 * files.
 */
@EnabledIfEnvironmentVariable(named = "SEAWEEDFS", matches = ".+")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ObjectStoreTest {
  private static final String URL = "s3://" + S3Server.BUCKET + "/in/";

  private final Path shared;
  private final S3Server store;

  ObjectStoreTest(@TempDir Path shared) throws IOException, InterruptedException {
    this.shared = shared;
    store = S3Server.start(shared);
  }

  @AfterAll
  void stop() {
    store.close();
  }

  @Test
  void onePlainFileIsSharedAmongWorkers() throws IOException {
    try (var trial = new Trial()) {
      Set<String> ranges = ConcurrentHashMap.newKeySet();
      trial.relay.spoil(head -> {
        head.lines().filter(line -> line.startsWith("Range:")).forEach(ranges::add);
        return FaultyRelay.Fault.NONE;
      });
      String deep = "{\"s\":\"some words\",\"c\":[".repeat(70_000) + "]}".repeat(70_000) + "\n";
      trial.assertSame("one.jsonl", List.of(put("one.jsonl", deep + rows(0, 30_000) + deep)));
      assertThat(ranges).hasSizeGreaterThan(8);
      String misleading =
          "<r>" + ("<a>x</a><!--" + "<b>".repeat(500_000) + "-->").repeat(2) + "</r>";
      trial.assertSame("a b+é%.xml", List.of(put("a b+é%.xml", misleading)));
      trial.assertSame(
          "wide.xml",
          List.of(
              put(
                  "wide.xml",
                  ("<r>" + elements(0, 40_000) + "</r>").getBytes(StandardCharsets.UTF_16))));
      trial.assertSame("one.json.gz", List.of(put("one.json.gz", "7")));
    }
  }

  @Test
  void guessesThatAllFailAreNotMadeAgain() throws IOException {
    try (var trial = new Trial()) {
      var requests = new AtomicInteger();
      trial.relay.spoil(_ -> {
        requests.incrementAndGet();
        return FaultyRelay.Fault.NONE;
      });
      trial.assertSame(
          "text.xml", List.of(put("text.xml", "<r>" + "words ".repeat(1_200_000) + "</r>")));
      // It has 15 ranges. Trying all the rest again after each would take over 100.
      assertThat(requests).hasValueLessThan(55);
    }
  }

  @Test
  void linesThatEndInCommasAreReadAboutTwice() throws IOException {
    try (var trial = new Trial()) {
      var requests = new AtomicInteger();
      trial.relay.spoil(_ -> {
        requests.incrementAndGet();
        return FaultyRelay.Fault.NONE;
      });
      trial.assertSame(
          "commas.jsonl", List.of(put("commas.jsonl", rows(0, 200_000).replace("\n", ",\n"))));
      // It has 15 ranges. Each is read twice, and may leave a gap.
      assertThat(requests).hasValueLessThan(55);
    }
  }

  @Test
  void aListOfSeveralPagesIsReadInTheOrderOfItsKeys() throws IOException {
    try (var trial = new Trial()) {
      List<String> files =
          IntStream.range(1_000, 2_050)
              .parallel()
              .mapToObj(i -> put("many/" + i + ".jsonl", rows(10 * i, 10)))
              .toList();
      var _ = put("many/_SUCCESS", "");
      var _ = put("job/_SUCCESS", "");
      var _ = put("job/.part-0.jsonl.crc", "crc");
      var _ = put("job/_temporary/0/attempt_0/part-0.jsonl", rows(0, 2));
      trial.assertSame("job/", List.of(put("job/part-0.jsonl", rows(0, 2))));
      String below = put("many/z/1.jsonl", rows(0, 1));
      trial.assertSame("many/*.jsonl", files);
      trial.assertSame("odd +/*", List.of(put("odd +/a b+é%41.jsonl", rows(0, 1))));
      trial.assertSame("many/**/?.jsonl", List.of(below));
      var _ = put("lake/t/part-0.jsonl", rows(0, 1));
      String log = put("lake/t/_delta_log/0.jsonl", rows(0, 1));
      assertThat(trial.refusal(URL + "lake/**part*")).contains("lake/t/ is a Delta table");
      var _ = put("lake/t/day=1/part-0.jsonl", rows(0, 1));
      var _ = put("lake/i/data/day=1/part-0.parquet", rows(0, 1));
      var _ = put("lake/i/metadata/v1.metadata.json", "{}");
      assertThat(trial.refusal(URL + "lake/t/part-*")).contains("lake/t/ is a Delta table");
      assertThat(trial.refusal(URL + "lake/t/day=1/")).contains("lake/t/ is a Delta table");
      assertThat(trial.refusal(URL + "lake/i/data/")).contains("lake/i/ is an Iceberg table");
      var _ = put("lake/t/0a/part-0.parquet", "");
      assertThat(trial.refusal(URL + "lake/t/0a/")).contains("lake/t/ is a Delta table");
      trial.assertSame("lake/i/*/*.jsonl", List.of(put("lake/i/export/0.jsonl", rows(0, 1))));
      IntStream.range(0, 1_000).parallel().forEach(i -> put("lake/i/metadata/snap-" + i, ""));
      assertThat(trial.refusal(URL + "lake/i/data/")).contains("lake/i/ is an Iceberg table");
      trial.assertSame("lake/t/_delta_log/", List.of(log));
      assertThat(trial.refusal(URL + "many/*.csv")).contains("nothing matches");
    }
  }

  @Test
  void runsMeetWhateverStandsAtTheirSeams() throws IOException {
    String many = elements(0, 9_000);
    String text = "words ".repeat(30_000);
    String items = rows(0, 6_000).strip().replace('\n', ',');
    String entity = "<!DOCTYPE r [<!ENTITY e '" + "e".repeat(5_000) + "'>]><r>&e;" + many + "</r>";
    try (var trial = new Trial()) {
      trial.assertSame(
          "x/",
          putAll(
              "x/%d.xml",
              "<r k='1'>\n" + many + "a</r><!--end-->",
              "<r>b" + many + "\n</r>",
              "<r/>",
              "<r>" + many + "</r><!--lost-->"));
      trial.assertSame(
          "t/",
          putAll(
              "t/%d.xml",
              "<r>" + many + text + "</r>",
              "<r>" + text + "</r>",
              "<r>b" + many + "</r>",
              "<r>" + many + "</r>",
              "<r>c</r>"));
      trial.assertSame("e/", putAll("e/%d.xml", entity, entity, entity));
      trial.assertSame(
          "j/",
          putAll(
              "j/%d.json",
              "[]", "[" + items + "]", "[ ]", "[" + items + " ]\n", "[" + items + "]", "[]"));
      trial.assertSame(
          "l/",
          putAll(
              "l/%d.jsonl.gz",
              "", rows(0, 30_000).strip(), "\ufeff" + rows(1, 30_000) + "7", rows(2, 9_000), ""));
    }
  }

  @Test
  void tablesAndBadLinesAreConvertedAsLocalOnesAre() throws IOException {
    String table = "n,s\n" + "1,\"two\nlines\"\n".repeat(12_000);
    Path parquet = Path.of("../formats/src/test/resources/parquet/zstd.parquet");
    try (var trial = new Trial()) {
      trial.assertSame(
          "c/", putAll("c/%d.csv", table, table + "3\n", "s;n\nx;2\n"), "--skip-bad-lines");
      // Only the last run shows that n holds strings.
      trial.assertSame("codes/", putAll("codes/%d.csv", table, table, "n,s\nk7,x\n"));
      trial.assertSame(
          "b/",
          putAll(
              "b/%d.jsonl", "{oops\n".repeat(30_000), rows(0, 9_000) + "{", "x\n" + rows(0, 9_000)),
          "--skip-bad-lines");
      trial.assertSame(
          "p/",
          List.of(
              put("p/1.parquet", Files.readAllBytes(parquet)),
              put("p/2.parquet", Files.readAllBytes(parquet))));
    }
  }

  @Test
  void optionsAndStoredTypesReachEveryWorker() throws IOException {
    String table = "Report\n" + "7|1,5|?\n".repeat(20_000) + "end\n";
    List<String> files = putAll("o/%d.csv", table, table, table.replace("?", "true"));
    String options = "--no-header --skip=1 --skip-last=1 --delimiter=| --decimal=, --null=? ";
    String[] first = (options + "--type=column1=string --id=k").split(" ");
    try (var trial = new Trial()) {
      trial.assertSame("o/", files, first);
      assertThat(trial.ingest("d", URL + "o/", first).err())
          .contains("column1=string, column2=number, column3=boolean");
      assertThat(trial.refusal(URL + "o/", (options + "--id=k").split(" ")))
          .contains("other sources or options");
      trial.assertSame("o/", files, (options + "--append").split(" "));
      assertThat(trial.text("d").lines().distinct())
          .containsExactly(
              "{\"column1\":\"7\",\"column2\":1.5,\"column3\":null}",
              "{\"column1\":\"7\",\"column2\":1.5,\"column3\":true}");
      List<String> words = putAll("w/%d.csv", table, table.replace("1,5", "free"));
      assertThat(trial.sameRefusal("w/", words, (options + "--append").split(" ")))
          .contains("w/1.csv", "free");

      String many = elements(0, 9_000) + "</r>";
      List<String> days = putAll("days/%d.xml", "<r day='1'>" + many, "<r day='2'>" + many);
      assertThat(trial.sameRefusal("days/", days)).contains("--drop-root-attributes");
      trial.assertSame("days/", days, "--drop-root-attributes");
      trial.assertSame("days/1.xml", days.subList(1, 2), "--append", "--drop-root-attributes");
      assertThat(trial.refusal(URL + "days/", "--skip=1")).contains("the format is xml");
    }
  }

  @Test
  void theFirstErrorNamesItsFileAndLine() throws IOException {
    String good = "<r>" + elements(0, 9_000) + "</r>";
    String table = "n,s\n" + "1,some words\n".repeat(12_000);
    String bad = "{oops\n".repeat(30_000);
    try (var trial = new Trial()) {
      assertThat(
              trial.sameRefusal(
                  "e1/", putAll("e1/%d.jsonl", rows(0, 9_000), rows(0, 9_000) + "{x}\n", "]")))
          .contains("e1/1.jsonl: Line 9001");
      assertThat(
              trial.sameRefusal(
                  "e2/",
                  putAll("e2/%d.xml", good, "<r><a>" + elements(0, 60_000) + "</b></r>", good)))
          .contains("e2/1.xml: Line 60001");
      assertThat(
              trial.sameRefusal("e3/", putAll("e3/%d.xml", good, good.replace("</r>", ""), good)))
          .contains("e3/1.xml");
      assertThat(trial.sameRefusal("e4/", putAll("e4/%d.xml", good, good, "<s/>")))
          .contains("e4/2.xml: its root");
      assertThat(trial.sameRefusal("e5/", putAll("e5/%d.csv", table, table + "1\n", "n,s\n1\n")))
          .contains("e5/1.csv: Line 12002");
      assertThat(trial.sameRefusal("e6/", putAll("e6/%d.jsonl", bad, bad), "--skip-bad-lines"))
          .contains("no line is well-formed");
      var _ = put("e7.jsonl", rows(0, 50_000) + "x\n" + rows(0, 50_000) + "y\n");
      assertThat(trial.refusal(URL + "e7.jsonl")).contains("e7.jsonl: Line 50001");
    }
  }

  @Test
  void throttlingBrokenReadsAndALostWorkerCostOnlyTime() throws IOException {
    List<String> packed =
        putAll(
            "f/%d.jsonl.gz",
            IntStream.range(0, 10).mapToObj(i -> rows(i, 25_000)).toArray(String[]::new));
    var sources = Map.of("f/", packed, "f.jsonl", List.of(put("f.jsonl", rows(0, 250_000))));
    for (var source : sources.entrySet()) {
      try (var trial = new Trial()) {
        var requests = new AtomicInteger();
        trial.relay.spoil(_ -> {
          int number = requests.incrementAndGet();
          if (number == 20) {
            trial.rig.workers.getFirst().close();
          }
          return FaultyRelay.Fault.values()[number % 3];
        });
        trial.assertSame(source.getKey(), source.getValue());
        assertThat(requests).hasValueGreaterThan(20);
      }
    }
  }

  @Test
  void anObjectThatChangesMidwayStoresNothing() throws IOException {
    var _ = put("moving.jsonl", rows(0, 90_000));
    try (var trial = new Trial()) {
      var requests = new AtomicInteger();
      trial.relay.spoil(_ -> {
        if (requests.incrementAndGet() == 10) {
          var _ = put("moving.jsonl", rows(0, 90_000).replace('n', 'm'));
        }
        return FaultyRelay.Fault.NONE;
      });
      assertThat(trial.refusal(URL + "moving.jsonl", "--id=k"))
          .contains("moving.jsonl changed while it was read");
      assertThat(trial.ingest("d", URL + "moving.jsonl", "--id=k").out())
          .startsWith("d version 1:");
      assertThat(trial.text("d")).isEqualTo(rows(0, 90_000).replace('n', 'm'));
    }
  }

  @Test
  void anIdResumesAndAppendsOnce() throws IOException {
    String[] days = IntStream.range(0, 10).mapToObj(i -> rows(i, 9_000)).toArray(String[]::new);
    var _ = putAll("r/%d.jsonl", days);
    try (var trial = new Trial()) {
      assertThat(trial.ingest("d", URL + "r/0.jsonl").status()).isZero();
      // The file before the last is still being read when that is refused.
      var refused = new CompletableFuture<Boolean>();
      trial.relay.spoil(head -> {
        if (head.contains("r/9.jsonl")) {
          refused.complete(true);
          return FaultyRelay.Fault.DENY;
        }
        if (head.contains("r/8.jsonl")) {
          var _ = refused.thenApplyAsync(it -> it, delayedExecutor(1, SECONDS)).join();
        }
        return FaultyRelay.Fault.NONE;
      });
      assertThat(trial.refusal(URL + "r/", "--append", "--id=k"))
          .contains("r/9.jsonl: the server answered 403");
      Queue<String> reads = new ConcurrentLinkedQueue<>();
      trial.relay.spoil(head -> {
        reads.add(head);
        return FaultyRelay.Fault.NONE;
      });
      for (int i = 0; i < 2; i++) {
        assertThat(trial.ingest("d", URL + "r/", "--append", "--id=k").out())
            .startsWith("d version 2:");
      }
      assertThat(reads)
          .filteredOn(head -> head.contains(".jsonl"))
          .hasSizeBetween(1, 8)
          .allMatch(head -> head.contains("r/9.jsonl"));
      assertThat(trial.text("d")).isEqualTo(days[0] + String.join("", days));
      var _ = put("r/3.jsonl", days[3].replace('n', 'm'));
      assertThat(trial.refusal(URL + "r/", "--append", "--id=k"))
          .contains("made version 2", "its files have changed");
    }
  }

  @Test
  void onlyAllowedPrefixesAreAskedFor() throws IOException {
    try (var trial = new Trial()) {
      var requests = new AtomicInteger();
      trial.relay.spoil(_ -> {
        requests.incrementAndGet();
        return FaultyRelay.Fault.NONE;
      });
      for (String url :
          List.of(
              "s3://dumps/ready",
              "s3://dumps/*",
              "s3://dumps/in*/x",
              URL + "../ready",
              "s3://dumps2/in/x")) {
        assertThat(trial.refusal(url)).contains("under no prefix");
      }
      Files.delete(trial.settings);
      assertThat(trial.refusal(URL + "x")).contains("under no prefix");
      assertThat(requests).hasValue(0);
      trial.configure("wrong-secret");
      assertThat(trial.refusal(URL + "*"))
          .contains("answered 403")
          .doesNotContain("wrong-secret", S3Server.ACCESS_KEY);
    }
  }

  private static String rows(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> "{\"n\":" + i + ",\"s\":\"" + i * 2_654_435_761L + "\"}\n")
        .collect(Collectors.joining());
  }

  private static String elements(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> "<e n='" + i + "'>é</e>\n")
        .collect(Collectors.joining());
  }

  private List<String> putAll(String keys, String... texts) {
    return IntStream.range(0, texts.length)
        .mapToObj(i -> put(keys.replace("%d", "" + i), texts[i]))
        .toList();
  }

  private String put(String key, String text) {
    return put(key, text.getBytes(UTF_8));
  }

  /** Returns a local copy. */
  private String put(String key, byte[] content) {
    Path file = shared.resolve("in").resolve(key.replaceAll("\\P{ASCII}", "_"));
    try {
      Files.createDirectories(file.getParent());
      try (OutputStream plain = Files.newOutputStream(file);
          OutputStream out = key.endsWith(".gz") ? new GZIPOutputStream(plain) : plain) {
        out.write(content);
      }
      store.put("in/" + key, Files.readAllBytes(file));
      return file.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A cluster that reaches the store through a relay. */
  private final class Trial implements AutoCloseable {
    final Path dir = Files.createTempDirectory(shared, "rig");
    final Path settings = dir.resolve("secrets").resolve(RemoteSettings.FILE);
    final StorageRig rig = new StorageRig(dir, 4);
    final FaultyRelay relay = new FaultyRelay(store.port());

    Trial() throws IOException {
      configure(S3Server.SECRET_KEY);
    }

    void configure(String secret) throws IOException {
      Files.write(
          settings,
          List.of(
              "allow = " + URL,
              "s3.endpoint = " + relay.url(),
              "s3.accessKey = " + S3Server.ACCESS_KEY,
              "s3.secretKey = " + secret));
    }

    Shell.Result ingest(String document, String source, String... options) {
      return ingest(document, List.of(source), options);
    }

    Shell.Result ingest(String document, List<String> sources, String... options) {
      return rig.shell()
          .run(
              Stream.of(List.of("ingest", document), sources, List.of(options))
                  .flatMap(List::stream)
                  .toArray(String[]::new));
    }

    void assertSame(String glob, List<String> files, String... options) throws IOException {
      Shell.Result fetched = compare(glob, files, options);
      assertThat(fetched.status()).as(fetched.err()).isZero();
      assertThat(text("d").equals(text("local"))).as("the exports of %s are equal", glob).isTrue();
    }

    String sameRefusal(String glob, List<String> files, String... options) {
      Shell.Result fetched = compare(glob, files, options);
      assertThat(fetched.status()).isNotZero();
      return fetched.err();
    }

    private Shell.Result compare(String glob, List<String> files, String... options) {
      Shell.Result fetched = ingest("d", URL + glob, options);
      Shell.Result local = ingest("local", files, options);
      assertThat(fetched.err()).isEqualTo(local.err().replace(shared + "/in/", URL));
      assertThat(counts(fetched)).as(glob).isEqualTo(counts(local));
      return fetched;
    }

    private static String counts(Shell.Result result) {
      return result.out().replaceAll("^\\w+|\\d+ chunks?", "");
    }

    String refusal(String url, String... options) {
      Shell.Result result = ingest("d", url, options);
      assertThat(result.status()).isNotZero();
      return result.err();
    }

    String text(String document) throws IOException {
      try (InputStream in = rig.client(StorageRig.TOKEN).export(document, null)) {
        return new String(in.readAllBytes(), UTF_8);
      }
    }

    @Override
    public void close() throws IOException {
      relay.close();
      rig.close();
    }
  }
}

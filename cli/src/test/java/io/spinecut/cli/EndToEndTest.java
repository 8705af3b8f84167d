package io.spinecut.cli;

import static io.spinecut.cli.command.Execution.TRY_AGAIN;
import static io.spinecut.cli.command.Execution.USAGE;
import static io.spinecut.cli.command.Execution.WRONG_INPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.launch.ClusterFile;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.NodeGroup;
import io.spinecut.client.JsonObject;
import io.spinecut.cluster.node.Node;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The main job through the command line, on a cluster of real processes. */
@Timeout(600)
class EndToEndTest {
  private static final String QUICK_START = "--jvm-option=-XX:TieredStopAtLevel=1";

  @TempDir static Path folder;

  private static Path dir() {
    return folder.resolve("a cluster");
  }

  private static Shell shell() {
    return new Shell(Map.of("SPINECUT_DIR", dir().toString()), "");
  }

  private static List<Shell> shellOfEachCoordinator() throws IOException {
    var cluster = ClusterFile.read(dir());
    return cluster.urls().stream()
        .map(url -> Map.of("SPINECUT_URL", url.toString(), "SPINECUT_TOKEN", cluster.token()))
        .map(environment -> new Shell(environment, ""))
        .toList();
  }

  private static List<Long> pids() throws IOException {
    return JsonObject.parse(Files.readAllBytes(ClusterFile.in(dir()))).objects("nodes").stream()
        .map(node -> node.number("pid"))
        .toList();
  }

  @BeforeAll
  static void up() {
    shell().output("up", "--workers", "3", "--port", "0", "--no-warmup", QUICK_START);
  }

  @AfterAll
  static void killAll() throws IOException, InterruptedException {
    new NodeGroup(dir()).kill();
  }

  @Test
  void anUpdateSaysWhatItChanges() {
    shell().withInput("<r>a<p by='x'><p by='y'/></p>b<p by='z'/></r>").output("ingest", "upd", "-");
    String change =
        "declare variable $by external;"
            + " delete nodes //p[@by = $by], replace value of node //@by[. = 'z'] with 7";

    assertThat(shell().output("update", "upd", change, "--param", "by=\"x\"", "--dry-run"))
        .isEqualTo("would delete 1 node and replace 1 value in version 1\n");
    assertThat(shell().output("update", "upd", change, "--param", "by=\"x\"", "--if-version", "1"))
        .contains("version 2")
        .endsWith("deleted 1 node and replaced 1 value\n");
    assertThat(shell().output("export", "upd")).isEqualTo("<r>ab<p by=\"7\"/></r>\n");
  }

  @Test
  void documentsAndAnswersSurviveKillingEveryProcess() throws IOException, InterruptedException {
    var deep = new SyntheticDocument(Shape.CATERPILLAR, Notation.XML, 100_000, 0, 7);
    Path file = Files.write(folder.resolve("deep.xml"), deep.toBytes());
    shell().output("ingest", "deep", file.toString());
    Workload workload = Workload.of(deep);
    askOneOfEach(workload, 0);
    shell().withInput("<r><a/></r>").output("ingest", "changing", "-");
    assertThat(shell().output("query", "changing", "count(//a)", "--id", "kept")).isEqualTo("1\n");
    shell().withInput("<r><a/><a/></r>").output("ingest", "changing", "-");

    List<Long> before = pids();
    new NodeGroup(dir()).kill();
    shell().output("up", QUICK_START);

    assertThat(pids()).hasSize(8).doesNotContainAnyElementsOf(before);
    askOneOfEach(workload, 1);
    assertThat(shell().output("query", "changing", "count(//a)", "--id", "kept")).isEqualTo("1\n");
    assertThat(shell().output("query", "changing", "count(//a)")).isEqualTo("2\n");
  }

  @Test
  void aCopyOfTheFolderNeitherStartsBesideTheClusterNorStandsForIt() throws IOException {
    Path copy = folder.resolve("copy");
    for (String part : List.of("config", "secrets", "run", "cluster.json")) {
      try (var files = Files.walk(dir().resolve(part))) {
        for (Path file : files.toList()) {
          Path target = copy.resolve(dir().relativize(file));
          Files.createDirectories(target.resolveSibling(""));
          Files.copy(file, target);
        }
      }
    }
    try {
      assertThat(shell().error(TRY_AGAIN, "ls", "--dir", copy.toString())).contains("is down");
      assertThat(shell().error(WRONG_INPUT, "up", "--dir", copy.toString(), QUICK_START))
          .contains("in use", "copy");
      assertThat(copy.resolve("logs")).isEmptyDirectory();
      assertThat(shell().error(TRY_AGAIN, "ls", "--dir", copy.toString())).contains("is down");
    } finally {
      shell().output("down", "--dir", copy.toString());
    }
  }

  @Test
  void aCopyAndItsOriginalNeverStandForEachOther() throws IOException, InterruptedException {
    var impatient =
        new Shell(Map.of("SPINECUT_DIR", dir().toString(), "SPINECUT_RETRY_SECONDS", "1"), "");
    shell().withInput("<r/>").output("ingest", "precious", "-");
    new NodeGroup(dir()).kill();
    String copy = folder.resolve("a copy that runs").toString();
    assertThat(new ProcessBuilder("cp", "-a", dir().toString(), copy).start().waitFor()).isZero();
    try {
      shell().output("up", "--dir", copy, QUICK_START);
      impatient.error(TRY_AGAIN, "rm", "precious");
      assertThat(shell().output("ls", "--dir", copy)).contains("precious");
    } finally {
      new NodeGroup(Path.of(copy)).kill();
      shell().output("up", QUICK_START);
    }

    impatient.error(TRY_AGAIN, "rm", "precious", "--dir", copy);
    assertThat(shell().output("ls")).contains("precious");
  }

  @Test
  void aDocumentGrowsAtItsRootAndUnderAQuery() {
    shell().withInput("<r><a/></r>").output("ingest", "grown", "-");
    for (int sent = 0; sent < 2; sent++) {
      shell().withInput("<r><b/></r>").output("ingest", "grown", "-", "--append", "--id", "b");
    }
    shell().withInput("<r>x</r>").output("ingest", "grown", "-", "--append", "--under", "/r/*[1]");
    assertThat(shell().error(USAGE, "ingest", "grown", "-", "--under", "/r")).contains("--append");
    assertThat(shell().output("export", "grown")).isEqualTo("<r><a>x</a><b/></r>\n");
  }

  @Test
  void theCookbooksCommandsPrintWhatItSays() throws IOException {
    Path docs = Path.of("../docs");
    String session = Files.readString(docs.resolve("guide/cookbook.md")).split("```console", 2)[1];
    var steps =
        Pattern.compile("\n\\$ spinecut ((?:'[^']*'|[^'\n])+)\n((?s).*?)(?=\n\\$ |\n```|\\z)")
            .matcher(session)
            .results()
            .toList();
    assertThat(steps).hasSameSizeAs(session.lines().filter(line -> line.startsWith("$ ")).toList());
    for (MatchResult step : steps) {
      String[] words =
          Pattern.compile("'([^']*)'|\\S+")
              .matcher(step.group(1))
              .results()
              .map(word -> Objects.requireNonNullElse(word.group(1), word.group()))
              .map(word ->
                  word.matches("[\\w-]+\\.(jsonl|csv|xml)") ? docs + "/examples/" + word : word)
              .toArray(String[]::new);
      assertThat(shell().output(words).strip()).isEqualToNormalizingNewlines(step.group(2));
    }
    assertThat(shell().error(USAGE, "query", "dump", "/*", "--into", "x", "--limit", "1"))
        .contains("--limit");
  }

  @Test
  void manyWorkersAreNotPutInsideTheFolderOfOne() {
    String settings = dir().resolve("config/w1.properties").toString();

    assertThat(shell().error(USAGE, "workers", "--config", settings, "--count", "2"))
        .contains("a single worker");
    assertThat(dir().resolve("data/w1/config")).doesNotExist();
  }

  @Test
  void upIsAllItTakesAfterTwoCatalogFoldersAreLostWhileTheClusterIsDown() throws IOException {
    shell().withInput("<r><a/></r>").output("ingest", "lasting", "-");
    shell().output("down");
    for (String voter : List.of("c4", "c5")) {
      Files.move(dir().resolve("data").resolve(voter), folder.resolve("lost " + voter));
    }

    shell().output("up", QUICK_START);

    assertThat(shell().output("query", "lasting", "count(//a)")).isEqualTo("1\n");
  }

  @Test
  void upAlsoRecoversNodesThatAnInterruptedUpHasStarted() throws IOException, InterruptedException {
    shell().withInput("<r><a/></r>").output("ingest", "interrupted", "-");
    shell().output("down");
    for (String voter : List.of("c1", "c2")) {
      Files.move(dir().resolve("data").resolve(voter), folder.resolve("lost " + voter));
    }
    NodeGroup group = new NodeGroup(dir());
    var sizing = new JvmSizing(2, 8L << 30, 256 << 20, List.of("-XX:TieredStopAtLevel=1"));
    group.start(group.nodes(), sizing, true);
    // Otherwise up would itself restart the two, and so know to look at the voters.
    while (group.nodes().stream().anyMatch(node -> Node.lacksFolder(node.config()))) {
      NodeGroup.requireRunning(group.nodes());
      Thread.sleep(50);
    }

    shell().output("up", QUICK_START);

    assertThat(shell().output("query", "interrupted", "count(//a)")).isEqualTo("1\n");
  }

  private static void askOneOfEach(Workload workload, int variant) {
    for (QueryClass queryClass : workload.classes()) {
      CheckedQuery query = workload.query(queryClass, variant);
      assertThat(shell().output("query", "deep", query.text())).isEqualTo(query.expected() + "\n");
    }
  }

  @Test
  void upRestartsOnlyWhatIsDownAndDownKeepsTheData() throws IOException, InterruptedException {
    shell().withInput("[1, 2]").output("ingest", "list", "-", "--format", "json");
    List<Long> before = pids();
    new NodeGroup(dir()).node("w3").kill();
    assertThat(shell().output("query", "list", "sum(//_)")).isEqualTo("3\n");
    shell().output("up", QUICK_START);
    assertThat(pids()).startsWith(before.subList(0, 7).toArray(Long[]::new)).isNotEqualTo(before);
    assertThat(Files.getPosixFilePermissions(ClusterFile.in(dir())))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    assertThat(shell().run("down").err()).contains("Stopped 8");
    assertThat(shell().error(TRY_AGAIN, "ls")).contains("is down");
    shell().output("up", QUICK_START);
    assertThat(shell().output("export", "list").strip()).isEqualTo("[1,2]");
    String items = "declare variable $n external; //_[. = $n]";
    assertThat(shell().output("export", "list", "--path", items, "--param", "n=2"))
        .isEqualTo("2\n");
    assertThat(shell().output("query", "list", items + "/number()", "--param", "n=[1]"))
        .isEqualTo("1\n");
  }

  @Test
  void statusNamesTheVersionsThatAreOutOfReach() throws IOException, InterruptedException {
    shell().withInput("<r/>").output("ingest", "unreached", "-");
    // Each coordinator learns of a version, and of a death, in its own time.
    List<Shell> coordinators = shellOfEachCoordinator();
    for (Shell each : coordinators) {
      each.output("query", "unreached", "count(/r)", "--no-reuse");
      assertThat(each.output("status")).doesNotContain("unreached");
    }
    try {
      for (String worker : List.of("w1", "w2", "w3")) {
        new NodeGroup(dir()).node(worker).kill();
      }
      for (Shell each : coordinators) {
        while (each.output("status").matches("(?s).*w[123] +worker +up.*")) {
          Thread.sleep(100);
        }
      }
      assertThat(shell().output("status")).contains("out of reach: unreached version 1\n");
    } finally {
      shell().output("up", QUICK_START);
    }
  }

  @Test
  void upNeverStartsANodeBesideOneOfAnotherBuild() throws IOException, InterruptedException {
    var group = new NodeGroup(dir());
    String commandLine = Files.readString(Path.of("/proc/" + group.node("w2").pid() + "/cmdline"));
    group.node("w2").kill();
    Process other =
        new ProcessBuilder(
                commandLine.replace("-Dspinecut.build=", "-Dspinecut.build=x").split("\0"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    Files.writeString(dir().resolve("run/w2.pid"), Long.toString(other.pid()));
    assertThat(shell().run("up", QUICK_START).err()).contains("Started 0 of 8");

    group.node("w3").kill();
    assertThat(shell().run("up", QUICK_START).err()).contains("Started 2 of 8");
    assertThat(pids()).doesNotContain(other.pid());
  }

  @Test
  void upReplacesTheFoldersTokenOnceItIsRevoked() throws IOException {
    String first = ClusterFile.read(dir()).token();
    String id =
        shell()
            .output("token", "ls")
            .lines()
            .filter(row -> row.contains(" admin "))
            .findFirst()
            .orElseThrow()
            .split(" ")[0];
    shell().output("token", "create", "root", "--role", "admin");
    shell().output("token", "revoke", id);
    shell().output("down");
    shell().output("up", QUICK_START);

    assertThat(shell().output("token", "ls")).doesNotContain(id);
    assertThat(ClusterFile.read(dir()).token()).isNotEqualTo(first);
  }

  @Test
  void malformedInputChangesNothing() {
    shell().withInput("<r>1</r>").output("ingest", "sound", "-");
    String early = "<r><a></b>" + "<c/>".repeat(5_000_000) + "</r>";
    assertThat(shell().withInput(early).error(WRONG_INPUT, "ingest", "sound", "-"))
        .contains("MISMATCHED_TAG");
    shell().withInput("<r><a>").error(WRONG_INPUT, "ingest", "sound", "-");
    assertThat(shell().output("query", "sound", "sum(/r)")).isEqualTo("1\n");
    assertThat(shell().error(WRONG_INPUT, "query", "sound", "count(//a[")).contains("^");
  }

  @Test
  void anUploadIdMakesOneVersionAndRemovalEndsIt() throws IOException {
    Shell shell = shell().withInput("<r><post/></r>");
    String first = shell.output("ingest", "once", "-", "--id", "upload-1", "--json");
    String second = shell.output("ingest", "once", "-", "--id", "upload-1", "--json");
    assertThat(JsonObject.parse(second.getBytes(UTF_8)).number("version"))
        .isEqualTo(JsonObject.parse(first.getBytes(UTF_8)).number("version"));
    assertThat(shell.output("describe", "once")).containsPattern("(?s)post.*\noutline.*post");
    assertThat(shell.output("ls")).contains("once");
    shell.output("rm", "once");
    assertThat(shell.error(WRONG_INPUT, "query", "once", "1")).contains("NO_SUCH_DOCUMENT");
  }

  @Test
  void aLongAnswerComesInPages() {
    List<String> numbers = IntStream.range(0, 25_000).mapToObj(Integer::toString).toList();
    Shell shell = shell().withInput("<r><n>" + String.join("</n><n>", numbers) + "</n></r>");
    shell.output("ingest", "rows", "-");
    assertThat(shell.output("query", "rows", "//n/string()").lines().toList()).isEqualTo(numbers);
    assertThat(shell.output("query", "rows", "//n/string()", "--offset", "9999", "--limit", "2"))
        .isEqualTo("9999\n10000\n");
  }

  @Test
  void aReadTokenReadsButCannotWrite() {
    String token = shell().output("token", "create", "ada").strip();
    Shell ada =
        new Shell(Map.of("SPINECUT_DIR", dir().toString(), "SPINECUT_TOKEN", token), "<r/>");
    assertThat(ada.output("status")).contains("w1");
    assertThat(ada.error(WRONG_INPUT, "ingest", "hers", "-")).contains("write");
    assertThat(shell().output("token", "ls")).contains("ada").doesNotContain(token);
  }
}

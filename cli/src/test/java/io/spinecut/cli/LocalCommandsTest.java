package io.spinecut.cli;

import static io.spinecut.cli.command.Execution.TRY_AGAIN;
import static io.spinecut.cli.command.Execution.USAGE;
import static io.spinecut.cli.command.Execution.WRONG_INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that need no cluster, and the exit statuses. */
class LocalCommandsTest {
  @TempDir Path folder;

  private Shell shell() {
    return new Shell(Map.of("SPINECUT_DIR", folder.resolve("cluster").toString()), "");
  }

  @Test
  void everyCommandHasHelpWithAnExample() {
    List<String> commands =
        shell()
            .output("--help")
            .lines()
            .dropWhile(line -> !line.equals("Commands:"))
            .skip(1)
            .takeWhile(line -> !line.isEmpty())
            .filter(line -> !line.startsWith("   "))
            .map(line -> line.strip().split(" ")[0])
            .filter(name -> !name.equals("bench") && !name.equals("check"))
            .toList();
    assertThat(commands).contains("demo", "query", "completion");
    for (String command : commands) {
      assertThat(shell().output(command, "--help")).containsSubsequence("Examples:", command);
    }
    assertThat(shell().output("completion")).contains("--chunk-size", "caterpillar");
  }

  @Test
  void evaluatesAGeneratedDocumentHoweverItIsCut() {
    String chain = shell().output("generate", "--shape", "chain", "--items", "5000");
    for (String size : List.of("100", "1MiB")) {
      assertThat(shell().withInput(chain).output("eval", "-", "count(//*)", "--chunk-size", size))
          .isEqualTo("5000\n");
    }
  }

  @Test
  void takesTheFormatFromTheNameAndTheQueryFromStandardInput() throws IOException {
    Path file = Files.writeString(folder.resolve("a.json"), "{\"é\": [0.1, 0.2]}");
    assertThat(shell().withInput("sum(//é/_)").output("eval", file.toString(), "-"))
        .isEqualTo("0.3\n");
    Shell savedOnWindows = shell().withInput("\uFEFFstring-length('a\r\nb')\r\n");
    assertThat(savedOnWindows.output("eval", file.toString(), "-")).isEqualTo("3\n");
  }

  @Test
  void joinsAFileToOthersThatItNames() throws IOException {
    String posts =
        Files.writeString(folder.resolve("p.xml"), "<r><p by='ann'/><p by='cy'/></r>").toString();
    String users = "--doc=users=" + Files.writeString(folder.resolve("u.csv"), "id,age\ncy,41\n");
    String join = "for $p in //p, $u in doc('users')/json/_ where $u/id = $p/@by return $u/age + 1";
    assertThat(shell().output("eval", posts, "sum(" + join + ")", users)).isEqualTo("42\n");
    assertThat(shell().output("eval", posts, "count(collection('u*'))", users)).isEqualTo("1\n");
  }

  @Test
  void takesParametersFromArgumentsAndFromAFileWithAByteOrderMark() throws IOException {
    Path file = Files.writeString(folder.resolve("p.json"), "\uFEFF{\"ids\": [1, 3]}\r\n");
    String query =
        "declare variable $ids external; declare variable $x external; sum(//_[. = $ids]) + $x";
    Shell shell = shell().withInput("[1, 2, 3]");
    assertThat(
            shell.output(
                "eval",
                "-",
                query,
                "--format=json",
                "--params=" + file,
                "--param=x=0.10000000000000000001"))
        .isEqualTo("4.10000000000000000001\n");
    assertThat(shell.run("eval", "-", query, "--param", "x=ada").err()).contains("'x=\"text\"'");
    assertThat(shell.run("eval", "-", query, "--param", "x=1 2").err()).contains("is not JSON");
    assertThat(shell.run("eval", "-", query, "--param", "x=").err()).contains("is not JSON");
  }

  @Test
  void printsEveryRowOfALongAnswerOrThoseAskedFor() {
    List<String> numbers = IntStream.range(0, 25_000).mapToObj(Integer::toString).toList();
    Shell shell = shell().withInput("<r><n>" + String.join("</n><n>", numbers) + "</n></r>");
    assertThat(shell.output("eval", "-", "//n/string()").lines().toList()).isEqualTo(numbers);
    assertThat(shell.output("eval", "-", "//n/string()", "--offset", "9999", "--limit", "2"))
        .isEqualTo("9999\n10000\n");
  }

  @Test
  void wrongInputIsStatusOne() {
    assertThat(shell().withInput("<a><b></a>").error(WRONG_INPUT, "eval", "-", "count(//a)"))
        .contains("MISMATCHED_TAG");
    assertThat(shell().error(WRONG_INPUT, "explain", "count(//a[")).contains("^");
    assertThat(shell().error(WRONG_INPUT, "eval", folder.resolve("absent").toString(), "1"))
        .contains("no such file");
  }

  @Test
  void refusesInputPastALimitBeforeItAsksTheCluster() throws IOException {
    String file = Files.writeString(folder.resolve("a.xml"), "<a/>").toString();
    Path dtd = folder.resolve("huge.dtd");
    try (var sparse = new RandomAccessFile(dtd.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }
    try (Socket reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String url = "http://127.0.0.1:" + reserved.getLocalPort();
      var shell = new Shell(Map.of("SPINECUT_URL", url, "SPINECUT_TOKEN", "any"), "");
      assertThat(shell.error(WRONG_INPUT, "ingest", "d", file, "--dtd", dtd.toString()))
          .contains("TOO_LONG", "16 MiB");
      assertThat(shell.withInput("€".repeat(2 << 20)).error(WRONG_INPUT, "query", "d", "-"))
          .contains("QUERY_TOO_LONG");
      assertThat(shell.error(WRONG_INPUT, "ingest", "d", file, "--id", "a\nb"))
          .contains("BAD_NAME");
    }
  }

  @Test
  void saysWhatToDoWithAnArchiveOrSwappedArguments() throws IOException {
    String archive = Files.writeString(folder.resolve("a.tar.gz"), "").toString();
    assertThat(shell().error(WRONG_INPUT, "eval", archive, "1")).contains("tar -xOf");
    String file = Files.writeString(folder.resolve("a.xml"), "<a/>").toString();
    assertThat(shell().error(USAGE, "ingest", file, "forum")).contains("ingest forum " + file);
  }

  @Test
  void marksACutTextAndGivesALeafsWhole() {
    String leaf = "x".repeat(300);
    Shell shell = shell().withInput("<r><a>short</a><b>" + leaf + "</b></r>");
    assertThat(shell.run("eval", "-", "//*", "-o", "csv").out())
        .containsOnlyOnce("…")
        .contains("b,," + leaf);
  }

  @Test
  void alignsProseOnTheLeftEvenIfItStartsWithADigit() {
    assertThat(
            shell()
                .withInput("<a>1984 and after</a>")
                .output("eval", "-", "[/a/string(), 1234567]"))
        .startsWith("string  ")
        .contains("    value\n");
  }

  @Test
  void wrongUsageIsStatusTwo() {
    assertThat(shell().error(USAGE)).contains("--help", "ingest");
    assertThat(shell().error(USAGE, "qeury")).contains("query");
    assertThat(shell().error(USAGE, "generate", "--shape", "ring", "--size", "1"))
        .contains("chain");
    assertThat(shell().error(USAGE, "generate", "--schema=wiki", "--size=1", "--format=json"))
        .contains("only as xml");
    assertThat(shell().error(USAGE, "generate", "--shape=random", "--size=1", "--padded"))
        .contains("chain");
    assertThat(shell().error(USAGE, "up", "--workers", "2")).contains("3 workers");
    assertThat(shell().error(USAGE, "ls")).contains("spinecut up");
  }

  @Test
  void aClusterOutOfReachIsStatusSeventyFive() throws IOException {
    try (Socket reserved = new Socket()) {
      reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String url = "http://127.0.0.1:" + reserved.getLocalPort();
      var environment =
          Map.of("SPINECUT_URL", url, "SPINECUT_TOKEN", "any", "SPINECUT_RETRY_SECONDS", "4");
      assertThat(new Shell(environment, "").error(TRY_AGAIN, "query", "d", "1"))
          .contains(url)
          .containsOnlyOnce("still trying");
    }
  }
}

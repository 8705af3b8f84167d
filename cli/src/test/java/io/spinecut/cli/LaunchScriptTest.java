package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs ./spinecut in a tiny checkout, with stand-ins for Maven and Java. */
@Timeout(120)
class LaunchScriptTest {
  private static final String MAVEN =
      """
      echo built >> builds
      if grep -q broken cli/src/main/Code; then echo '[ERROR] it is broken'; exit 1; fi
      sleep 0.5
      mkdir -p bench/target/lib
      touch bench/target/lib/spinecut-cli-1.jar bench/target/spinecut-bench.jar
      """;

  /** Prints its arguments, and then runs until its standard input ends. */
  private static final String JAVA = "printf '%s\\n' \"$@\"; cat > /dev/null";

  @TempDir Path folder;

  private Path checkout() {
    return folder.resolve("a checkout");
  }

  @BeforeEach
  void layOut() throws IOException {
    for (String file : List.of("spinecut", "packaging/jdk.sh", "packaging/build.sh")) {
      write(checkout().resolve(file), Files.readString(Path.of("..", file)));
    }
    write(checkout().resolve("pom.xml"), "");
    write(checkout().resolve("cli/pom.xml"), "");
    edit("one");
    write(folder.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    write(folder.resolve("jdk/bin/javac"), "");
    write(folder.resolve("jdk/bin/java"), "#!/bin/sh\n" + JAVA);
    write(folder.resolve("jdk/bin/mvn"), "#!/bin/sh\n" + MAVEN);
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  private void edit(String text) throws IOException {
    Path code = checkout().resolve("cli/src/main/Code");
    write(code, text);
    Files.setLastModifiedTime(code, FileTime.from(Instant.now().plusSeconds(60)));
  }

  private Process start(String... arguments) throws IOException {
    var builder = new ProcessBuilder("bash", checkout().resolve("spinecut").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().keySet().removeIf(name -> name.startsWith("SPINECUT_"));
    builder.environment().put("JAVA_HOME", folder.resolve("jdk").toString());
    builder.environment().put("XDG_CACHE_HOME", folder.resolve("cache").toString());
    builder.environment().put("PATH", folder.resolve("jdk/bin") + ":" + System.getenv("PATH"));
    return builder.start();
  }

  private static String output(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).isZero();
    return out;
  }

  @Test
  void buildsOnceForConcurrentCommandsAndNotForAMereTouch() throws Exception {
    List<Process> commands = List.of(start("build"), start("build"), start("build"));
    for (Process command : commands) {
      assertThat(Path.of(output(command))).isDirectoryContaining("glob:**/spinecut-cli.jar");
    }
    edit("one");
    assertThat(output(start("eval", "a file", "* | $x"))).endsWith("eval\na file\n* | $x");
    assertThat(checkout().resolve("builds")).hasContent("built");
  }

  @Test
  void keepsAnOldBuildWhileANodeRunsOnIt() throws Exception {
    Path first = Path.of(output(start("build")));
    Process node = start("node");
    assertThat(node.getInputStream().read()).isPositive();
    edit("two");
    assertThat(Path.of(output(start("build")))).isNotEqualTo(first);
    assertThat(first).exists();

    output(node);
    edit("three");
    output(start("build"));
    assertThat(first).doesNotExist();
  }

  @Test
  void anOlderReleaseAtTheSamePathGetsNoJarOfTheNewer() throws Exception {
    Files.delete(checkout().resolve("pom.xml"));
    Files.setLastModifiedTime(folder.resolve("jdk/bin/java"), FileTime.fromMillis(0));
    Path jar = checkout().resolve("lib/spinecut-cli.jar");
    write(jar, "newer");
    Files.setLastModifiedTime(jar, FileTime.fromMillis(2_000_000));
    output(start("ls"));
    try (var files = Files.walk(folder.resolve("cache"))) {
      Path tried = files.filter(file -> file.endsWith("tried")).findAny().orElseThrow();
      write(tried.resolveSibling("lean.aot"), "");
    }
    assertThat(output(start("ls"))).contains("lean.jar");

    write(jar, "older");
    Files.setLastModifiedTime(jar, FileTime.fromMillis(1_000_000));
    assertThat(output(start("ls"))).doesNotContain("lean.jar");
  }

  @Test
  void neverRunsOldCodeAfterAFailedBuild() throws Exception {
    output(start("build"));
    edit("broken");
    Process command = start("ls");
    assertThat(command.waitFor()).isEqualTo(70);
    assertThat(command.getErrorStream()).asString(UTF_8).contains("it is broken");
    assertThat(command.getInputStream()).isEmpty();
  }
}

package io.spinecut.checker.system;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs system commands. No shell reads the words. */
public final class Shell {
  /** Of this build. */
  public static final String CLASS_PATH = System.getProperty("java.class.path");

  /** What Arrow's library needs, on a node and in the checker. */
  public static final List<String> ARROW_FLAGS =
      List.of(
          "--sun-misc-unsafe-memory-access=allow", "--add-opens=java.base/java.nio=ALL-UNNAMED");

  private Shell() {}

  /** Returns the output, and throws if the command fails. */
  public static String run(Object... words) throws IOException, InterruptedException {
    Process process = start(words);
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(Arrays.toString(words) + " failed: " + output);
    }
    return output;
  }

  public static boolean succeeds(Object... words) throws IOException, InterruptedException {
    Process process = start(words);
    process.getInputStream().transferTo(OutputStream.nullOutputStream());
    return process.waitFor() == 0;
  }

  private static Process start(Object... words) throws IOException {
    return new ProcessBuilder(Stream.of(words).map(String::valueOf).toList())
        .redirectErrorStream(true)
        .start();
  }

  /** The words that run Spinecut's command line, to which its arguments can be added. */
  public static List<String> spinecut(List<String> flags) {
    return spinecut(flags, CLASS_PATH);
  }

  /** The same, of any build. */
  public static List<String> spinecut(List<String> flags, String classPath) {
    return java(flags, classPath, "io.spinecut.cli.Main");
  }

  /** The words that run a class of this build in a new JVM. */
  public static List<String> java(List<String> flags, String mainClass) {
    return java(flags, CLASS_PATH, mainClass);
  }

  private static List<String> java(List<String> flags, String classPath, String mainClass) {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "-XX:+UseSerialGC", "-XX:-UsePerfData"));
    words.addAll(flags);
    words.addAll(List.of("-cp", classPath, mainClass));
    return words;
  }
}

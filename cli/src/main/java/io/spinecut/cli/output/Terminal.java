package io.spinecut.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;
import java.util.Optional;

/**
 * What a command sees of the process around it.
 *
 * @param out for results; unlike System.out it reports a full disk or a closed pipe
 * @param err for everything else
 * @param interactive whether a person watches {@code err}, so that progress may be drawn
 */
public record Terminal(
    InputStream in,
    OutputStream out,
    PrintStream err,
    Map<String, String> environment,
    boolean interactive) {

  /** The JVM can't tell whether standard error is a terminal, so the launch script says. */
  public static Terminal system() {
    return new Terminal(
        new FileInputStream(FileDescriptor.in),
        new FileOutputStream(FileDescriptor.out),
        new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8),
        System.getenv(),
        "1".equals(System.getenv("SPINECUT_PROGRESS")));
  }

  /** Prints one line of the result. */
  public void println(String line) throws IOException {
    out.write((line + "\n").getBytes(UTF_8));
  }

  /** Prints a remark beside the result. It may quote a document. */
  public void hint(String text) {
    err.println("hint: " + Printable.of(text));
  }

  /** An environment variable, unless it is unset or blank. */
  public Optional<String> variable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
  }
}

package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.output.Terminal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Map;

/** Runs commands in this JVM, with the given environment and standard input. */
record Shell(Map<String, String> environment, String input) {
  record Result(int status, String out, String err) {}

  Shell withInput(String text) {
    return new Shell(environment, text);
  }

  Result run(String... arguments) {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var in = new ByteArrayInputStream(input.getBytes(UTF_8));
    var terminal = new Terminal(in, out, new PrintStream(err, true, UTF_8), environment, false);
    int status = Main.run(terminal, arguments);
    return new Result(status, out.toString(UTF_8), err.toString(UTF_8));
  }

  /** The standard output of a command that must succeed. */
  String output(String... arguments) {
    Result result = run(arguments);
    assertThat(result.status()).as(String.join(" ", arguments) + ": " + result.err()).isZero();
    return result.out();
  }

  /** The standard error of a command that must end with this status and print no result. */
  String error(int status, String... arguments) {
    Result result = run(arguments);
    assertThat(result.status()).as(String.join(" ", arguments) + ": " + result).isEqualTo(status);
    assertThat(result.out()).isEmpty();
    return result.err();
  }
}

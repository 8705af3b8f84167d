package io.spinecut.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Printable;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Runs a command line, and turns each kind of failure into a message and an exit status. */
public final class Execution {
  public static final int WRONG_INPUT = 1;
  public static final int USAGE = 2;
  public static final int INTERNAL_ERROR = 70;
  public static final int TRY_AGAIN = 75;
  public static final int CLOSED_PIPE = 141;

  public static final int HELP_WIDTH = 100;

  private Execution() {}

  /** Call this after the subcommands have been added. */
  public static int run(CommandLine root, Terminal terminal, String... arguments) {
    PrintStream err = terminal.err();
    return root.setOut(new PrintWriter(new OutputStreamWriter(terminal.out(), UTF_8), true))
        .setErr(new PrintWriter(new OutputStreamWriter(err, UTF_8), true))
        .setExpandAtFiles(false) // A query may begin with @.
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setParameterExceptionHandler((e, _) -> reportUsage(e, err))
        .setExecutionExceptionHandler((e, _, _) -> report(e, err))
        .execute(arguments);
  }

  /** Runs a command whose fields are already set. */
  public static int run(Callable<Integer> command, Terminal terminal) {
    try {
      return command.call();
    } catch (Exception e) {
      return report(e, terminal.err());
    }
  }

  private static int reportUsage(ParameterException e, PrintStream err) {
    err.println("spinecut: " + e.getMessage());
    transposed(e)
        .ifPresentOrElse(
            command -> err.println("Did you mean: " + command + "?"),
            () -> UnmatchedArgumentException.printSuggestions(e, err));
    err.println("See '" + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return USAGE;
  }

  /** Picocli compares pairs of letters, which a swap spoils: it takes "qeury" for "purge". */
  private static Optional<String> transposed(ParameterException e) {
    if (!(e instanceof UnmatchedArgumentException unknown) || unknown.getUnmatched().isEmpty()) {
      return Optional.empty();
    }
    int[] letters = unknown.getUnmatched().getFirst().chars().sorted().toArray();
    return e.getCommandLine().getSubcommands().values().stream()
        .filter(it -> Arrays.equals(it.getCommandName().chars().sorted().toArray(), letters))
        .map(it -> it.getCommandSpec().qualifiedName())
        .findFirst();
  }

  private static int report(Exception failure, PrintStream err) {
    return switch (failure) {
      case UsageException e -> say(err, e.getMessage(), USAGE);
      case ApiException e ->
          say(err, e.code() + ": " + e.getMessage(), status(e.retryable(), e.status() >= 500));
      case SpinecutException e -> {
        boolean internal = e.kind() == SpinecutException.Kind.INTERNAL;
        yield say(err, e.code() + ": " + e.getMessage(), status(e.retryable(), internal));
      }
      case UncheckedIOException e -> report(Objects.requireNonNull(e.getCause()), err);
      case NoSuchFileException e -> say(err, e.getFile() + ": no such file", WRONG_INPUT);
      case InvalidPathException e ->
          say(
              err,
              e.getInput()
                  + ": this path can't be spelled in the locale; set LC_ALL to one that is installed, such as C.UTF-8",
              WRONG_INPUT);
      case AccessDeniedException e -> say(err, e.getFile() + ": permission denied", WRONG_INPUT);
      case IOException e when "Broken pipe".equals(e.getMessage()) -> CLOSED_PIPE;
      case IOException e -> say(err, e.getMessage(), WRONG_INPUT);
      default -> {
        failure.printStackTrace(err);
        yield INTERNAL_ERROR;
      }
    };
  }

  private static int status(boolean retryable, boolean internal) {
    if (retryable) {
      return TRY_AGAIN;
    }
    return internal ? INTERNAL_ERROR : WRONG_INPUT;
  }

  private static int say(PrintStream err, @Nullable String message, int status) {
    ("spinecut: " + message).lines().map(Printable::of).forEach(err::println);
    return status;
  }
}

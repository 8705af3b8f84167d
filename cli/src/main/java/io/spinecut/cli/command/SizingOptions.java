package io.spinecut.cli.command;

import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How much of this host the nodes that a command starts may use. */
public final class SizingOptions {
  private static final long SMALLEST_HEAP_BYTES = 32L << 20;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cores that the workers share. Default: all.")
  int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--worker-heap",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "Each worker's largest heap. Default: 512MiB a thread, or down to 256MiB where memory is short.")
  @Nullable Long workerHeap;

  @Option(
      names = "--jvm-option",
      paramLabel = "FLAG",
      description = "Pass a flag to each node's JVM. Repeatable.")
  List<String> flags = new ArrayList<>();

  public JvmSizing sizing() {
    if (cores < 1 || (workerHeap != null && workerHeap < SMALLEST_HEAP_BYTES)) {
      throw new UsageException("--cores is at least 1, and --worker-heap at least 32MiB");
    }
    return new JvmSizing(
        cores,
        JvmSizing.forThisHost().memoryBytes(),
        Objects.requireNonNullElse(workerHeap, JvmSizing.AUTOMATIC_HEAP),
        flags);
  }
}

package io.spinecut.bench.load;

import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.NodeGroup;
import io.spinecut.cli.launch.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code spinecut} command of another checkout or release, which runs a local cluster's nodes.
 */
record OtherBuild(Path command, Path dir, TestbedOptions options) {
  /** Starts a new cluster, which is destroyed when this process ends, if not before. */
  static OtherBuild start(Path command, TestbedOptions options)
      throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory(Files.createDirectories(options.scratch), "spinecut-");
    OtherBuild build = new OtherBuild(command, dir, options);
    Runtime.getRuntime().addShutdownHook(new Thread(build::destroy, "cluster-cleanup"));
    build.up();
    return build;
  }

  /** Starts the cluster, or those of its nodes that are down, and returns once all are ready. */
  void up() throws IOException, InterruptedException {
    JvmSizing sizing = options.sizing.sizing();
    List<String> arguments =
        new ArrayList<>(List.of("up", "--port=0", "--cores=" + sizing.cores()));
    if (options.dir == null) {
      arguments.add("--workers=" + options.workers);
    }
    if (options.coordinators > 0) {
      arguments.add("--coordinators=" + options.coordinators);
    }
    if (sizing.workerHeapBytes() != JvmSizing.AUTOMATIC_HEAP) {
      arguments.add("--worker-heap=" + sizing.workerHeapBytes());
    }
    sizing.extraFlags().forEach(flag -> arguments.add("--jvm-option=" + flag));
    run(arguments);
  }

  /** Stops the cluster and deletes its folder. */
  synchronized void destroy() {
    try {
      if (Files.exists(dir)) {
        new NodeGroup(dir).kill();
        TemporaryCluster.deleteTree(dir);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(List<String> arguments) throws IOException, InterruptedException {
    List<String> line = new ArrayList<>(List.of(command.toString()));
    line.addAll(arguments);
    line.add("--dir=" + dir);
    Process process =
        new ProcessBuilder(line)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", line) + " failed with status " + process.exitValue());
    }
  }
}

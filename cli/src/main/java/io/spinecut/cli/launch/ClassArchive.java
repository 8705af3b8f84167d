package io.spinecut.cli.launch;

import io.spinecut.cluster.io.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The classes that a node loads, parsed once into a file that all nodes of a host map. They then
 * start on less CPU and share that memory. Nodes run just the same without it.
 */
final class ClassArchive {
  /** The launch script names a folder that belongs to this build and this JDK. */
  private static final String FOLDER_VARIABLE = "SPINECUT_STARTUP_CACHE";

  private static final int MANY_NODES = 16;

  private static final int LONGEST_STEP_SECONDS = 120;

  private ClassArchive() {}

  /** Makes the archive only if this many nodes will repay the time, but uses one that exists. */
  static List<String> flags(int nodes) throws InterruptedException {
    String folder = System.getenv(FOLDER_VARIABLE);
    if (folder == null) {
      return List.of();
    }
    Path archive = Path.of(folder, "node.jsa");
    if (!Files.exists(archive) && nodes >= MANY_NODES) {
      try {
        make(archive);
      } catch (IOException e) {
        return List.of();
      }
    }
    if (!Files.exists(archive)) {
      return List.of();
    }
    // Moving the archive to a random address would give each node a private copy of its pages.
    return List.of(
        "-XX:SharedArchiveFile=" + archive,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0");
  }

  private static void make(Path archive) throws IOException, InterruptedException {
    Path folder = Files.createDirectories(archive.resolveSibling(""));
    Path work = Files.createTempDirectory(folder, "training");
    try {
      Path list = work.resolve("classes");
      Path draft = work.resolve("archive");
      Path log = folder.resolve("node.log");
      java(log, "-XX:DumpLoadedClassList=" + list, NodeTraining.class.getName(), work.toString());
      java(
          log, "-Xshare:dump", "-XX:SharedClassListFile=" + list, "-XX:SharedArchiveFile=" + draft);
      DurableFiles.sync(draft);
      Files.move(draft, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      TemporaryCluster.deleteTree(work);
    }
  }

  private static void java(Path log, String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(NodeProcess.java()));
    command.addAll(NodeFlags.COMMON);
    command.addAll(List.of("-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", NodeProcess.classPath()));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    try {
      if (!process.waitFor(LONGEST_STEP_SECONDS, TimeUnit.SECONDS) || process.exitValue() != 0) {
        throw new IOException("see " + log);
      }
    } finally {
      process.destroyForcibly();
    }
  }
}

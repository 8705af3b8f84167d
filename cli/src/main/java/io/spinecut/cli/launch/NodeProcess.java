package io.spinecut.cli.launch;

import io.spinecut.cluster.node.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node of a {@link NodeGroup}, whether or not it runs, and whoever started it. */
public final class NodeProcess {
  private static final String MAIN_CLASS = "io.spinecut.cli.Main";

  private final NodeConfig config;
  private final Path configFile;
  private final Path pidFile;
  private final Path log;

  NodeProcess(Path configFile, Path pidFile, Path log) {
    this.config = NodeConfig.load(configFile);
    this.configFile = configFile;
    this.pidFile = pidFile;
    this.log = log;
  }

  public NodeConfig config() {
    return config;
  }

  public String id() {
    return config.id();
  }

  public NodeConfig.Role role() {
    return config.role();
  }

  public Path log() {
    return log;
  }

  /** The ID of the process last started, or 0. */
  public long pid() throws IOException {
    try {
      return Long.parseLong(Files.readString(pidFile).strip());
    } catch (NoSuchFileException | NumberFormatException neverStarted) {
      return 0;
    }
  }

  /** Whether it runs or is paused. */
  public boolean isRunning() throws IOException {
    return handle().isPresent();
  }

  /** Whether it was started from another folder of jars than this process. */
  boolean runsAnotherBuild() throws IOException {
    return handle().filter(process -> !hasArgument(process, buildMark())).isPresent();
  }

  /** Process IDs are reused, so the process must also carry this node's mark. */
  private Optional<ProcessHandle> handle() throws IOException {
    return ProcessHandle.of(pid()).filter(this::isMarked);
  }

  private boolean isMarked(ProcessHandle process) {
    return hasArgument(process, mark());
  }

  private static boolean hasArgument(ProcessHandle process, String argument) {
    return process.info().commandLine().orElse("").contains(argument + " ");
  }

  private static String buildMark() {
    String jar = NodeProcess.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    return "-Dspinecut.build=" + Integer.toHexString(new File(jar).getParentFile().hashCode());
  }

  private String mark() {
    return "-Dspinecut.node=" + id() + "-" + Integer.toHexString(configFile.toString().hashCode());
  }

  /** Without a session the node is this process's child. */
  void start(List<String> flags, @Nullable Session session)
      throws IOException, InterruptedException {
    Optional<ProcessHandle> dying = ProcessHandle.of(pid()).filter(NodeProcess::isExiting);
    if (dying.isPresent()) {
      awaitExit(dying.get(), Duration.ofSeconds(5));
    }
    List<String> command = new ArrayList<>();
    command.add(java());
    command.add(mark());
    command.add(buildMark());
    command.addAll(flags);
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS));
    command.addAll(List.of("node", "--config", configFile.toString()));
    long pid = session == null ? startChild(command) : session.start(command, log);
    Files.writeString(pidFile, pid + "\n");
    // The command line reads as empty for a moment while one program replaces another.
    while (ProcessHandle.of(pid).filter(each -> !isZombie(each) && !isJava(each)).isPresent()) {
      Thread.sleep(1);
    }
  }

  private long startChild(List<String> command) throws IOException {
    return forNodes(command)
        .directory(log.resolveSibling("").toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start()
        .pid();
  }

  /** The command, with the environment that a node should have. */
  static ProcessBuilder forNodes(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    builder.environment().remove("SPINECUT_TOKEN");
    return builder;
  }

  private boolean isJava(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java") && isMarked(process);
  }

  static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static String classPath() {
    List<String> entries = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      entries.add(Path.of(entry).toAbsolutePath().toString());
    }
    return String.join(File.pathSeparator, entries);
  }

  /** Ends it as {@code kill -9} does, and returns once it is gone. */
  public void kill() throws IOException, InterruptedException {
    Optional<ProcessHandle> process = handle();
    if (process.isPresent()) {
      process.get().destroyForcibly();
      awaitExit(process.get(), Duration.ofSeconds(30));
    }
  }

  /** Asks it to end, and kills it if it hasn't after the grace period. */
  public void stop(Duration grace) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = handle();
    if (process.isPresent()) {
      process.get().destroy();
      if (!awaitExit(process.get(), grace)) {
        kill();
      }
    }
  }

  /** Freezes it with SIGSTOP. Its sockets stay open. */
  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  private void signal(String name) throws IOException, InterruptedException {
    long pid = handle().orElseThrow(() -> new IOException(id() + " is not running")).pid();
    if (new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid).start().waitFor() != 0) {
      throw new IOException("could not send SIG" + name + " to " + id());
    }
  }

  private static boolean isExiting(ProcessHandle process) {
    return process.info().commandLine().isEmpty();
  }

  private static boolean awaitExit(ProcessHandle process, Duration limit)
      throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (process.isAlive() && !isZombie(process)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  /** In a container nothing may reap an orphan, and Java then counts it as alive for good. */
  private static boolean isZombie(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException goneOrNotLinux) {
      return false;
    }
  }

  /** The last lines of its log, to explain why it ended. */
  String logTail() throws IOException {
    try (var in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(0, Files.size(log) - 1_500));
      return new String(in.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }

  @Override
  public String toString() {
    return id();
  }
}

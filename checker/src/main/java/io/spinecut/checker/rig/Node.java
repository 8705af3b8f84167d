package io.spinecut.checker.rig;

import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One Spinecut process, started as an operator would start it. */
public final class Node {
  private final String id;
  private final Path dir;
  private final Supplier<ProcessBuilder> command;
  private @Nullable Process process;

  Node(String id, Path dir, Supplier<ProcessBuilder> command) {
    this.id = id;
    this.dir = dir;
    this.command = command;
  }

  public Path dir() {
    return dir;
  }

  /** Does nothing if it runs. */
  public synchronized void start() throws IOException {
    if (process == null || !process.isAlive()) {
      process = command.get().start();
    }
  }

  /** Whether it ended without having been killed. */
  public synchronized boolean hasExited() {
    return process != null && !process.isAlive();
  }

  /** Sends SIGKILL and waits for the end. Returns whether that signal is what ended it. */
  public synchronized boolean kill() throws InterruptedException {
    Process killed = process;
    process = null;
    if (killed == null) {
      return false;
    }
    int status = killed.destroyForcibly().waitFor();
    Isolation.forgetClock(killed.pid());
    return status == 128 + 9;
  }

  /** Sends SIGSTOP. Returns whether the system then shows the process as stopped. */
  public boolean pause() throws IOException, InterruptedException {
    signal("STOP");
    for (int tries = 0; tries < 100; tries++) {
      if (Shell.run("ps", "-o", "state=", "-p", pid()).strip().startsWith("T")) {
        return true;
      }
      Thread.sleep(20);
    }
    return false;
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  public void signal(String name) throws IOException, InterruptedException {
    Shell.run("sh", "-c", "kill -s " + name + " " + pid());
  }

  private synchronized long pid() {
    return Objects.requireNonNull(process, id + " is not running").pid();
  }

  @Override
  public String toString() {
    return id;
  }
}

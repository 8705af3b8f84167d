package io.spinecut.checker.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * A voter, which also coordinates, and a worker, sharing a disk and an address.
 *
 * @param clock holds the offset of its wall clock, where {@link Isolation} allows one
 */
public record Machine(int number, String url, Path disk, Path clock, Node voter, Node worker) {
  public List<Node> nodes() {
    return List.of(voter, worker);
  }

  public void start() throws IOException {
    voter.start();
    worker.start();
  }

  /** Returns whether both processes were running. */
  public boolean kill() throws InterruptedException {
    boolean voterRan = voter.kill();
    return worker.kill() && voterRan;
  }

  /** Returns once the file has changed; the processes read it within a second. */
  public void setClock(long offsetSeconds) throws IOException {
    Path next =
        Files.writeString(clock.resolveSibling(this + ".next"), "%+d\n".formatted(offsetSeconds));
    Files.move(next, clock, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public String toString() {
    return "m" + number;
  }
}

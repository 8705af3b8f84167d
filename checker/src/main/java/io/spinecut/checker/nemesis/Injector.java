package io.spinecut.checker.nemesis;

import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Isolation;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Causes faults, and looks for evidence that each took hold. */
final class Injector {
  private static final long[] JUMPS_SECONDS = {-40 * 86_400, -7_200, -90, 90, 7_200, 40 * 86_400};

  /** A fault in force. {@code repair} ends it, with no more help than an operator would give. */
  record Injected(boolean fired, String evidence, Deadline.Work repair) {}

  private final Rig rig;
  private final Operator operator;
  private final Random random;

  Injector(Rig rig, Operator operator, Random random) {
    this.operator = operator;
    this.rig = rig;
    this.random = random;
  }

  /** {@code others} are the machines that a network fault cuts it off from. */
  Injected inject(Fault fault, Machine machine, List<Machine> others)
      throws IOException, InterruptedException {
    return switch (fault) {
      case KILL -> kill(machine.nodes());
      case KILL_VOTER -> kill(List.of(machine.voter()));
      case KILL_WORKER -> kill(List.of(machine.worker()));
      case KILL_ALL -> kill(nodes(rig.machines()));
      case PAUSE, LONG_PAUSE -> pause(machine.nodes());
      case PAUSE_VOTER -> pause(List.of(machine.voter()));
      case PAUSE_WORKER -> pause(List.of(machine.worker()));
      case WIPE -> wipe(machine);
      case ROLL_BACK -> rollBack(machine);
      case FLIP_WORKER_BITS -> flipWorkerBits(machine);
      case FLIP_VOTER_BITS -> flipVoterBits(machine.voter());
      case PARTITION -> cut(machine, others, true, true);
      case DEAF -> cut(machine, others, false, true);
      case MUTE -> cut(machine, others, true, false);
      case POWER_LOSS -> cutPower(List.of(machine));
      case POWER_CUT_ALL -> cutPower(rig.machines());
      case FULL_DISK -> fill(machine);
      case CLOCK_JUMP -> jumpClock(machine);
      case RETIRE_WORKER -> operator.retireWorker(machine);
      case REPLACE_VOTER -> operator.replaceVoter(machine);
      case MOVE_VOTER -> operator.moveVoter(machine);
      case RESTART -> operator.restart(machine);
      case HUNG_DISK -> hangDisk(machine);
      case FAILING_DISK, DEAD_DISK -> failDisk(machine);
      case UNOPENABLE_FILES -> FileFaults.makeUnopenable(machine, new Random(random.nextLong()));
      case WRONG_FILES -> FileFaults.swapChunks(machine);
    };
  }

  private static List<Node> nodes(List<Machine> machines) {
    return machines.stream().flatMap(machine -> machine.nodes().stream()).toList();
  }

  private static Injected kill(List<Node> nodes) throws InterruptedException {
    boolean fired = true;
    for (Node node : nodes) {
      fired &= node.kill();
    }
    return new Injected(
        fired,
        nodes + " ended by SIGKILL",
        () -> {
          for (Node node : nodes) {
            node.start();
          }
        });
  }

  static Injected pause(List<Node> nodes) throws IOException, InterruptedException {
    boolean fired = true;
    for (Node node : nodes) {
      fired &= node.pause();
    }
    return new Injected(
        fired,
        nodes + " in state T",
        () -> {
          for (Node node : nodes) {
            node.resume();
          }
        });
  }

  private static Injected wipe(Machine machine) throws IOException, InterruptedException {
    machine.kill();
    int files = Copies.files(machine.disk()).size();
    Shell.run("rm", "-rf", machine.voter().dir(), machine.worker().dir());
    settle(machine.disk());
    return new Injected(
        files > 0 && Copies.files(machine.disk()).isEmpty(),
        files + " files deleted",
        machine::start);
  }

  /** Syncs the checker's own changes, which a later power loss must not undo in part. */
  static void settle(Path disk) throws IOException, InterruptedException {
    if (Isolation.isActive()) {
      Shell.run("sync", "--file-system", disk);
    }
  }

  /** Copies the machine's folders as a snapshot of its disk would: at one instant. */
  void snapshot(Machine machine) throws IOException, InterruptedException {
    Path snapshot = snapshotOf(machine);
    Shell.run("rm", "-rf", snapshot);
    Files.createDirectory(snapshot);
    Injected paused = pause(machine.nodes());
    // A system call that was under way may still finish, and then the copy is made again.
    while (!Shell.succeeds("cp", "-a", machine.voter().dir(), machine.worker().dir(), snapshot)) {
      Shell.run("find", snapshot, "-mindepth", "1", "-delete");
    }
    paused.repair().run();
  }

  boolean hasSnapshot(Machine machine) {
    return Files.exists(snapshotOf(machine));
  }

  private Path snapshotOf(Machine machine) {
    return rig.dir().resolve(machine + ".snapshot");
  }

  private Injected rollBack(Machine machine) throws IOException, InterruptedException {
    machine.kill();
    List<Path> before = Copies.storedFiles(machine);
    boolean differs = true;
    for (Node node : machine.nodes()) {
      Path old = snapshotOf(machine).resolve(node.dir().getFileName());
      differs &= node != machine.voter() || !Shell.succeeds("diff", "-rq", old, node.dir());
      Shell.run("rm", "-rf", node.dir());
      Shell.run("cp", "-a", old, node.dir());
    }
    settle(machine.disk());
    long lost = before.stream().filter(Files::notExists).count();
    return new Injected(
        differs,
        "the voter's folder went back, and the worker lost " + lost + " files",
        machine::start);
  }

  /** A worker that was away has given up its copies, and gets new ones only by and by. */
  static List<Path> awaitFiles(Machine machine) throws IOException, InterruptedException {
    for (int tries = 0; tries < 60 && Copies.storedFiles(machine).size() < 6; tries++) {
      Thread.sleep(500);
    }
    return Copies.storedFiles(machine);
  }

  private Injected flipWorkerBits(Machine machine) throws IOException, InterruptedException {
    List<Path> files = new ArrayList<>(awaitFiles(machine));
    Collections.shuffle(files, new Random(random.nextLong()));
    int flipped = flip(files.subList(0, Math.ceilDiv(files.size(), 3)), Long.MAX_VALUE);
    int rows = flip(Copies.resultFiles(machine), Long.MAX_VALUE);
    return new Injected(
        flipped > 0,
        "a bit flipped in " + flipped + " files in use, and " + rows + " of results",
        () -> {});
  }

  /** The voter may refuse the folder, or not notice yet. Either way an operator then empties it. */
  private Injected flipVoterBits(Node voter) throws IOException, InterruptedException {
    voter.kill();
    List<Path> files =
        Copies.files(voter.dir().resolve("catalog/raft")).stream()
            .filter(file -> file.getFileName().toString().matches("log_.*|snapshot.*"))
            .toList();
    int flipped = flip(files, 4_096);
    voter.start();
    return new Injected(
        flipped > 0,
        "a bit flipped in " + flipped + " logs and snapshots",
        () -> {
          destroy(voter);
          voter.start();
        });
  }

  /** Kills the node and deletes its folder. Returns whether it was running. */
  static boolean destroy(Node node) throws IOException, InterruptedException {
    boolean ran = node.kill();
    Shell.run("rm", "-rf", node.dir());
    settle(node.dir().resolveSibling(""));
    return ran;
  }

  /** Flips one bit of each file in place, within its first bytes. Returns how many it changed. */
  private int flip(List<Path> files, long within) throws IOException {
    Random bits = new Random(random.nextLong());
    int flipped = 0;
    for (Path path : files) {
      try (var file =
          Files.newByteChannel(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        if (file.size() > 0) {
          long position = bits.nextLong(Math.min(within, file.size()));
          var one = ByteBuffer.allocate(1);
          file.position(position).read(one);
          one.put(0, (byte) (one.get(0) ^ (1 << bits.nextInt(8))));
          flipped += file.position(position).write(one.rewind());
        }
      } catch (NoSuchFileException deleted) {
        // Its version was removed meanwhile.
      }
    }
    return flipped;
  }

  private static Injected cut(Machine machine, List<Machine> others, boolean out, boolean in)
      throws IOException, InterruptedException {
    List<List<Machine>> links = new ArrayList<>();
    for (Machine other : others) {
      if (out) {
        links.add(List.of(machine, other));
      }
      if (in) {
        links.add(List.of(other, machine));
      }
    }
    for (List<Machine> link : links) {
      Isolation.cut(link.getFirst(), link.getLast());
    }
    return new Injected(
        Isolation.isSilent(machine, others.getFirst()),
        "a connection to " + others.getFirst() + " got no response; cut " + links,
        () -> {
          for (List<Machine> link : links) {
            Isolation.mend(link.getFirst(), link.getLast());
          }
        });
  }

  private static Injected cutPower(List<Machine> machines)
      throws IOException, InterruptedException {
    // A dead machine does nothing more, so the processes must not see their disk fail.
    pause(nodes(machines));
    for (Machine machine : machines) {
      Files.write(canary(machine), new byte[8_192]);
      Isolation.cutPower(machine.disk());
    }
    Injected killed = kill(nodes(machines));
    boolean fired = killed.fired();
    for (Machine machine : machines) {
      Isolation.remount(machine.disk());
      fired &= Files.notExists(canary(machine)) || Files.size(canary(machine)) == 0;
      Files.deleteIfExists(canary(machine));
    }
    return new Injected(fired, "an unsynced write was lost on " + machines, killed.repair());
  }

  private static Path canary(Machine machine) {
    return machine.disk().resolve("canary");
  }

  private static Injected hangDisk(Machine machine) throws IOException, InterruptedException {
    Isolation.freeze(machine.disk());
    Process write = new ProcessBuilder("touch", machine.disk().toString()).start();
    return new Injected(
        !write.waitFor(1, TimeUnit.SECONDS),
        "a write waited for a second",
        () -> {
          Isolation.thaw(machine.disk());
          write.waitFor();
        });
  }

  /** A node may exit meanwhile. In the end the machine is rebooted. */
  private static Injected failDisk(Machine machine) throws IOException, InterruptedException {
    Isolation.cutPower(machine.disk());
    return new Injected(
        !Shell.succeeds("touch", canary(machine)),
        "a write failed",
        () -> {
          machine.kill();
          Isolation.remount(machine.disk());
          machine.start();
        });
  }

  private static Injected fill(Machine machine) throws IOException, InterruptedException {
    Path filler = machine.disk().resolve("filler");
    long free = Files.getFileStore(machine.disk()).getUsableSpace();
    Shell.succeeds("fallocate", "--length", Math.max(1, free - (1 << 20)), filler);
    boolean refused =
        !Shell.succeeds(
            "dd", "if=/dev/zero", "of=" + filler, "bs=4096", "oflag=append", "conv=notrunc");
    return new Injected(
        refused,
        "a write failed with "
            + Files.getFileStore(machine.disk()).getUsableSpace()
            + " bytes free",
        () -> {
          Files.delete(filler);
          settle(machine.disk());
          machine.start();
        });
  }

  private Injected jumpClock(Machine machine) throws IOException, InterruptedException {
    long jump = JUMPS_SECONDS[random.nextInt(JUMPS_SECONDS.length)];
    machine.setClock(jump);
    long seen = 0;
    for (int tries = 0; tries < 20 && Math.abs(seen - jump) > 30; tries++) {
      Thread.sleep(300);
      seen =
          rig.api()
              .clock(machine.url())
              .map(time -> Duration.between(Instant.now(), time).toSeconds())
              .orElse(0L);
    }
    return new Injected(
        Math.abs(seen - jump) <= 30,
        "its Date header is off by " + seen + " s",
        () -> machine.setClock(0));
  }
}

package io.spinecut.checker.rig;

import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives each machine a network namespace, an ext4 file system in a file, and a clock of its own. It
 * needs root on Linux, and works inside the checker's own namespaces, so the host's network and
 * mounts never change and everything goes when the checker ends.
 */
public final class Isolation {
  private static final String INSIDE = "spinecut.checker.isolated";
  private static final String NOBODY = "02:00:00:00:00:ff";
  private static final String PREFIX = "192.168.213.";
  private static final long EXT4_SHUTDOWN = 0x8004587DL;
  private static final int WITHOUT_FLUSHING = 2;

  private Isolation() {}

  public static boolean isActive() {
    return Boolean.getBoolean(INSIDE);
  }

  /** Runs the checker again in new namespaces, and returns its exit status. */
  public static int enter(String mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of("unshare", "--mount", "--net"));
    List<String> flags = new ArrayList<>(Shell.ARROW_FLAGS);
    flags.addAll(List.of("-D" + INSIDE + "=true", "-Xmx768m", "-XX:ActiveProcessorCount=2"));
    words.addAll(Shell.java(flags, mainClass));
    words.addAll(arguments);
    Process inner = new ProcessBuilder(words).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(inner::destroy, "stop-checker"));
    return inner.waitFor();
  }

  static String address(int machine) {
    return PREFIX + machine;
  }

  static void buildNetwork(int machines) throws IOException, InterruptedException {
    Files.createDirectories(Path.of("/run/netns"));
    Shell.run("mount", "-t", "tmpfs", "none", "/run/netns");
    ip("link set lo up");
    ip("link add name hub type bridge");
    ip("address add " + PREFIX + "254/24 dev hub");
    ip("link set hub up");
    for (int i = 1; i <= machines; i++) {
      ip("netns add m" + i);
      ip("link add name port" + i + " type veth peer name eth0 netns m" + i);
      ip("link set port" + i + " master hub up");
      ip("-n m" + i + " address add " + address(i) + "/24 dev eth0");
      ip("-n m" + i + " link set eth0 up");
      ip("-n m" + i + " link set lo up");
    }
  }

  static List<String> inside(int machine) {
    return List.of("nsenter", "--net=/run/netns/m" + machine);
  }

  /** Silently drops what one machine sends to another, by addressing it to nobody. */
  public static void cut(Machine from, Machine to) throws IOException, InterruptedException {
    ip(
        "-n "
            + from
            + " neighbour replace "
            + address(to.number())
            + " lladdr "
            + NOBODY
            + " nud permanent dev eth0");
  }

  public static void mend(Machine from, Machine to) throws IOException, InterruptedException {
    ip("-n " + from + " neighbour delete " + address(to.number()) + " dev eth0");
  }

  /** Whether a connection gets no response at all, where even a closed port would refuse it. */
  public static boolean isSilent(Machine from, Machine to)
      throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(inside(from.number()));
    words.addAll(
        List.of("timeout", "1", "bash", "-c", ": </dev/tcp/" + address(to.number()) + "/7400"));
    return new ProcessBuilder(words).start().waitFor() == 124;
  }

  private static void ip(String words) throws IOException, InterruptedException {
    Shell.run((Object[]) ("ip " + words).split(" "));
  }

  static void makeDisk(Path disk) throws IOException, InterruptedException {
    Shell.run("truncate", "--size=512M", image(disk));
    Shell.run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image(disk));
    mount(disk);
  }

  private static Path image(Path disk) {
    return disk.resolveSibling(disk.getFileName() + ".img");
  }

  /** The options keep ext4 from saving, unasked, what nobody has synced. */
  private static void mount(Path disk) throws IOException, InterruptedException {
    Shell.run("mount", "-o", "loop,noauto_da_alloc,commit=120", image(disk), disk);
  }

  public static void remount(Path disk) throws IOException, InterruptedException {
    Shell.run("umount", disk);
    mount(disk);
  }

  /** Makes every write wait. A process that waits can't even be killed. */
  public static void freeze(Path disk) throws IOException, InterruptedException {
    Shell.run("fsfreeze", "--freeze", disk);
  }

  /** Does nothing to a disk that isn't frozen. */
  public static void thaw(Path disk) throws IOException, InterruptedException {
    Shell.succeeds("fsfreeze", "--unfreeze", disk);
  }

  /** From now on nothing reaches the disk: neither cached data nor the journal. */
  public static void cutPower(Path disk) throws IOException {
    Linker linker = Linker.nativeLinker();
    var integer = ValueLayout.JAVA_INT;
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle open =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("open"),
              FunctionDescriptor.of(integer, ValueLayout.ADDRESS, integer));
      MethodHandle ioctl =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(integer, integer, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS),
              Linker.Option.firstVariadicArg(2));
      MethodHandle close =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.of(integer, integer));
      int file = (int) open.invoke(arena.allocateFrom(disk.toString()), 0);
      int result =
          (int) ioctl.invoke(file, EXT4_SHUTDOWN, arena.allocateFrom(integer, WITHOUT_FLUSHING));
      close.invoke(file);
      if (result != 0) {
        throw new IOException("the kernel refused");
      }
    } catch (Throwable e) {
      throw new IOException("cannot shut down the file system at " + disk, e);
    }
  }

  /** The environment under which libfaketime shifts a process's wall clock, and no other clock. */
  static Map<String, String> shiftedClock(Path offset) throws IOException {
    return Map.of(
        "LD_PRELOAD", libfaketime().toString(),
        "FAKETIME_TIMESTAMP_FILE", offset.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }

  /** Deletes the shared memory that libfaketime leaves behind when a process is killed. */
  static void forgetClock(long pid) {
    if (isActive()) {
      for (String name : List.of("faketime_shm_", "sem.faketime_sem_")) {
        var _ = Path.of("/dev/shm", name + pid).toFile().delete();
      }
    }
  }

  private static Path libfaketime() throws IOException {
    String given = System.getenv("LIBFAKETIME");
    if (given != null) {
      return Path.of(given);
    }
    try (Stream<Path> found =
        Files.find(Path.of("/usr/lib"), 3, (path, _) -> path.endsWith("libfaketimeMT.so.1"))) {
      return found
          .findFirst()
          .orElseThrow(() -> new IOException("install libfaketime, or name it in LIBFAKETIME"));
    }
  }
}

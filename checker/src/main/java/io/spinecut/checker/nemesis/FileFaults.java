package io.spinecut.checker.nemesis;

import io.spinecut.checker.nemesis.Injector.Injected;
import io.spinecut.checker.rig.ChunkBytes;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Damage to a worker's files that leaves their names, and shows in no checksum inside them. */
final class FileFaults {
  private FileFaults() {}

  /** A link to itself stands for a damaged inode. Unlike a mode, it stops root too. */
  static Injected makeUnopenable(Machine machine, Random random)
      throws IOException, InterruptedException {
    List<Path> files = new ArrayList<>(Injector.awaitFiles(machine));
    Collections.shuffle(files, random);
    int broken = 0;
    for (Path file : files.subList(0, Math.ceilDiv(files.size(), 3))) {
      Path loop = machine.worker().dir().resolve("loop");
      Files.createSymbolicLink(loop, file.getFileName());
      try {
        Files.move(loop, file, StandardCopyOption.ATOMIC_MOVE);
        broken += Files.isReadable(file) ? 0 : 1;
      } catch (NoSuchFileException removedMeanwhile) {
        Files.delete(loop);
      }
    }
    return new Injected(broken > 0, broken + " files can't be opened", () -> {});
  }

  /** Whole chunks are exchanged across a restart, so that the worker has mapped none of them. */
  static Injected swapChunks(Machine machine) throws IOException, InterruptedException {
    awaitTwins(machine);
    // A scrub soon finds such values, so they keep coming while the worker serves queries.
    int planted = 0;
    for (int round = 0; round < 40; round++) {
      planted += plantValues(machine);
      Thread.sleep(250);
    }
    awaitTwins(machine);
    machine.worker().kill();
    int swapped = 0;
    for (List<Path> twins : twins(machine)) {
      byte[] first = Files.readAllBytes(twins.getFirst());
      for (int at = 0; at < twins.size(); at++) {
        boolean last = at == twins.size() - 1;
        Files.write(twins.get(at), last ? first : Files.readAllBytes(twins.get(at + 1)));
        swapped++;
      }
    }
    Injector.settle(machine.disk());
    machine.worker().start();
    return new Injected(
        swapped > 0 && planted > 0,
        swapped + " chunks have another's bytes, and " + planted + " a twin's values",
        () -> {});
  }

  private static void awaitTwins(Machine machine) throws IOException, InterruptedException {
    for (int tries = 0; tries < 120 && twins(machine).isEmpty(); tries++) {
      Thread.sleep(500);
    }
  }

  private static int plantValues(Machine machine) throws IOException {
    int planted = 0;
    for (Path file : Copies.storedFiles(machine)) {
      try {
        if (Copies.isGood(file)) {
          byte[] chunk = Files.readAllBytes(file);
          if (new ChunkBytes(chunk).plantForeignValues()) {
            Files.write(file, chunk, StandardOpenOption.WRITE);
            planted++;
          }
        }
      } catch (NoSuchFileException removedMeanwhile) {
        // Its version is gone, or it has been set aside.
      }
    }
    return planted;
  }

  /** The sets of chunks that have one length and different checksums. */
  private static Collection<List<Path>> twins(Machine machine) throws IOException {
    Map<String, Map<String, Path>> byLength = new TreeMap<>();
    for (Path file : Copies.storedFiles(machine)) {
      String[] name = file.getFileName().toString().split("-", -1);
      if (name[0].equals("chunk")) {
        byLength.computeIfAbsent(name[2], _ -> new TreeMap<>()).put(name[3], file);
      }
    }
    return byLength.values().stream()
        .filter(byChecksum -> byChecksum.size() > 1)
        .map(byChecksum -> List.copyOf(byChecksum.values()))
        .toList();
  }
}

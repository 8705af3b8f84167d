package io.spinecut.checker.rig;

import io.spinecut.checker.load.Saved;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Counts good copies by reading the workers' folders, whatever the cluster says of itself. A stored
 * file's name gives its length and CRC-32C, and its folder's name starts with its upload's ID.
 */
public final class Copies {
  private static final Pattern STORED =
      Pattern.compile("(chunk|manifest)-(\\d+)-(\\d+)-([0-9a-f]{8})");

  /** For each upload and file name, the machines with a good copy. */
  private final Map<String, Map<String, Set<Integer>>> holders = new HashMap<>();

  public Copies(List<Machine> machines) throws IOException {
    for (Machine machine : machines) {
      for (Path file : storedFiles(machine)) {
        if (isGood(file)) {
          String upload = file.resolveSibling("").getFileName().toString().split("-")[0];
          holders
              .computeIfAbsent(upload, _ -> new HashMap<>())
              .computeIfAbsent(file.getFileName().toString(), _ -> new HashSet<>())
              .add(machine.number());
        }
      }
    }
  }

  /** A worker's chunks and manifests, but for those that can't be opened. */
  public static List<Path> storedFiles(Machine machine) throws IOException {
    return files(machine.worker().dir()).stream()
        .filter(file -> STORED.matcher(file.getFileName().toString()).matches())
        .filter(Files::isRegularFile)
        .toList();
  }

  /** A worker's parts of stored results. */
  public static List<Path> resultFiles(Machine machine) throws IOException {
    return files(machine.worker().dir()).stream()
        .filter(file -> file.getFileName().toString().startsWith("rows-"))
        .toList();
  }

  /** How many bytes of results are intact on three machines. */
  public static long safeResultBytes(List<Machine> machines) throws IOException {
    Map<Path, Integer> copies = new HashMap<>();
    long bytes = 0;
    for (Machine machine : machines) {
      for (Path file : resultFiles(machine)) {
        if (isGood(file) && copies.merge(file.getFileName(), 1, Integer::sum) == 3) {
          bytes += file.toFile().length();
        }
      }
    }
    return bytes;
  }

  /** Any file that a worker still holds, drafts and corrupt copies included. */
  public static Optional<String> leftover(List<Machine> machines) throws IOException {
    List<Path> left = new ArrayList<>();
    for (Machine machine : machines) {
      left.addAll(files(machine.worker().dir().resolve("data/holdings")));
    }
    return left.stream().findFirst().map(file -> left.size() + " files remain, such as " + file);
  }

  /** The files under a folder that a running process may be changing, in order. */
  public static List<Path> files(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            files.add(file);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException gone) {
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException gone) {
            return FileVisitResult.CONTINUE;
          }
        });
    Collections.sort(files);
    return files;
  }

  public static boolean isGood(Path file) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      CRC32C checksum = new CRC32C();
      checksum.update(content);
      return file.toString().endsWith("-%d-%08x".formatted(content.length, checksum.getValue()))
          && !new ChunkBytes(content).hasForeignValues();
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  /** The first of the versions that has a file on fewer than three machines. */
  public Optional<String> shortage(List<Saved> versions) {
    return versions.stream()
        .filter(saved -> holders.values().stream().noneMatch(files -> isWhole(files, saved)))
        .findFirst()
        .map(saved -> saved + " has a file with fewer than three good copies");
  }

  /** What one copy takes of each chunk that is on at least so many machines. */
  public long chunkBytes(int leastMachines) {
    return holders.values().stream()
        .flatMap(files -> files.entrySet().stream())
        .filter(file -> file.getValue().size() >= leastMachines)
        .map(file -> file.getKey().split("-", -1))
        .filter(name -> name[0].equals("chunk"))
        .mapToLong(name -> Long.parseLong(name[2]))
        .sum();
  }

  /** The API names no folders, so a version is known by the number and the size of its chunks. */
  private static boolean isWhole(Map<String, Set<Integer>> files, Saved saved) {
    List<String[]> safe =
        files.entrySet().stream()
            .filter(file -> file.getValue().size() >= 3)
            .map(file -> file.getKey().split("-"))
            .toList();
    List<String[]> chunks = safe.stream().filter(name -> name[0].equals("chunk")).toList();
    return safe.size() > chunks.size()
        && chunks.size() == saved.chunks()
        && chunks.stream().mapToLong(name -> Long.parseLong(name[2])).sum() == saved.storedBytes();
  }
}

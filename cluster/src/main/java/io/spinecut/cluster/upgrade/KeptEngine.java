package io.spinecut.cluster.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.io.DurableFiles;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spinecut's jars as a worker once ran them. It keeps them in its folder, so that the release that
 * replaces it can run their engine, even in a container that has lost the old image.
 *
 * <p>Each engine has a folder named by its version. Its index has a line for each entry of the
 * class path: a checksum, a space and a path. Neighbouring releases read each other's.
 */
public record KeptEngine(int version, List<Path> classPath) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptEngine.class);
  private static final String INDEX = "class-path";
  private static final String PACKAGE = "io/spinecut";

  /** The engine that last ran here before {@code own}, unless its files are lost or damaged. */
  public static Optional<KeptEngine> before(int own, Path engines) {
    try {
      Optional<Path> last = lastOther(own, engines);
      return last.isEmpty() ? Optional.empty() : Optional.of(read(last.get()));
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot use the previous release's engine: {}", e.toString());
      return Optional.empty();
    }
  }

  private static Optional<Path> lastOther(int own, Path engines) throws IOException {
    Optional<Path> last = Optional.empty();
    FileTime lastRun = FileTime.fromMillis(Long.MIN_VALUE);
    for (Path folder : others(own, engines)) {
      if (Files.exists(folder.resolve(INDEX))) {
        FileTime run = Files.getLastModifiedTime(folder.resolve(INDEX));
        if (run.compareTo(lastRun) > 0) {
          last = Optional.of(folder);
          lastRun = run;
        }
      }
    }
    return last;
  }

  private static List<Path> others(int own, Path engines) throws IOException {
    return list(engines).stream()
        .filter(it -> it.getFileName().toString().matches("[0-9]{1,9}"))
        .filter(it -> !it.endsWith(Integer.toString(own)))
        .toList();
  }

  private static KeptEngine read(Path folder) throws IOException {
    List<Path> classPath = new ArrayList<>();
    for (String line : Files.readAllLines(folder.resolve(INDEX))) {
      String name = line.substring(line.indexOf(' ') + 1);
      Path entry = folder.resolve(name);
      if (!line.equals(checksum(entry) + " " + name)) {
        throw new IOException(entry + " is damaged");
      }
      classPath.add(entry);
    }
    if (classPath.isEmpty()) {
      throw new IOException(folder + " lists no jars");
    }
    return new KeptEngine(Integer.parseInt(folder.getFileName().toString()), classPath);
  }

  /** The running build. */
  public static KeptEngine running(int version) throws IOException {
    List<Path> classPath = new ArrayList<>();
    for (URL url : Collections.list(KeptEngine.class.getClassLoader().getResources(PACKAGE))) {
      try {
        classPath.add(
            url.openConnection() instanceof JarURLConnection jar
                ? Path.of(jar.getJarFileURL().toURI())
                : Path.of(url.toURI().resolve(url.getPath().endsWith("/") ? "../.." : "..")));
      } catch (URISyntaxException e) {
        throw new IOException(e);
      }
    }
    return new KeptEngine(version, classPath.stream().distinct().toList());
  }

  /**
   * Copies its jars, and deletes all engines but this and the one before. A folder of classes, as a
   * build that isn't packaged has, is only named.
   */
  public void keepIn(Path engines) throws IOException {
    Path folder = Files.createDirectories(engines.resolve(Integer.toString(version)));
    StringBuilder index = new StringBuilder();
    List<Path> unused = new ArrayList<>(list(folder));
    unused.remove(folder.resolve(INDEX));
    for (int place = 0; place < classPath.size(); place++) {
      Path entry = classPath.get(place);
      String name = Files.isDirectory(entry) ? entry.toAbsolutePath().toString() : place + ".jar";
      Path kept = folder.resolve(name);
      if (!Files.isDirectory(entry) && (!Files.exists(kept) || Files.mismatch(entry, kept) >= 0)) {
        Files.copy(entry, kept, StandardCopyOption.REPLACE_EXISTING);
      }
      unused.remove(kept);
      index.append(checksum(entry)).append(' ').append(name).append('\n');
    }
    DurableFiles.replace(folder.resolve(INDEX), out -> out.write(index.toString().getBytes(UTF_8)));
    List<Path> outdated = new ArrayList<>(others(version, engines));
    lastOther(version, engines).ifPresent(outdated::remove);
    for (Path other : outdated) {
      unused.addAll(list(other));
      unused.add(other);
    }
    for (Path file : unused) {
      Files.delete(file);
    }
  }

  private static long checksum(Path entry) throws IOException {
    CRC32C sum = new CRC32C();
    if (!Files.isDirectory(entry)) {
      sum.update(Files.readAllBytes(entry));
    }
    return sum.getValue();
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }
}

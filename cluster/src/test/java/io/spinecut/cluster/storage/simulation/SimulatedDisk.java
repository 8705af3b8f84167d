package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.storage.Disk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that keeps, through a power loss, only what {@link Disk} promises. */
public final class SimulatedDisk implements Disk {
  private sealed interface Entry {}

  private static final class File implements Entry {
    byte[] bytes = {};
    byte[] synced = {};
  }

  private static final class Folder implements Entry {
    final TreeMap<String, Entry> entries = new TreeMap<>();
    final TreeMap<String, Entry> synced = new TreeMap<>();
  }

  /** The durable content of a disk at some moment. */
  public record Snapshot(Map<String, byte[]> files) {}

  private Folder root = new Folder();

  /** Runs before each step that takes time: a simulation's chance to switch threads. */
  Runnable beforeStep = () -> {};

  Runnable afterDelete = () -> {};
  public long freeBytes = 1L << 40;
  public boolean full;
  public boolean failing;

  /** The files that can be listed, but not opened, renamed, replaced or deleted. */
  Predicate<String> broken = _ -> false;

  /** What its files may take in all, or 0 for {@link #freeBytes} however many there are. */
  long capacity;

  /** If set, a power loss cuts or zero-fills what wasn't synced, and runs this for each file. */
  @Nullable Runnable afterTear;

  @Override
  public List<String> list(String folder) {
    return find(folder) instanceof Folder found ? List.copyOf(found.entries.keySet()) : List.of();
  }

  @Override
  public long length(String file) {
    if (find(file) instanceof Folder) {
      return 0;
    }
    return find(file) instanceof File found ? found.bytes.length : -1;
  }

  @Override
  public void createFolder(String folder) throws IOException {
    parent(folder).entries.putIfAbsent(name(folder), new Folder());
  }

  @Override
  public void syncFolder(String folder) throws IOException {
    step();
    Folder found = folder(folder);
    found.synced.clear();
    found.synced.putAll(found.entries);
  }

  @Override
  public Output create(String path) throws IOException {
    File file = new File();
    parent(path).entries.put(name(path), file);
    return new Output() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (full) {
          throw new IOException("No space left on device");
        }
        file.bytes = Arrays.copyOf(file.bytes, file.bytes.length + length);
        System.arraycopy(bytes, offset, file.bytes, file.bytes.length - length, length);
      }

      @Override
      public void sync() throws IOException {
        step();
        file.synced = file.bytes;
      }
    };
  }

  @Override
  public void move(String from, String to) throws IOException {
    step();
    File file = file(from);
    requireSound(to);
    parent(to).entries.put(name(to), file);
    parent(from).entries.remove(name(from));
  }

  /** A deletion may be durable at once, which is the worse case for whoever needed the file. */
  @Override
  public void delete(String path) throws IOException {
    if (find(path) == null) {
      return;
    }
    step();
    requireSound(path);
    if (!list(path).isEmpty()) {
      throw new DirectoryNotEmptyException(path);
    }
    parent(path).entries.remove(name(path));
    parent(path).synced.remove(name(path));
    afterDelete.run();
  }

  @Override
  public InputStream read(String path, long offset) throws IOException {
    byte[] bytes = file(path).bytes;
    int start = (int) Math.min(offset, bytes.length);
    return new ByteArrayInputStream(bytes, start, bytes.length - start);
  }

  @Override
  public Mapping map(String path) throws IOException {
    return new Mapping(MemorySegment.ofArray(file(path).bytes), () -> {});
  }

  @Override
  public long freeBytes() {
    if (capacity > 0) {
      return capacity - paths().stream().mapToLong(this::length).sum();
    }
    return full ? 0 : freeBytes;
  }

  /** Each change that was not synced survives or is lost, at random. */
  public void losePower(RandomGenerator random) {
    losePower(root, random);
  }

  private void losePower(Folder folder, RandomGenerator random) {
    if (afterTear != null ? random.nextInt(4) > 0 : random.nextInt(4) == 0) {
      folder.synced.putAll(folder.entries);
    }
    folder.entries.clear();
    folder.entries.putAll(folder.synced);
    for (Entry entry : folder.entries.values()) {
      switch (entry) {
        case Folder inner -> losePower(inner, random);
        case File file -> {
          if (afterTear != null && file.bytes.length > file.synced.length) {
            file.synced = torn(file, random);
            afterTear.run();
          }
          file.bytes = file.synced;
        }
      }
    }
  }

  private static byte[] torn(File file, RandomGenerator random) {
    int whole = file.bytes.length;
    int length = random.nextBoolean() ? whole : random.nextInt(file.synced.length, whole + 1);
    byte[] left = Arrays.copyOf(file.bytes, length);
    int hole = random.nextInt(file.synced.length, length + 1);
    Arrays.fill(
        left, hole, random.nextBoolean() ? length : random.nextInt(hole, length + 1), (byte) 0);
    return left;
  }

  /** What is sure to survive a power loss, by path. */
  public Snapshot durable() {
    Map<String, byte[]> files = new TreeMap<>();
    walk(root, "", true, (path, file) -> files.put(path, file.synced));
    return new Snapshot(files);
  }

  /** The path of every file. */
  public List<String> paths() {
    Map<String, File> files = new TreeMap<>();
    walk(root, "", false, files::put);
    return List.copyOf(files.keySet());
  }

  /** Every path of the file that has this one. */
  List<String> names(String path) {
    return paths().stream().filter(other -> find(other) == find(path)).toList();
  }

  private static void walk(
      Folder folder, String prefix, boolean synced, BiConsumer<String, File> visitor) {
    (synced ? folder.synced : folder.entries)
        .forEach((name, entry) -> {
          switch (entry) {
            case Folder inner -> walk(inner, prefix + name + "/", synced, visitor);
            case File file -> visitor.accept(prefix + name, file);
          }
        });
  }

  /** Puts the disk back as it was. An empty snapshot wipes it. */
  public void restore(Snapshot snapshot) {
    root = new Folder();
    snapshot.files.forEach((path, bytes) -> {
      Folder folder = root;
      for (String name : List.of(path.split("/")).reversed().stream().skip(1).toList().reversed()) {
        Folder inner = (Folder) folder.entries.computeIfAbsent(name, _ -> new Folder());
        folder.synced.put(name, inner);
        folder = inner;
      }
      File file = new File();
      file.bytes = bytes;
      file.synced = bytes;
      folder.entries.put(name(path), file);
      folder.synced.put(name(path), file);
    });
  }

  public void flipBit(String path, RandomGenerator random) {
    if (find(path) instanceof File file && file.bytes.length > 0) {
      boolean synced = file.synced == file.bytes;
      file.bytes = file.bytes.clone();
      file.bytes[random.nextInt(file.bytes.length)] ^= (byte) (1 << random.nextInt(8));
      file.synced = synced ? file.bytes : file.synced;
    }
  }

  /** Gives a file other bytes, durably. */
  void overwrite(String path, byte[] bytes) {
    if (find(path) instanceof File file) {
      file.bytes = bytes;
      file.synced = bytes;
    }
  }

  private void step() throws IOException {
    beforeStep.run();
    if (failing) {
      throw new IOException("Input/output error");
    }
  }

  private @Nullable Entry find(String path) {
    Entry entry = root;
    for (String name : path.isEmpty() ? new String[0] : path.split("/")) {
      entry = entry instanceof Folder folder ? folder.entries.get(name) : null;
    }
    return entry;
  }

  private void requireSound(String path) throws IOException {
    if (broken.test(path)) {
      throw new IOException("Bad message");
    }
  }

  private File file(String path) throws IOException {
    requireSound(path);
    if (find(path) instanceof File file) {
      return file;
    }
    throw new NoSuchFileException(path);
  }

  private Folder folder(String path) throws IOException {
    if (find(path) instanceof Folder folder) {
      return folder;
    }
    throw new NoSuchFileException(path);
  }

  private Folder parent(String path) throws IOException {
    return folder(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  private static String name(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}

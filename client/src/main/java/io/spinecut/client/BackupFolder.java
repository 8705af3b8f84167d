package io.spinecut.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Takes the steps that a coordinator asks for in a folder of backups, and none outside it. */
record BackupFolder(Path root) {
  private static final Pattern NAME = Pattern.compile("[0-9A-Za-z][0-9A-Za-z.-]*");
  private static final Pattern PATH = Pattern.compile("(backups|pending|files)/(" + NAME + ")?");
  private static final byte[] DONE = {};

  /** The step's answer, which is empty if its file is missing. */
  Optional<byte[]> take(JsonObject step) throws IOException {
    String path = step.text("path");
    Path file = resolve(path);
    try {
      return Optional.of(
          switch (step.text("action")) {
            case "list" -> list(path, step);
            case "read" ->
                read(file, step.number("offset"), Math.toIntExact(step.number("length")));
            case "write" -> write(file, step);
            case "delete" -> delete(file);
            default -> throw new IOException("the cluster asks for a step that this client lacks");
          });
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    }
  }

  private Path resolve(String path) throws IOException {
    if (!PATH.matcher(path).matches()) {
      throw new IOException("the cluster asks for a file that is no part of a backup");
    }
    return root.resolve(path);
  }

  /** A file that can't be examined is an error, since a shorter list would pass for the truth. */
  private byte[] list(String path, JsonObject step) throws IOException {
    int slash = path.indexOf('/');
    String after = step.has("after") ? step.text("after") : "";
    long limit = step.has("limit") ? step.number("limit") : Long.MAX_VALUE;
    var first = new TreeMap<String, Long>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            root.resolve(path.substring(0, slash)), path.substring(slash + 1) + "*")) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        boolean fits = first.size() < limit || name.compareTo(first.lastKey()) < 0;
        if (fits && name.compareTo(after) > 0 && NAME.matcher(name).matches()) {
          length(file).ifPresent(length -> first.put(name, length));
        }
        if (first.size() > limit) {
          first.pollLastEntry();
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getCause());
    }
    var lines = new StringBuilder();
    first.forEach((name, length) -> lines.append(name).append(' ').append(length).append('\n'));
    return lines.toString().getBytes(US_ASCII);
  }

  private static Optional<Long> length(Path file) throws IOException {
    try {
      return Optional.of(Files.readAttributes(file, BasicFileAttributes.class))
          .filter(BasicFileAttributes::isRegularFile)
          .map(BasicFileAttributes::size);
    } catch (NoSuchFileException deletedMeanwhile) {
      return Optional.empty();
    }
  }

  private static byte[] read(Path file, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ);
        InputStream in = Channels.newInputStream(channel.position(offset))) {
      return in.readNBytes(length);
    }
  }

  /** Only a first block makes the temporary file, so a late repeat of another leaves no gap. */
  private byte[] write(Path file, JsonObject step) throws IOException {
    Path temporary = resolve(step.text("temporary"));
    Path folder = file.toAbsolutePath().resolveSibling("");
    long offset = step.number("offset");
    boolean isLast = step.flag("last");
    make(folder);
    try (FileChannel channel =
        offset == 0
            ? FileChannel.open(temporary, WRITE, CREATE)
            : FileChannel.open(temporary, WRITE)) {
      channel.position(offset);
      for (var data = ByteBuffer.wrap(Base64.getDecoder().decode(step.text("data")));
          data.hasRemaining(); ) {
        channel.write(data);
      }
      if (isLast) {
        channel.force(true);
      }
    }
    if (isLast) {
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
    }
    return DONE;
  }

  /** It syncs only the folders that get a new entry. Those above may not be readable. */
  private static void make(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = folder.resolveSibling("");
      make(parent);
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
  }

  private static byte[] delete(Path file) throws IOException {
    Files.delete(file);
    if (!file.resolveSibling("").endsWith("files")) {
      // An index must not outlast its files.
      sync(file.toAbsolutePath().resolveSibling(""));
    }
    return DONE;
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}

package io.spinecut.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.OptionalLong;

/** A regular file, known by its path. It gives no bytes but those of the file that it first saw. */
final class FileSource implements Source {
  private final Path file;
  private final OpenFile.Stamp stamp;

  FileSource(Path file) throws IOException {
    this.file = file;
    this.stamp = OpenFile.Stamp.of(file);
  }

  Path file() {
    return file;
  }

  /** The file that has the path now. It can be read to its end even if another takes its place. */
  OpenFile hold() throws IOException {
    return new OpenFile(file, OpenFile.Stamp.of(file));
  }

  @Override
  public InputStream open(long offset) throws IOException {
    OpenFile open = new OpenFile(file, stamp);
    return new FilterInputStream(open.open(offset)) {
      @Override
      public void close() throws IOException {
        open.close();
      }
    };
  }

  @Override
  public OptionalLong size() {
    return OptionalLong.of(stamp.size());
  }
}

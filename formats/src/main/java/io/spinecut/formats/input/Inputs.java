package io.spinecut.formats.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sources of one version, in order. */
public interface Inputs {
  /**
   * One source, compressed or not.
   *
   * @param name for messages; it may be empty if there is no other source
   * @param file has the same bytes, which spares Parquet a copy
   * @param path whose folders may give columns, if there is no file
   */
  record Input(String name, InputStream bytes, @Nullable Path file, String path) {
    public Input(String name, InputStream bytes, @Nullable Path file) {
      this(name, bytes, file, name);
    }

    public Input(String name, InputStream bytes) {
      this(name, bytes, null);
    }

    Input with(InputStream others) {
      return new Input(name, others, file, path);
    }
  }

  /** Opens the next, or gives null. The caller closes each before it asks for another. */
  @Nullable Input next() throws IOException;

  /** The same, which run an action whenever some of their bytes have been read. */
  default Inputs afterEachRead(Runnable action) {
    return () -> {
      Input next = next();
      if (next == null) {
        return null;
      }
      var watched =
          new FilterInputStream(next.bytes) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
              int count = in.read(into, offset, length);
              action.run();
              return count;
            }
          };
      return next.with(watched);
    };
  }

  static Inputs of(Input... inputs) {
    Iterator<Input> rest = List.of(inputs).iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }
}

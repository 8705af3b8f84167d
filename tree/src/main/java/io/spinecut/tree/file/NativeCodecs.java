package io.spinecut.tree.file;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import net.jpountz.util.Native;

/**
 * Loads the native code of LZ4 and zstd. Left alone, each unpacks it into the system's temporary
 * folder on first use, and after one failure there it is unusable until the process ends.
 */
public final class NativeCodecs {
  private NativeCodecs() {}

  /** Unpacks into a folder that no other process uses, and leaves nothing there. */
  public static synchronized void load(Path folder) throws IOException {
    try {
      com.github.luben.zstd.util.Native.load(folder.toFile());
      if (!Native.isLoaded()) {
        loadLz4(folder.resolve(System.mapLibraryName("lz4-java")).toAbsolutePath());
      }
    } catch (LinkageError | ReflectiveOperationException e) {
      throw new IOException("cannot load a compressor from it (is it mounted noexec?): " + e, e);
    }
  }

  /** The library takes no folder, and has no public way to be told that it is loaded. */
  @SuppressWarnings("restricted")
  private static void loadLz4(Path file) throws IOException, ReflectiveOperationException {
    Method resourceName = Native.class.getDeclaredMethod("resourceName");
    Field loaded = Native.class.getDeclaredField("loaded");
    resourceName.setAccessible(true);
    loaded.setAccessible(true);
    try (InputStream code = Native.class.getResourceAsStream((String) resourceName.invoke(null))) {
      Files.copy(Objects.requireNonNull(code), file, StandardCopyOption.REPLACE_EXISTING);
      System.load(file.toString());
    } finally {
      Files.deleteIfExists(file);
    }
    loaded.setBoolean(null, true);
  }
}

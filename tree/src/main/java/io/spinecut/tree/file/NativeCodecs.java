package io.spinecut.tree.file;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import net.jpountz.util.Native;

/**
 * Loads the native code of LZ4 and zstd. Left alone, each unpacks it into the system's temporary
 * folder on first use, and after one failure there it is unusable until the process ends.
 */
public final class NativeCodecs {
  private NativeCodecs() {}

  /**
   * Unpacks into a folder that no other process uses. The files stay, so that the next start writes
   * nothing, and works on a full disk.
   */
  public static synchronized void load(Path folder) throws IOException {
    try {
      if (!com.github.luben.zstd.util.Native.isLoaded()) {
        load(com.github.luben.zstd.util.Native.class, folder, "zstd-jni");
        com.github.luben.zstd.util.Native.assumeLoaded();
      }
      if (!Native.isLoaded()) {
        load(Native.class, folder, "lz4-java");
        // This one has no public way to be told.
        Field loaded = Native.class.getDeclaredField("loaded");
        loaded.setAccessible(true);
        loaded.setBoolean(null, true);
      }
    } catch (LinkageError | ReflectiveOperationException e) {
      throw new IOException("cannot load a compressor from it (is it mounted noexec?): " + e, e);
    }
  }

  /** Neither library keeps what it unpacks, or says in public where its code for this system is. */
  @SuppressWarnings("restricted")
  private static void load(Class<?> loader, Path folder, String library)
      throws IOException, ReflectiveOperationException {
    Method resourceName = loader.getDeclaredMethod("resourceName");
    resourceName.setAccessible(true);
    System.load(unpack(loader, (String) resourceName.invoke(null), folder, library).toString());
  }

  /** Returns the file that has the library, which is written only if it differs. */
  public static Path unpack(Class<?> owner, String resource, Path folder, String library)
      throws IOException {
    byte[] code;
    try (InputStream in = owner.getResourceAsStream(resource)) {
      code = Objects.requireNonNull(in).readAllBytes();
    }
    Path file = folder.resolve(System.mapLibraryName(library)).toAbsolutePath();
    if (!Files.isReadable(file) || !Arrays.equals(Files.readAllBytes(file), code)) {
      Files.createDirectories(folder);
      Files.deleteIfExists(file);
      Files.write(file, code);
    }
    return file;
  }
}

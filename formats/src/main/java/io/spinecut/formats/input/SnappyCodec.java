package io.spinecut.formats.input;

import io.spinecut.tree.file.NativeCodecs;
import java.io.IOException;
import java.nio.file.Path;
import org.xerial.snappy.OSInfo;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyLoader;

/** Does for Snappy, which only Parquet uses, what {@link NativeCodecs} does for the others. */
public final class SnappyCodec {
  private static final String LIBRARY = "snappyjava";

  private SnappyCodec() {}

  /** Unpacks its native code, and loads it from there. */
  public static synchronized void load(Path folder) throws IOException {
    String resource =
        "native/"
            + OSInfo.getNativeLibFolderPathForCurrentOS()
            + "/"
            + System.mapLibraryName(LIBRARY);
    Path file = NativeCodecs.unpack(OSInfo.class, resource, folder, LIBRARY);
    System.setProperty(SnappyLoader.KEY_SNAPPY_LIB_PATH, String.valueOf(file.getParent()));
    var _ = Snappy.maxCompressedLength(0);
  }
}

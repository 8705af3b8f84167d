package io.spinecut.tree.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeCodecsTest {
  @Test
  void bothWorkWithoutATemporaryFolder(@TempDir Path folder) throws Exception {
    start(folder);
  }

  @Test
  void aSecondStartWritesNothingButReplacesWhatIsDamaged(@TempDir Path folder) throws Exception {
    start(folder);
    Path kept = folder.resolve(System.mapLibraryName("zstd-jni"));
    Path damaged = folder.resolve(System.mapLibraryName("lz4-java"));
    FileTime longAgo = FileTime.fromMillis(0);
    Files.setLastModifiedTime(kept, longAgo);
    Files.write(damaged, new byte[100]);
    start(folder);
    assertThat(Files.getLastModifiedTime(kept)).isEqualTo(longAgo);
    assertThat(folder.toFile().listFiles())
        .containsExactlyInAnyOrder(kept.toFile(), damaged.toFile());
  }

  private static void start(Path folder) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + folder.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                User.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class User {
    private User() {}

    public static void main(String[] arguments) throws IOException {
      NativeCodecs.load(Path.of(arguments[0]));
      byte[] packed = LZ4Factory.nativeInstance().fastCompressor().compress(new byte[1_000]);
      System.exit(Zstd.compress(packed).length > 0 ? 0 : 1);
    }
  }
}

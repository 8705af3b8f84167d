package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SnappyCodec;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.NativeCodecs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.input.ProxyInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads Parquet beside troubles on the disk, in a process of its own. */
class ParquetDiskTest {
  @TempDir Path dir;

  @Test
  void snappyNeedsNoTemporaryFolder() throws Exception {
    assertThat(read("local")).endsWith("read");
  }

  @Test
  void aCopyThatFindsNoRoomMayBeTriedAgain() throws Exception {
    assertThat(read("stream")).endsWith("DISK_FULL, retryable");
  }

  @Test
  void aFileThatIsEmptiedHasChanged() throws Exception {
    assertThat(read("emptied")).endsWith("SOURCE_CHANGED");
  }

  private String read(String way) throws Exception {
    String name = way.equals("emptied") ? "texts-in-small-groups.parquet" : "numbers.parquet";
    Path file = Files.copy(Path.of("src/test/resources/parquet", name), dir.resolve("f"));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Djava.io.tmpdir=" + dir.resolve("f/missing"),
                "-XX:ErrorFile=" + dir.resolve("crash"),
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                file.toString(),
                way)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.strip();
  }

  static final class Reader {
    private Reader() {}

    public static void main(String[] arguments) throws IOException {
      Path file = Path.of(arguments[0]);
      String way = arguments[1];
      NativeCodecs.load(file.resolveSibling("native"));
      SnappyCodec.load(file.resolveSibling("native"));
      var input = new Inputs.Input("f", watched(file), way.equals("stream") ? null : file);
      try (var text =
          new ConvertedText(Inputs.of(input), new Reading(InputFormat.PARQUET, false), null)) {
        text.skipNBytes(1);
        if (way.equals("emptied")) {
          Files.write(file, new byte[0]);
        }
        var _ = text.readAllBytes();
        System.out.println("read");
      } catch (SpinecutException e) {
        System.out.println(e.code() + (e.retryable() ? ", retryable" : ""));
      }
    }

    /** As the client's sources do, it notices a change when it is read. */
    private static InputStream watched(Path file) throws IOException {
      return new ProxyInputStream(Files.newInputStream(file)) {
        @Override
        protected void afterRead(int count) throws IOException {
          if (Files.size(file) == 0) {
            throw SpinecutException.invalid("SOURCE_CHANGED", "it is empty now");
          }
        }
      };
    }
  }
}

package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ID of a version that the first release stored, with no checksum of its source. */
final class OlderKeyTest {
  private static final String CHANGED = "SOURCE_CHANGED";

  private final SimulatedCluster cluster = new SimulatedCluster(1);

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void takesItsOwnSourceAndNoOtherOfThatLength(int index) {
    List.of("m0", "m1", "m2").forEach(machine -> cluster.addWorker(machine, ""));
    OldVersion old = OldVersion.ALL.get(index);
    long number = old.plant(cluster, "key").getNumber();
    var coordinator = cluster.addCoordinator();
    var request =
        new Uploads.Request(
            "ada", OldVersion.DOCUMENT, "key", OptionalLong.empty(), old.sample().format(), 0);
    Function<String, String> put =
        text -> coordinator.run(() -> put(coordinator.uploads(), request, text));
    String source = new String(old.sample().source(), UTF_8);

    assertThat(put.apply(source)).isEqualTo("version " + number);
    assertThat(put.apply(source.replaceFirst("7", "8"))).isEqualTo(CHANGED);
    assertThat(put.apply(source + " ")).isEqualTo(CHANGED);
    assertThat(put.apply("?" + source.substring(1))).isEqualTo(CHANGED);
    assertThat(cluster.catalog.versions(OldVersion.DOCUMENT)).hasSize(1);

    cluster.catalog.removeVersion(OldVersion.DOCUMENT, number);
    assertThat(put.apply(source)).isEqualTo("UPLOAD_CLOSED");
  }

  private static String put(Uploads uploads, Uploads.Request request, String text) {
    try {
      var body = new ByteArrayInputStream(text.getBytes(UTF_8));
      return "version " + uploads.put(request, null, body).getNumber();
    } catch (SpinecutException e) {
      return e.code();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.api.Download;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Exports;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SlowExportTest {
  private static final String TEXT = "<r>" + "<p>some words</p>".repeat(20_000) + "</r>\n";

  private static final Download.Request ASKED = new Download.Request("ada", "d", 1, "//p");

  private final Stage stage = new Stage();

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void aClientThatStallsKeepsItsRemovedVersionUntilItHasAllOfIt() {
    stage.addWorkers(3);
    Sample sample = Sample.xml(TEXT);
    stage.ingest(sample);
    var client =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() == 0) {
              stage.cluster.catalog.removeDocument("d");
              waitAndHeal();
            }
            super.write(bytes, offset, length);
          }
        };
    Exports exports = stage.coordinator.uploads().exports();
    stage.coordinator.run(() -> {
      Version version = exports.resolve("d", 1);
      try {
        exports.export(version, sample.format(), client);
        return version;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    assertThat(client.size()).isEqualTo(TEXT.length());

    waitAndHeal();
    assertThat(Stage.paths(stage.cluster.workers.getFirst(), "holdings/")).isEmpty();
  }

  @Test
  void anExportThatBrokeOffGoesOnWithItsRemovedVersionWhileThatIsHeld() {
    stage.addWorkers(3);
    Sample sample = Sample.xml(TEXT);
    stage.ingest(sample);
    Exports exports = stage.coordinator.uploads().exports();
    var text = new ByteArrayOutputStream();
    stage.coordinator.run(() -> {
      String header = find(ASKED, null, 0).resume().get();
      stage.cluster.catalog.removeDocument("d");
      assertGone(ASKED, null, 0);
      assertGone(ASKED, "unknown", 0);
      assertGone(new Download.Request("ada", "d", 2, "//p"), header, 0);
      assertGone(new Download.Request("ada", "other", 1, "//p"), header, 0);
      try {
        exports.export(find(ASKED, header, 0).version(), sample.format(), text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      waitAndHeal();
      assertGone(ASKED, header, 0);
      return header;
    });
    assertThat(text).hasToString(TEXT);
  }

  @Test
  void theHeaderServesOneRequestOfOneUserUntilAFixedTime() {
    stage.addWorkers(3);
    stage.ingest(Sample.xml(TEXT));
    stage.coordinator.run(() -> {
      Download first = find(ASKED, null, 0);
      String header = first.resume().get();
      stage.cluster.catalog.removeDocument("d");
      assertGone(new Download.Request("bob", "d", 1, "//p"), header, 0);
      assertGone(new Download.Request("ada", "d", 1, "/r"), header, 0);
      assertGone(ASKED, first.version().getUploadId(), 0);
      for (int second = 0; second < 120; second += 25) {
        header = find(ASKED, header, second).resume().get();
      }
      assertGone(ASKED, header, 120);
      assertThat(header).contains(".120.");
      assertGone(ASKED, header.replace(".120.", ".999."), 120);
      return header;
    });
  }

  /** No coordinator knows whether the client got the end. */
  @Test
  void theHeaderOfAnExportThatWasSentWholeServesUntilItsTime() {
    stage.addWorkers(3);
    Sample sample = Sample.xml(TEXT);
    stage.ingest(sample);
    Exports exports = stage.coordinator.uploads().exports();
    String header =
        stage.coordinator.run(() -> {
          Download whole = find(ASKED, null, 0);
          String given = whole.resume().get();
          try {
            exports.export(whole.version(), sample.format(), new ByteArrayOutputStream());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return given;
        });
    stage.cluster.catalog.removeDocument("d");

    assertThat(stage.coordinator.run(() -> find(ASKED, header, 0)).version().getNumber()).isOne();
    assertRefused("NO_SUCH_DOCUMENT", () -> stage.coordinator.run(() -> find(ASKED, header, 120)));
  }

  private Download find(Download.Request request, @Nullable String header, long second) {
    Exports exports = stage.coordinator.uploads().exports();
    return Download.find(exports, request, header, () -> Instant.ofEpochSecond(second));
  }

  private void assertGone(Download.Request request, @Nullable String header, long second) {
    assertRefused("NO_SUCH_DOCUMENT", () -> find(request, header, second));
  }

  private void waitAndHeal() {
    stage.cluster.sleep(Duration.ofSeconds(100));
    stage.cluster.catalog.members(); // An entry makes the catalog look at its timers.
    stage.heal();
  }
}

package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Exports;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SlowExportTest {
  private static final String TEXT = "<r>" + "<p>some words</p>".repeat(20_000) + "</r>\n";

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
      String files = exports.resolve("d", 1).getUploadId();
      stage.cluster.catalog.removeDocument("d");
      assertRefused("NO_SUCH_DOCUMENT", () -> exports.resolve("d", 1, null));
      assertRefused("NO_SUCH_DOCUMENT", () -> exports.resolve("d", 1, "unknown"));
      assertRefused("NO_SUCH_DOCUMENT", () -> exports.resolve("d", 2, files));
      assertRefused("NO_SUCH_DOCUMENT", () -> exports.resolve("other", 1, files));
      try {
        exports.export(exports.resolve("d", 1, files), sample.format(), text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      waitAndHeal();
      assertRefused("NO_SUCH_DOCUMENT", () -> exports.resolve("d", 1, files));
      return files;
    });
    assertThat(text).hasToString(TEXT);
  }

  @Test
  @ExpectedToFail("mixed8/02: nothing ties the header of a resumed export to a break")
  void anExportThatEndedWholeGivesNoWayIntoItsRemovedVersion() {
    stage.addWorkers(3);
    Sample sample = Sample.xml(TEXT);
    stage.ingest(sample);
    Exports exports = stage.coordinator.uploads().exports();
    Version version =
        stage.coordinator.run(() -> {
          Version whole = exports.resolve("d", 1);
          assertThatCode(() -> exports.export(whole, sample.format(), new ByteArrayOutputStream()))
              .doesNotThrowAnyException();
          return whole;
        });
    stage.cluster.catalog.removeDocument("d");

    assertRefused(
        "NO_SUCH_DOCUMENT",
        () -> stage.coordinator.run(() -> exports.resolve("d", 1, version.getUploadId())));
  }

  private void waitAndHeal() {
    stage.cluster.sleep(Duration.ofSeconds(100));
    stage.cluster.catalog.members(); // An entry makes the catalog look at its timers.
    stage.heal();
  }
}

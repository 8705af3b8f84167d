package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.formats.Format;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append whose base is replaced while it is under way. */
final class RacingAppendsTest {
  private final Stage stage = new Stage();

  RacingAppendsTest() {
    stage.addWorkers(3);
    stage.ingest(Sample.xml("<r/>"));
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  /** It looks up its base when it begins, and again to commit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBaseThatRetentionHasTakenGivesWayToTheNext(int overtakenLookUp) {
    stage.cluster.catalog.setRetention("d", 1);
    UploadStatus rival = stage.send("rival", Sample.xml("<r><b/></r>"));
    var lookUps = new AtomicInteger();
    stage.cluster.afterCatalogCall =
        call -> {
          if (call.equals("resolve") && lookUps.incrementAndGet() == overtakenLookUp) {
            stage.commit(rival);
            stage.coordinator.peers().view().refresh();
          }
        };
    assertThat(stage.commit(append(OptionalLong.empty())).getNumber()).isEqualTo(3);
    stage.invariants.exact(
        stage.cluster.catalog.resolve("d", 3, Duration.ZERO), Sample.xml("<r><b/><a/></r>"));
  }

  /** The rival commits after the append has seen no version. */
  @Test
  void aFirstAppendThatIsOvertakenGoesOntoTheRivalsVersion() {
    stage.cluster.catalog.removeDocument("d");
    UploadStatus rival = stage.send("rival", Sample.xml("<r><b/></r>"));
    UploadStatus append = append(OptionalLong.empty());
    var renewals = new AtomicInteger();
    stage.cluster.afterCatalogCall =
        call -> {
          if (call.equals("renewUpload") && renewals.incrementAndGet() == 1) {
            stage.commit(rival);
            stage.coordinator.peers().view().refresh();
          }
        };
    assertThat(stage.commit(append).getNumber()).isEqualTo(3);
    stage.invariants.exact(
        stage.cluster.catalog.resolve("d", 3, Duration.ZERO), Sample.xml("<r><b/><a/></r>"));
  }

  @Test
  void aConditionalAppendIsJudgedByNoOtherVersionThanItsOwn() {
    UploadStatus append = append(OptionalLong.of(1));
    stage.commit(stage.send("rival", Sample.of(Format.JSON, "[]".getBytes(UTF_8))));
    assertRefused("VERSION_MISMATCH", () -> stage.commit(append));
  }

  @Test
  void theSameHoldsWhenItBegins() {
    stage.commit(stage.send("rival", Sample.of(Format.JSON, "[]".getBytes(UTF_8))));
    assertRefused("VERSION_MISMATCH", () -> append(OptionalLong.of(1)));
  }

  private UploadStatus append(OptionalLong ifMatch) {
    var request = new Uploads.Request("ada", "d", "", ifMatch, Format.XML, 0, Optional.of(""));
    Uploads uploads = stage.coordinator.uploads();
    return stage.coordinator.run(() -> {
      try {
        var body = new ByteArrayInputStream("<r><a/></r>".getBytes(UTF_8));
        return uploads.send(
            "ada", uploads.begin(request, 0).upload(), 0, OptionalLong.empty(), null, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }
}

package io.spinecut.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.proto.VersionSummary;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ResumeHeaderTest {
  @Test
  void aRemovedTerabyteCannotBeExportedAgainAWeekLater() {
    var summary =
        VersionSummary.newBuilder()
            .setManifestFile("manifest-0-1-00000000")
            .setSourceBytes(1L << 40);
    Version version =
        Version.newBuilder().setInfo(ByteString.copyFrom(Envelope.wrap(summary.build()))).build();
    ResumeHeader header = ResumeHeader.issue(version, "ada", "", Instant.EPOCH);
    assertThat(header.admits(version, "ada", "", Instant.EPOCH.plus(Duration.ofDays(7)))).isFalse();
  }
}

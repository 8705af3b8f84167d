package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup from one voter, whose log has lost its end exactly between two entries. */
class CutLogTest {
  @TempDir Path dir;

  @Test
  void itIsWholeOrRefused() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      ingest(catalog, "earlier");
      ingest(catalog, "later");
      voters.awaitCaughtUp(ALL);
      voters.stopAll();
      cutBefore("later", new VoterFolder(voters.config(4)).log());
      voters.start(4);
      Voters.await(
          "a connection",
          () ->
              voters.admin().status().stream()
                  .anyMatch(it -> it.getName().equals("c4") && it.getTerm() > 0));

      Path backup = dir.resolve("backup");
      try {
        voters.admin().backup(backup, "c4", false);
        assertThat(Files.readString(backup, ISO_8859_1)).contains("earlier", "later");
      } catch (SpinecutException refusal) {
        assertThat(refusal.code()).isEqualTo("LOG_DAMAGED");
      }
    }
  }

  /** Drops the first entry that holds the text, and all after it. */
  private static void cutBefore(String text, Path log) throws IOException {
    try (var open = Files.newDirectoryStream(log, "log_inprogress_*")) {
      Path segment = open.iterator().next();
      byte[] bytes = Files.readAllBytes(segment);
      var entries = CodedInputStream.newInstance(bytes);
      int end = SegmentedRaftLogFormat.getHeaderLength();
      entries.skipRawBytes(end);
      while (!entries.readBytes().toString(ISO_8859_1).contains(text)) {
        entries.skipRawBytes(Integer.BYTES); // Its checksum.
        end = entries.getTotalBytesRead();
      }
      Files.write(segment, Arrays.copyOf(bytes, end));
    }
  }
}

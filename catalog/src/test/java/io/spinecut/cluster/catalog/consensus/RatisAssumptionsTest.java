package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the voters rely on in Ratis, beyond its documentation. */
class RatisAssumptionsTest {
  @TempDir Path dir;

  @Test
  void theReleaseIsTheOneWhoseSourceWasRead() {
    assertThat(RaftServer.class.getPackage().getImplementationVersion())
        .as(
            "check each line of the table in docs/reference/catalog.md against the new release's source")
        .isEqualTo("3.3.0");
  }

  @Test
  void ratisTakesItsTimeoutsFromTheVoter() {
    try (Voters voters = new Voters(dir, 100)) {
      Voter.bootstrap(voters.config(0));
      voters.start(0);
      Replica replica = voters.voter(0).replica();
      assertThat(replica.division().properties()).isSameAs(replica.timeouts());
    }
  }

  @Test
  void aLeaderAndItsElectorsHaveSyncedTheFoldersOfTheirVotes() throws IOException {
    Path events = dir.resolve("events.jfr");
    try (Recording recording = new Recording();
        Voters voters = Voters.found(dir)) {
      int first = voters.leader();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      voters.stop(first, (first + 1) % ALL.length);
      voters.leader();
      recording.dump(events);

      List<String> synced =
          RecordingFile.readAllEvents(events).stream().map(each -> each.getString("path")).toList();
      IntStream.range(2, ALL.length)
          .mapToObj(later -> new VoterFolder(voters.config((first + later) % ALL.length)))
          .map(folder -> folder.snapshots().resolveSibling("current").toString())
          .forEach(folder -> assertThat(synced).contains(folder));
    }
  }
}

package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConversionGroupsTest {
  @Test
  void theSwitchOfTenTimesFourTerabytesFitsInOneCommand() {
    List<Integer> chunkGroups = Conversion.inTurn(620_000, Conversion.MOST_GROUPS);
    Group.Builder group = Group.newBuilder().setDigest(-1).setBytes(1L << 40).setChunks(200);
    List.of(-1L, -2L, -3L).forEach(disk -> group.addDisks(disk).putJoined(disk, 1));
    Placement.Builder placement = Placement.newBuilder().addAllChunkGroups(chunkGroups);
    chunkGroups.stream().distinct().forEach(_ -> placement.addGroups(group));
    var convert = Command.Convert.newBuilder().setPlacement(placement);

    assertThatCode(() -> Limits.check(Command.newBuilder().setConvert(convert).build()))
        .doesNotThrowAnyException();
  }
}

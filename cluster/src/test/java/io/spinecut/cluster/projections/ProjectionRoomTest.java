package io.spinecut.cluster.projections;

import static io.spinecut.cluster.projections.ProjectionRoom.lackingBytes;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.projections.ProjectionRoom.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk has 1,000 bytes. */
class ProjectionRoomTest {
  @Test
  void roomIsKeptForTheCopiesOfMachinesThatAreYetToBeLost() {
    assertThat(lackingBytes(nCopies(4, new Machine(400, 600)), 2_400)).isEqualTo(-360);
    assertThat(lackingBytes(nCopies(4, new Machine(200, 600)), 2_400)).isEqualTo(240);
    assertThat(lackingBytes(nCopies(100, new Machine(200, 600)), 60_000)).isNegative();
    assertThat(lackingBytes(nCopies(100, new Machine(70, 600)), 60_000)).isPositive();
  }

  @Test
  void theCopiesOfALostMachineAreOwed() {
    assertThat(lackingBytes(nCopies(3, new Machine(200, 600)), 1_800)).isNegative();
    assertThat(lackingBytes(nCopies(3, new Machine(200, 600)), 2_400)).isEqualTo(240);
  }

  @Test
  void roomOnTwoMachinesTakesNoThirdCopy() {
    var roomy = new Machine(700, 300);
    assertThat(lackingBytes(List.of(roomy, roomy, new Machine(0, 300)), 900)).isEqualTo(90);
  }

  @Test
  void nothingIsGivenUpWhileNoRoomWouldHelp() {
    assertThat(lackingBytes(nCopies(2, new Machine(0, 600)), 1_800)).isZero();
  }
}

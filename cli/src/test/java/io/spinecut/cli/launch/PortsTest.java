package io.spinecut.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortsTest {
  /** So many unreserved picks would all differ in about one run of 2,000. */
  @Test
  void launchersWhoseNodesDoNotListenYetPickDifferentPorts() throws IOException {
    List<Integer> picked = new ArrayList<>();
    for (int launcher = 0; launcher < 500; launcher++) {
      picked.add(new Ports().next());
    }

    assertThat(picked).doesNotHaveDuplicates();
  }
}

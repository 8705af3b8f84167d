package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.error.SpinecutException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeTuningsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '=',
      value = {
        "spinecut.storage.convert=false",
        "spinecut.storage.convert=''",
        "spinecut.storage.converts=0",
        "spinecut.storage.repairDelayMillis=600,000",
        "spinecut.storage.reserveBytes=-1",
        "spinecut.storage.ingestNiceness=low",
        "spinecut.results.userBytes=10GB",
        "spinecut.results.scratchLeaseMillis=5m",
        "spinecut.exchange.memoryBytes=1e9",
        "spinecut.exchange.inlineGroups=many"
      })
  void aSlipStopsTheNodeAndIsNamed(String property, String value, @TempDir Path dir) {
    NodeConfig config =
        NodeConfig.of(
            Map.of(
                "id", "q1",
                "role", "coordinator",
                "dir", dir.resolve("q1").toString(),
                "secrets", dir.resolve("secrets").toString(),
                "catalog", "c1@127.0.0.1:1"));
    System.setProperty(property, value);
    try {
      assertThatThrownBy(() -> Node.start(config).close())
          .hasMessageContaining(property)
          .isInstanceOfSatisfying(
              SpinecutException.class, e -> assertThat(e.code()).isEqualTo("BAD_CONFIGURATION"));
    } finally {
      System.clearProperty(property);
    }
  }
}

package io.spinecut.cluster.derive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.results.store.Extent;
import io.spinecut.results.store.NoShelf;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausingShelfTest {
  @Test
  void itPausesBeforeEachTransfer() {
    var paused = new RuntimeException("paused");
    var shelf =
        new PausingShelf(
            NoShelf.INSTANCE,
            () -> {
              throw paused;
            });
    assertThatThrownBy(() -> shelf.read(new Extent(List.of()))).isSameAs(paused);
    assertThatThrownBy(() -> shelf.put(new byte[1], false)).isSameAs(paused);
  }
}

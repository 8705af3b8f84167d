package io.spinecut.query.operator.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DeclarerTest {
  @Test
  void aScopeTakesFewLinksAtAnyDepth() {
    Declarer innermost = null;
    for (int level = 0; level < 1_000; level++) {
      Bindings own = Bindings.of(Map.of("xmlns:p" + level % 3, "urn:" + level));
      innermost = Declarer.below(innermost, own, 1_000);
      int links = 0;
      for (Declarer link = innermost; link != null; link = link.outer()) {
        links++;
      }
      assertThat(links).isLessThanOrEqualTo(4);
      assertThat(innermost.scope(Bindings.NONE, 1_000).byName().values())
          .hasSize(Math.min(level + 1, 3))
          .anyMatch(own.byName().values().iterator().next()::equals);
    }
  }
}

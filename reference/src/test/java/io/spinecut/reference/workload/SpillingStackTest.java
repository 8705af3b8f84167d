package io.spinecut.reference.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpillingStackTest {
  @Test
  void behavesAsADequeAcrossSpills() {
    SplittableRandom random = new SplittableRandom(1);
    Deque<Long> model = new ArrayDeque<>();
    long mismatches = 0;
    try (SpillingStack stack = new SpillingStack()) {
      for (int round = 0; round < 12; round++) {
        for (int i = random.nextInt(5 * SpillingStack.PAGE); i > 0; i--) {
          model.push(random.nextLong() >> random.nextInt(64));
          stack.push(model.element());
        }
        for (int i = random.nextInt(model.size() + 1); i > 0; i--) {
          mismatches += stack.pop() == model.pop() ? 0 : 1;
        }
      }
    }
    assertThat(mismatches).isZero();
  }
}

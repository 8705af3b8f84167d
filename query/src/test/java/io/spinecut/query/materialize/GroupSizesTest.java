package io.spinecut.query.materialize;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.wire.Wire;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GroupSizesTest {
  @Test
  void theLargestGroupsAreFoundHoweverTheRowsAreCut() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      long[][] rows = new long[2][1 + random.nextInt(4)];
      var all = new GroupSizes();
      var stretch = new GroupSizes();
      for (int group = 0; group < rows[0].length; group++) {
        for (int row = 0, count = 1 + random.nextInt(9); row < count; row++) {
          if (random.nextInt(3) == 0) {
            all.append(Wire.decode(Wire.encode(stretch::write), GroupSizes::read));
            stretch = new GroupSizes();
          }
          if (row == 0) {
            stretch.beginGroup();
          }
          int side = random.nextInt(2);
          stretch.addRows(side, 1);
          rows[side][group]++;
        }
      }
      all.append(stretch);
      for (int side = 0; side < 2; side++) {
        assertThat(all.most(side)).isEqualTo(Arrays.stream(rows[side]).max().orElseThrow());
      }
    }
  }
}

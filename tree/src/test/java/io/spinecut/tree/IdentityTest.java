package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.bits.Bytes;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Workers name a file by its CRC-32C, so that has to depend on every value in the file. */
class IdentityTest {
  private static final int VALUES = 200;

  @Test
  void oneOddNumber() {
    assertToldApart(row -> Integer.toString(row % 2 * 9), "5");
  }

  @Test
  void oneOddWord() {
    assertToldApart(row -> row % 2 == 0 ? "ash" : "yew", "elm");
  }

  @Test
  void oneOddId() {
    assertToldApart(row -> "id-" + (1_000 + row), "id-1099");
  }

  /** Each source has the odd value in another place. */
  private static void assertToldApart(IntFunction<String> usual, String odd) {
    List<Ingested> versions =
        IntStream.range(10, 50)
            .mapToObj(place -> {
              Documents document = new Documents().open("r");
              for (int row = 0; row < VALUES; row++) {
                document.open("a").attribute("v", row == place ? odd : usual.apply(row)).close();
              }
              return Ingested.of(document.finish(), TileLimits.DEFAULT);
            })
            .toList();
    for (Function<Ingested, byte[]> file :
        List.<Function<Ingested, byte[]>>of(
            it -> it.drafts().getFirst(),
            it -> it.files().getFirst(),
            it -> it.manifest().toBytes())) {
      assertThat(versions.stream().map(file).map(bytes -> Bytes.checksum(bytes, 0, bytes.length)))
          .doesNotHaveDuplicates();
    }
  }
}

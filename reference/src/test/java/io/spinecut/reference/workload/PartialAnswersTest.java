package io.spinecut.reference.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PartialAnswersTest {
  @ParameterizedTest
  @EnumSource(names = {"CHAIN", "CATERPILLAR", "LEFT_COMB", "RIGHT_COMB"})
  void partsCombineToWhatOnePassFinds(Shape shape) {
    for (long seed = 0; seed < 6; seed++) {
      var document = new SyntheticDocument(shape, Notation.XML, 5_000, 300, seed);
      Map<QueryClass, Family> whole;
      try (StandardPass pass = new StandardPass(document)) {
        document.walk(pass);
        whole = pass.families();
      }
      // With 20 parts, some have no spine.
      int parts = seed % 2 == 0 ? 3 : 20;
      Workload combined =
          Workload.ofPartials(
              document,
              IntStream.range(0, parts)
                  .mapToObj(part -> Workload.partial(document, part, parts))
                  .toList());
      assertThat(combined.depth()).isEqualTo(300);
      whole.forEach((queryClass, family) -> {
        for (int variant = 0; variant < family.variants(); variant += 7) {
          assertThat(combined.query(queryClass, variant))
              .isEqualTo(family.query(queryClass, variant));
        }
      });
    }
  }
}

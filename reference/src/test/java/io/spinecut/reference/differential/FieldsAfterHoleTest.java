package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fields that follow a nested child are in the reverse order of their rows. */
class FieldsAfterHoleTest {
  @Test
  void theFirstOfAUnionMayBeAnotherNodeOnSomeOfTheirRows() {
    String document =
        "<a>".repeat(14)
            + "<x>first</x><a><a><a><x>2</x><a><x>3</x>"
            + "<a>".repeat(9)
            + "<f>late</f></a>".repeat(27);
    byte[] text = document.getBytes(UTF_8);
    List<Cut> cuts =
        IntStream.range(3, 30)
            .mapToObj(rows -> new Cut(text, Notation.XML, text.length, TileLimits.ofRows(rows)))
            .toList();
    Trial trial = new Trial(TreeReader.read(text, Notation.XML), cuts, Cases.MAX_WORK);
    assertThat(trial.judge("/a/string((.//f/(. | ../x))[1])").name()).isEqualTo(Trial.ANSWERED);
  }
}

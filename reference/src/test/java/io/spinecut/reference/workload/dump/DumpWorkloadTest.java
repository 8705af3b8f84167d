package io.spinecut.reference.workload.dump;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Form;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DumpWorkloadTest {
  @ParameterizedTest
  @EnumSource
  void noTextRepeatsAndSavedAnswersAreTheSame(DumpSchema schema, @TempDir Path folder) {
    Dump dump = new Dump(schema, 500, 1);
    var fresh = new DumpWorkload(dump, null);
    var saved = new DumpWorkload(dump, folder);
    for (DumpForm form : DumpForm.of(schema)) {
      List<CheckedQuery> all =
          IntStream.range(0, fresh.variants(form)).mapToObj(v -> fresh.query(form, v)).toList();
      assertThat(all.stream().map(CheckedQuery::text)).hasSize(1_000).doesNotHaveDuplicates();
      assertThat(saved.query(form, 999)).isEqualTo(all.getLast());
    }
    assertThat(share(fresh, _ -> true)).isCloseTo(1, within(1e-9));
    assertThat(share(fresh, Form::searchesText)).isCloseTo(0.1, within(1e-9));
  }

  private static double share(DumpWorkload workload, Predicate<Form> test) {
    return workload.mix().entrySet().stream()
        .filter(entry -> test.test(entry.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  @Test
  void theMixIsHalfJsonWithAChainOfEachFormatAndNothingHeldOut() {
    double xmlLessJson = 0;
    for (Mix.Member member : Mix.BY_POPULARITY) {
      xmlLessJson += member.schema().notation() == Notation.XML ? member.size() : -member.size();
      assertThat(member.schema().isHeldOut()).isFalse();
    }
    assertThat(xmlLessJson).isCloseTo(0, within(1e-9));
    assertThat(
            Mix.BY_POPULARITY.stream()
                .map(Mix.Member::schema)
                .filter(DumpSchema::isChain)
                .map(DumpSchema::notation))
        .containsExactlyInAnyOrder(Notation.XML, Notation.JSON);
  }

  /** A change of the generator, the queries or the mix makes every recorded figure incomparable. */
  @Test
  void theMixIsFrozen() {
    CRC32C checksum = new CRC32C();
    for (Dump dump : Mix.documents(400_000, 1, true)) {
      checksum.update(dump.toBytes());
      var workload = new DumpWorkload(dump, null);
      workload
          .mix()
          .forEach((form, share) ->
              checksum.update((workload.query(form, 7) + " " + share).getBytes(UTF_8)));
    }
    assertThat(checksum.getValue()).isEqualTo(2_260_972_836L);
  }
}

package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A separator from the document, whose length no plan knows, is not copied for each item. */
class LongSeparatorTest {
  private static final String BY_KEY =
      "sum(for $x in /r/n group by $k := $x/@k return string-length(string-join($x/@k, /r/s)))";

  private long sent;

  @Test
  void tasksSendTheItemsWithoutIt() {
    int gap = 15_000;
    String keys =
        IntStream.range(0, 900).mapToObj("<n k='%03d'/>"::formatted).collect(Collectors.joining());
    assertThat(answer(BY_KEY, gap, "<n k='000'/>" + keys)).isEqualTo(901 * 3 + gap);
    assertThat(sent).isLessThan(20L * gap);
  }

  @ParameterizedTest
  @CsvSource({"300000, 1, 1", "262142, 2, 262144", "3, 9000, 35997"})
  void onlyThoseBetweenItemsCountTowardTheLimit(int gap, int items, int length) {
    String nodes = "<n k='7'/>".repeat(items);
    assertThat(answer(BY_KEY, gap, nodes)).isEqualTo(length);
    assertThat(answer(byNode(), gap, "<g>" + nodes + "</g>")).isEqualTo(length);
  }

  @ParameterizedTest
  @CsvSource({"262143, 2", "40, 9000"})
  void oneMoreCharacterIsRefused(int gap, int items) {
    String nodes = "<n k='7'/>".repeat(items);
    for (String query : List.of(BY_KEY, byNode())) {
      assertThatThrownBy(() -> answer(query, gap, nodes + "<g>" + nodes + "</g>"))
          .isInstanceOfSatisfying(
              SpinecutException.class, it -> assertThat(it.code()).isEqualTo("TOO_MANY_ITEMS"));
    }
  }

  private static String byNode() {
    return "sum(/r/g/string-length(string-join(n/@k, /r/s)))";
  }

  private int answer(String query, int gap, String nodes) {
    LocalDocument document =
        LocalIngest.inMemory(
            "<r><s>" + "-".repeat(gap) + "</s>" + nodes + "</r>", IngestOptions.of(Format.XML));
    var executor = new SerialExecutor(document.chunks());
    Query.Result result =
        Query.parse(query)
            .run(
                document.manifest(),
                Page.FIRST,
                superstep -> {
                  List<byte[]> outputs = executor.run(superstep);
                  outputs.forEach(output -> sent += output.length);
                  return outputs;
                });
    return Integer.parseInt(((Answer.Scalar) result.answer()).value().text());
  }
}

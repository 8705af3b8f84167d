package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The farthest position that the manual allows on each kind of sequence, and the next. */
class PositionLimitsTest {
  private static final int NODES = 10_001;

  /** A chain of {@code a} above a {@code z}, and a row of {@code b}. Each is numbered from 1. */
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          "<r><c>%s<z/>%s</c><w>%s</w></r>"
              .formatted(each("<a n='%d'>"), "</a>".repeat(NODES), each("<b n='%d'/>")),
          IngestOptions.of(Format.XML).withChunkBytes(40_000));

  private static String each(String format) {
    return IntStream.rangeClosed(1, NODES)
        .mapToObj(format::formatted)
        .collect(Collectors.joining());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          //z/sum(ancestor::a[%d]/@n)                                       | 10000 | 2     | NOT_LINEAR
          //z/count(ancestor::a[position() <= %d])                          | 10000 | 10000 | NOT_LINEAR
          //b[@n = 1]/sum(following-sibling::b[%d]/@n)                      | 10000 | 10001 | NOT_LINEAR
          //b[@n = 10001]/sum(preceding-sibling::b[%d]/@n)                  | 10000 | 1     | NOT_LINEAR
          //a[@n = 1]/sum(descendant::a[%d]/@n)                             | 10000 | 10001 | NOT_LINEAR
          //a[@n = 1]/sum(descendant::a[last() + 1 - %d]/@n)                | 10000 | 2     | NOT_LINEAR
          //z/sum(following::b[%d]/@n)                                      | 10000 | 10000 | NOT_LINEAR
          //z/count(ancestor::a[position() mod %d = 1])                     | 16    | 626   | NOT_LINEAR
          //a[@n = 1]/count(descendant::a[position() > %d])                 | 16    | 9984  | NOT_LINEAR
          //b[@n = 1]/sum(preceding::a[%d]/@n)                              | 16    | 9986  | NOT_LINEAR
          //z/sum((ancestor::a/a)[%d]/@n)                                   | 16    | 17    | NOT_LINEAR
          //z/sum(sort(ancestor::a/number(@n))[%d])                         | 16    | 16    | NOT_LINEAR
          //w/sum(sort(b/(-@n))[%d])                                        | 1000  | -9002 | NOT_LINEAR
          /r/*[self::c]/sum(sort(.//a/number(@n))[%d])                      | 1000  | 1000  | NOT_LINEAR
          sum(for $b in //b group by $g := 1 return $b[%d]/@n)              | 1000  | 1000  | UNSUPPORTED
          sum(for $w in //w group by $g := 1 return ($w/b)[%d]/@n)          | 1000  | 1000  | UNSUPPORTED
          sum(for $b in //b group by $g := 1 return $b[last() + 1 - %d]/@n) | 1000  | 9002  | UNSUPPORTED
          """)
  void holdsExactly(String query, int most, String answer, String code) {
    assertThat(Answers.of(at(query, most), DOCUMENT)).isEqualTo(answer);
    assertThat(Answers.of(at(query, most + 1), DOCUMENT)).isEqualTo("error " + code);
  }

  private static String at(String query, int position) {
    return query.replace("+ 1 - %d", "- " + (position - 1)).formatted(position);
  }
}

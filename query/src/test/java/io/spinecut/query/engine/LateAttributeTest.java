package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import org.junit.jupiter.api.Test;

class LateAttributeTest {
  @Test
  void anAttributeMayFirstOccurLateInATile() {
    String plain = "<a><b><c>1</c><c>2</c></b></a>".repeat(2_000);
    String late = "<a i='1'><b j='20'><c>1</c><c k='300'>2</c></b></a>";
    LocalDocument document =
        LocalIngest.inMemory("<r>" + plain + late + "</r>", IngestOptions.of(Format.XML));

    Answer answer =
        Query.parse("sum(/r/a[last()]/(@i + b/@j + b/c[2]/@k))")
            .run(document.manifest(), Page.FIRST, new SerialExecutor(document.chunks()))
            .answer();

    assertThat(((Answer.Scalar) answer).value().text()).isEqualTo("321");
  }
}

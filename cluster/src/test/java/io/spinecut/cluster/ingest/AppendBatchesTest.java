package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.formats.input.SkippedLines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendBatchesTest {
  @ParameterizedTest
  @ValueSource(strings = {"{}\n", " [1]", "-1", "<r/>\n", "<é/>", "<?xml version=\"1.0\"?>\n<r/>"})
  void aPlainTextMayJoinOthers(String text) {
    assertThat(AppendBatches.mayTake(ByteString.copyFromUtf8(text), SkippedLines.NONE)).isTrue();
  }

  @Test
  void anEmptyTextGoesAloneSinceJoiningWouldPassOverIt() {
    assertThat(AppendBatches.mayTake(ByteString.EMPTY, SkippedLines.NONE)).isFalse();
  }
}

package io.spinecut.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.client.Source;
import io.spinecut.tree.error.SpinecutException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

final class UnpackedSourceTest {
  @Test
  void aFileThatEndsTooSoonIsHopelessButAPipeIsNot() {
    var cut = SpinecutException.invalid("BAD_COMPRESSION", "it ends too soon");
    Source file = _ -> InputStream.nullInputStream();
    Source pipe = Source.of(InputStream.nullInputStream());
    assertThat(new UnpackedSource(file, _ -> {}).isHopeless(cut)).isTrue();
    assertThat(new UnpackedSource(pipe, _ -> {}).isHopeless(cut)).isFalse();
  }
}

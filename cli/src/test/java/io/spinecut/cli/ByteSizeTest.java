package io.spinecut.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.spinecut.cli.option.ByteSize;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class ByteSizeTest {
  @ParameterizedTest
  @CsvSource({"7,7", "64k,64000", "64KiB,65536", "1.5GB,1500000000", "4 TB,4000000000000"})
  void readsSizes(String text, long bytes) {
    assertThat(new ByteSize().convert(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "GB", "1iB", "1e3", "99999999TB"})
  void refusesOtherText(String text) {
    assertThatExceptionOfType(TypeConversionException.class)
        .isThrownBy(() -> new ByteSize().convert(text));
  }

  @ParameterizedTest
  @CsvSource({"999,999 B", "1000,1.0 KB", "20500000000,20.5 GB"})
  void writesSizes(long bytes, String text) {
    assertThat(ByteSize.format(bytes)).isEqualTo(text);
  }
}

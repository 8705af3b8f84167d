package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SourceRangesTest {
  private record Computed(String settings) implements Source {
    @Override
    public InputStream open(long offset) throws IOException {
      throw new IOException("a sample of a computed source can take seconds");
    }

    @Override
    public OptionalLong size() {
      return OptionalLong.of(1L << 30);
    }

    @Override
    public Optional<String> recipe() {
      return Optional.of(settings);
    }
  }

  @Test
  void aRecipeGivesTheFingerprintWithoutAnyReading() {
    assertThat(fingerprint("seed 1"))
        .isEqualTo(fingerprint("seed 1"))
        .isNotEqualTo(fingerprint("seed 2"));
  }

  private static long fingerprint(String settings) {
    return new SourceRanges(new Computed(settings)).fingerprint();
  }
}

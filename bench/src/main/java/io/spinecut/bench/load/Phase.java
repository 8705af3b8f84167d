package io.spinecut.bench.load;

import io.spinecut.cli.option.UsageException;
import java.util.Arrays;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;

/** When a workload is measured, as the cluster learns from it. */
enum Phase {
  /** Nothing has been asked before, so projections are chosen and built beside the queries. */
  FIRST_HOUR,
  /** Each form has been asked, and the builds that followed have ended. */
  SETTLED;

  static final String DESCRIPTION = "Of first-hour and settled. Default: first-hour.";

  static final class Converter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String word) {
      return Arrays.stream(values())
          .filter(it -> it.toString().equals(word))
          .findFirst()
          .orElseThrow(() -> new UsageException("a phase is first-hour or settled"));
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

package io.spinecut.bench.engine;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code --runs} of a benchmark that reports medians. */
public final class RunsOption {
  @Option(
      names = "--runs",
      paramLabel = "N",
      converter = AtLeastOne.class,
      description = "Timed queries a cell. Default: ${DEFAULT-VALUE}.")
  private int runs;

  public RunsOption(int byDefault) {
    runs = byDefault;
  }

  public int count() {

    return runs;
  }

  static final class AtLeastOne implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      int runs = Integer.parseInt(text);
      if (runs < 1) {
        throw new TypeConversionException("it is at least 1");
      }
      return runs;
    }
  }
}

package io.spinecut.bench.load;

import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import picocli.CommandLine.Option;

/** The {@code --depth} of a benchmark that compares shapes. */
public final class DepthOption {
  @Option(names = "--depth", paramLabel = "N", description = "At most N levels in the deep shapes.")
  private long depth = SyntheticDocument.NATURAL_DEPTH;

  public long of(Shape shape) {
    return shape.isDeep() ? depth : SyntheticDocument.NATURAL_DEPTH;
  }
}

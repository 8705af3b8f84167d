package io.spinecut.synthetic;

/**
 * The text of a deep plain shape, with each block padded by spaces to a length that arithmetic
 * gives, so that a terabyte can be opened anywhere at once. The spaces, about 1% of the text, lie
 * inside a tag or between JSON tokens, where they aren't part of the tree.
 */
final class PaddedSpines {
  /** Over twelve standard deviations of the difference between two blocks' lengths. */
  private static final int SLACK_BYTES = 4_096;

  private final Spines spines;
  private final int stepsPerBlock;
  private final long downBytes;
  private final long upBytes;

  private PaddedSpines(Spines spines, int stepsPerBlock, long downBytes, long upBytes) {
    this.spines = spines;
    this.stepsPerBlock = stepsPerBlock;
    this.downBytes = downBytes;
    this.upBytes = upBytes;
  }

  static SeekableText of(SyntheticDocument document, Spines spines, int stepsPerBlock) {
    // One long spine has whole blocks that only go down, and that only go up.
    BlockText sample =
        new SyntheticDocument(
                document.shape(), document.notation(), 30L * stepsPerBlock, 0, document.seed())
            .text();
    var layout =
        new PaddedSpines(
            spines, stepsPerBlock, sample.length(1), sample.length(sample.blocks() - 3));
    BlockText text = document.text();
    boolean xml = document.notation() == Notation.XML;
    return new SeekableText(
        new BlockText(
            text.blocks(),
            (out, block) -> {
              text.writer().accept(out, block);
              out.padTo(Math.toIntExact(layout.start(block + 1) - layout.start(block)), xml);
            }),
        layout::start);
  }

  private long start(long block) {
    long steps = Math.min(block * stepsPerBlock, spines.allSteps());
    // The step at a spine's bottom writes whole leaves, so it counts as one down and one up.
    long bottoms = spines.bottomsAmong(steps);
    long downs = spines.descentsAmong(steps);
    return share(downs + bottoms, downBytes) + share(steps - downs, upBytes) + block * SLACK_BYTES;
  }

  private long share(long steps, long blockBytes) {
    return steps / stepsPerBlock * blockBytes + steps % stepsPerBlock * blockBytes / stepsPerBlock;
  }
}

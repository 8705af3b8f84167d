package io.spinecut.formats;

import io.spinecut.formats.json.JsonTokenizer;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.xml.XmlTokenizer;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Mismatch;
import io.spinecut.tree.spine.SpinePlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The slices of one source that are known to follow one another from its start. It proves guessed
 * boundaries, and chooses the first error in the file.
 *
 * <p>Add reports in file order until the chain {@linkplain #isComplete is complete}, {@link #plan},
 * seal every chunk, and {@link #finish}. Do so after a syntax error too: an earlier end tag may
 * turn out not to match.
 */
public final class SliceChain {
  private final Format format;
  private final List<DraftReport> drafts = new ArrayList<>();

  /** What to add to each slice's lines, which count from the start of a guessed range. */
  private final List<Long> lineShifts = new ArrayList<>();

  private final List<Long> longStrings = new ArrayList<>();
  private Boundary boundary = Boundary.START;
  private long unusedOffsets;
  private boolean complete;
  private @Nullable SourceError error;

  public SliceChain(Format format) {
    this.format = format;
  }

  /**
   * Adds the next slice, which becomes the next chunk.
   *
   * @return false, adding nothing, if the slice doesn't start at {@link #boundary} or rests on a
   *     wrong guess; the source must then be split again from that boundary
   */
  public boolean add(SliceReport report) {
    if (complete) {
      throw new IllegalStateException("the chain is complete");
    }
    Boundary from = report.from();
    boolean depthFits =
        from.knowsDepth()
            ? from.depth() == boundary.depth()
            : report.closedOuter() < boundary.depth();
    if (from.offset() != boundary.offset() || from.state() != boundary.state() || !depthFits) {
      return false;
    }
    long lineShift = boundary.line() - from.line();
    Boundary to = report.to();
    boundary = to.with(to.line() + lineShift, boundary.depth() + to.depth() - from.depth());
    drafts.add(report.draft());
    longStrings.addAll(report.longStrings());
    lineShifts.add(lineShift);
    SourceError found = report.error();
    error = found == null ? null : found.onLine(found.line() + lineShift);
    complete = report.last() || found != null;
    return true;
  }

  /**
   * Goes on with slices that count offsets and lines their own way. The caller vouches that this is
   * the same place.
   */
  public void renumber(Boundary same) {
    unusedOffsets += same.offset() - boundary.offset();
    boundary = same;
  }

  /** The length of the slices so far. */
  public long bytes() {
    return boundary.offset() - unusedOffsets;
  }

  /** Where the next slice must start. Nothing in it is a guess. */
  public Boundary boundary() {
    return boundary;
  }

  /** Whether the source's last slice, or one with an error, has been added. */
  public boolean isComplete() {
    return complete;
  }

  /** Whether {@link #finish} is sure to throw, so that sealed chunks need not be kept. */
  public boolean isMalformed() {
    return error != null;
  }

  public SpinePlan plan() {
    return plan(0);
  }

  /** The same for a source whose nodes will lie so much deeper in another document. */
  public SpinePlan plan(long outerDepth) {
    if (!complete) {
      throw new IllegalStateException("the chain isn't complete");
    }
    return SpinePlan.of(drafts, outerDepth);
  }

  /**
   * The version's manifest.
   *
   * @param sealed the report of every chunk, in order
   * @throws io.spinecut.tree.error.SpinecutException with the first error in the file, if there is
   *     one
   */
  public Manifest finish(SpinePlan plan, List<ChunkReport> sealed) {
    SourceError first = error;
    for (ChunkReport chunk : sealed) {
      Mismatch mismatch = chunk.mismatch();
      // On a tie the syntax error came of a wrong assumption, and the mismatch is the real cause.
      if (mismatch != null && (first == null || mismatch.offset() <= first.offset())) {
        first =
            format == Format.XML
                ? XmlTokenizer.explain(mismatch)
                : JsonTokenizer.explain(mismatch, longStrings);
        first = first.onLine(first.line() + lineShifts.get(mismatch.chunk()));
      }
    }
    if (first != null) {
      boolean hasLines = format == Format.JSONL && boundary.offset() > 0;
      throw (hasLines ? first.withSkipHint() : first).toException();
    }
    return Manifest.of(plan, sealed, format.toString(), bytes());
  }
}

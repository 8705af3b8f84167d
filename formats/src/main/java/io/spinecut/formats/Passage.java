package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.json.JsonSkimmer;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.xml.XmlHeader;
import io.spinecut.formats.xml.XmlSkimmer;
import io.spinecut.results.rows.Buffer;
import java.util.Arrays;
import java.util.List;

/**
 * One slice of a text that is written in many places at once, in UTF-8 and without a DTD. Nobody
 * knows its offset or its depth until the slices before it have been {@linkplain #following put in
 * order}. XML is cut between tags, JSON Lines between lines, and JSON after an opening bracket or a
 * value.
 *
 * @param text is taken over, and extended
 * @param before the byte that precedes it, which matters only in JSON
 * @param descent how many more elements or brackets are open after it than before
 */
public record Passage(
    Format format, Buffer text, int number, boolean isLast, int before, long descent) {
  /** So much room after the text saves copying it. */
  public static final int SPARE_BYTES = SourceSlice.LOOKAHEAD + Bytes.PADDING;

  public Prolog prolog() {
    return new Prolog(format, UTF_8, XmlHeader.NONE);
  }

  /** Its number stands in for its offset. Call it once. */
  public SourceSlice toSlice() {
    int length = text.size();
    long depth =
        number == 0 || format == Format.JSONL ? 0 : isLast ? -descent : Boundary.UNKNOWN_DEPTH;
    Boundary from =
        number == 0 ? Boundary.START : Boundary.guessed(number, depth, stateAfter(before));
    Boundary to =
        Boundary.guessed(
            (long) number + length, depth + descent, stateAfter(text.bytes()[length - 1]));
    var _ = text.extend(SPARE_BYTES);
    Arrays.fill(text.bytes(), length, text.size(), (byte) 0);
    if (!isLast) {
      Arrays.fill(text.bytes(), length, length + SourceSlice.LOOKAHEAD, follower());
    }
    var ending = isLast ? SourceSlice.Ending.END_OF_INPUT : SourceSlice.Ending.CUT;
    return new SourceSlice(text.bytes(), 0, length, from, to, ending, Integer.MAX_VALUE);
  }

  private int stateAfter(int last) {
    return switch (format) {
      case XML -> XmlSkimmer.ROOT_SEEN;
      case JSON -> last == '[' ? JsonSkimmer.AFTER_OPEN : JsonSkimmer.AFTER_VALUE;
      case JSONL -> JsonSkimmer.AT_TOP;
    };
  }

  /** A byte that may follow any cut, and that stops a tokenizer. */
  private byte follower() {
    return switch (format) {
      case XML -> '<';
      case JSON -> ']';
      case JSONL -> '\n';
    };
  }

  /** A passage's report, moved to where the one before it ends. */
  public static SliceReport following(Boundary end, SliceReport report) {
    long shift = end.offset() - report.from().offset();
    return new SliceReport(
        shifted(report.from(), shift),
        shifted(report.to(), shift),
        report.last(),
        report.closedOuter(),
        report.draft(),
        report.error(),
        List.of());
  }

  private static Boundary shifted(Boundary place, long shift) {
    return Boundary.guessed(place.offset() + shift, place.depth(), place.state());
  }
}

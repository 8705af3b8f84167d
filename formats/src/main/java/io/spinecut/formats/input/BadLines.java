package io.spinecut.formats.input;

import io.spinecut.formats.source.SourceError;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;

/** Refuses the first malformed record, or else counts them all. */
final class BadLines {
  private final boolean skip;
  private final List<SkippedLines.Line> first = new ArrayList<>();
  private String source = "";
  private long count;
  private String firstCode = "";
  private String firstCause = "";
  private boolean anyGood;

  BadLines(boolean skip) {
    this.skip = skip;
  }

  void enter(String name) {
    source = name;
  }

  void good() {
    anyGood = true;
  }

  void bad(long line, String code, String cause) {
    if (!skip) {
      throw refusal(line, code, SourceError.withSkipHint(cause));
    }
    if (count++ == 0) {
      firstCode = code;
      firstCause = cause;
    }
    if (first.size() < SkippedLines.LISTED) {
      first.add(new SkippedLines.Line(source, line));
    }
  }

  static SpinecutException refusal(long line, String code, String cause) {
    return SpinecutException.invalid(code, "Line " + line + ": " + cause);
  }

  boolean areAll() {
    return count > 0 && !anyGood;
  }

  /** Sources with nothing but bad lines are in another format, and mustn't empty a document. */
  void requireAnyGood() {
    if (areAll()) {
      String cause = firstCause + "; no line is well-formed, so nothing is stored";
      SkippedLines.Line line = first.getFirst();
      throw Origins.named(line.source(), refusal(line.line(), firstCode, cause));
    }
  }

  SkippedLines report() {
    return new SkippedLines(count, first, firstCause);
  }
}

package io.spinecut.query.regex;

import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists what a pattern's matches capture. The pattern doesn't match the empty string.
 *
 * @param group 0 for the whole match, or {@link #ALL_GROUPS}
 * @param outermost whether to leave out the groups that lie inside others
 */
public record Captures(Regex regex, int group, boolean outermost) {
  public static final int ALL_GROUPS = -1;

  /** A group that took no part in a match gives nothing. */
  public List<String> in(Slice text) {
    int first = group == ALL_GROUPS ? 1 : group;
    int last = group == ALL_GROUPS ? regex.groups : Math.min(group, regex.groups);
    Searcher searcher = regex.searcher();
    List<String> found = new ArrayList<>();
    Slice part = new Slice();
    for (int from = text.start();
        group == 0 ? searcher.find(text, from) : searcher.findWithGroups(text, from);
        from = searcher.matchEnd()) {
      for (int at = first; at <= last; at++) {
        if (searcher.groupStart(at) >= 0 && (!outermost || regex.grouped.hasOutermost(at))) {
          part.set(text.bytes(), searcher.groupStart(at), searcher.groupEnd(at));
          Heap.expect(BYTES_PER_CAPTURE + 2L * part.length());
          found.add(part.toString());
        }
      }
    }
    return found;
  }

  private static final int BYTES_PER_CAPTURE = 80;
}

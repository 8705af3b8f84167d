package io.spinecut.query.regex;

import io.spinecut.query.kernel.TextChange;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.GrowingBytes;
import java.util.ArrayList;
import java.util.List;

/** What {@code replace} does with one pattern, which doesn't match the empty string. */
public final class Replacement implements TextChange {
  private final Regex regex;

  /** There is one before each of the groups, and one after the last. */
  private final List<Slice> texts = new ArrayList<>();

  private final int[] groups;
  private final boolean needsGroups;

  /** Refuses a replacement that is malformed. */
  public Replacement(Regex regex, String written) {
    this.regex = regex;
    List<Integer> named = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < written.length(); at++) {
      char next = written.charAt(at);
      if (regex.flags.quoted() || (next != '\\' && next != '$')) {
        text.append(next);
      } else if (next == '\\' && isOneOf("\\$", written, at + 1)) {
        text.append(written.charAt(++at));
      } else if (next == '$' && namesGroup(0, written, at + 1)) {
        int group = 0;
        while (namesGroup(group, written, at + 1)) {
          group = 10 * group + written.charAt(++at) - '0';
        }
        named.add(group);
        texts.add(Slice.of(text.toString()));
        text.setLength(0);
      } else {
        throw Regex.bad(
            "in a replacement, '$' takes the number of a group, and '\\' takes '$' or '\\'");
      }
    }
    texts.add(Slice.of(text.toString()));
    groups = named.stream().mapToInt(Integer::intValue).toArray();
    needsGroups = named.stream().anyMatch(group -> group > 0);
  }

  /** Whether a group's number goes on with another digit. Any that would name no group is text. */
  private boolean namesGroup(int before, String written, int at) {
    return isOneOf("0123456789", written, at)
        && 10 * before + written.charAt(at) - '0' <= regex.groups;
  }

  /** At most how many times as many characters it makes of a text. */
  public long growth() {
    long written = texts.stream().mapToLong(Slice::codePoints).sum();
    return Math.max(1, groups.length + Math.ceilDiv(written, Math.max(1, regex.term.shortest())));
  }

  private static boolean isOneOf(String characters, String written, int at) {
    return at < written.length() && characters.indexOf(written.charAt(at)) >= 0;
  }

  @Override
  public void apply(Slice text) {
    replace(text, Integer.MAX_VALUE);
  }

  /** The same change, which stops anywhere once its result has more than so many bytes. */
  public TextChange upTo(int bytes) {
    return text -> replace(text, bytes);
  }

  private void replace(Slice text, int most) {
    Searcher searcher = regex.searcher();
    if (!find(searcher, text, text.start())) {
      return;
    }
    if (keepsOnePart(searcher, text)) {
      return;
    }
    GrowingBytes result = searcher.result;
    result.reset();
    int from = text.start();
    do {
      result.write(text.bytes(), from, searcher.matchStart() - from);
      for (int at = 0; at < texts.size() && result.size() <= most; at++) {
        result.write(texts.get(at).bytes(), 0, texts.get(at).length());
        int start = at < groups.length ? searcher.groupStart(groups[at]) : -1;
        if (start >= 0) {
          result.write(text.bytes(), start, searcher.groupEnd(groups[at]) - start);
        }
      }
      from = searcher.matchEnd();
    } while (result.size() <= most && find(searcher, text, from));
    result.write(text.bytes(), from, text.end() - from);
    text.set(result.toByteArray(), 0, result.size());
  }

  /** Narrows the text, if its first match is its last, and leaves just one part of it. */
  private boolean keepsOnePart(Searcher searcher, Slice text) {
    if (searcher.matchEnd() < text.end()
        || texts.getFirst().length() + texts.getLast().length() > 0) {
      return false;
    }
    if (groups.length == 0) {
      text.set(text.bytes(), text.start(), searcher.matchStart());
      return true;
    }
    boolean isGroup =
        groups.length == 1
            && searcher.matchStart() == text.start()
            && searcher.groupStart(groups[0]) >= 0;
    if (isGroup) {
      text.set(text.bytes(), searcher.groupStart(groups[0]), searcher.groupEnd(groups[0]));
    }
    return isGroup;
  }

  private boolean find(Searcher searcher, Slice text, int from) {
    return needsGroups ? searcher.findWithGroups(text, from) : searcher.find(text, from);
  }
}

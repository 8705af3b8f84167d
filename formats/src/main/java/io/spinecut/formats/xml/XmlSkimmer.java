package io.spinecut.formats.xml;

import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Skimmer;
import io.spinecut.tree.bits.Characters;
import org.jspecify.annotations.Nullable;

/**
 * Skims XML. Outside comments, CDATA sections and processing instructions every {@code <} starts a
 * tag, because an attribute value can't hold one. So blocks of 64 bytes are counted by masks, with
 * no regard to quotes, and only those three constructs and a stray {@code >} need a closer look.
 *
 * <p>A cut falls before a start tag, before an end tag that doesn't end a leaf, or far into a long
 * text, comment or processing instruction. Far past the target it falls before or after any tag, so
 * only what the tokenizer refuses as too long is without a cut.
 */
public final class XmlSkimmer implements Skimmer {
  static final int BETWEEN_NODES = 0;
  static final int IN_TEXT = 1;
  static final int IN_CDATA = 2;
  static final int IN_COMMENT = 3;
  static final int IN_INSTRUCTION = 4;

  /** Added to the lexical state once the root element has begun. */
  public static final int ROOT_SEEN = 8;

  private final Dtd dtd;
  private final long mostNodes;
  private long tags;
  private int lexical;
  private boolean rootSeen;
  private long depth;

  /** A slice ends early once it has about {@code mostNodes} tags. */
  public XmlSkimmer(Dtd dtd, long mostNodes) {
    this.mostNodes = mostNodes;
    this.dtd = dtd;
  }

  @Override
  public int findCut(byte[] bytes, int start, int aim, int limit, int from, long fromDepth) {
    int target = aim;
    tags = 0;
    lexical = from & ~ROOT_SEEN;
    rootSeen = from >= ROOT_SEEN;
    depth = fromDepth;
    int lastMarkup = Bytes.lastIndexOf(bytes, start, target, '<');
    boolean inLeaf = true;
    int valueStart = start;
    int at = start;
    while (at < limit) {
      boolean inContent = lexical <= IN_TEXT;
      if (tags > mostNodes) {
        target = Math.min(target, at);
      } else if (inContent && lastMarkup - at >= Block.BYTES) {
        at = skimBlocks(bytes, at, lastMarkup);
        valueStart = at;
      }
      int stop = Bytes.indexOf(bytes, at, limit, terminator(lexical));
      int earliest = Math.max(target, valueStart + Limits.UNCUT_VALUE_BYTES);
      for (int cut = Math.max(at, earliest); cut < stop; cut++) {
        if (inContent ? canCutText(bytes, at, cut) : canCutSection(bytes, cut)) {
          if (inContent) {
            lexical =
                bytes[cut] == '&' && dtd.lead(bytes, cut) == Dtd.Lead.NODE
                    ? BETWEEN_NODES
                    : IN_TEXT;
          }
          return cut;
        }
      }
      if (stop == limit) {
        break;
      }
      if (!inContent) {
        at = stop + terminator(lexical).length();
        inLeaf = lexical == IN_CDATA;
        valueStart = inLeaf ? valueStart : at;
        lexical = BETWEEN_NODES;
        continue;
      }
      lexical = BETWEEN_NODES;
      byte kind = bytes[stop + 1];
      int far = target + Limits.UNCUT_VALUE_BYTES;
      tags++;
      if (Bytes.startsWith(bytes, stop, "<![CDATA[")) {
        lexical = IN_CDATA;
        at = stop + 9;
      } else if (kind == '?' || Bytes.startsWith(bytes, stop, "<!--")) {
        if (stop >= far) {
          return stop;
        }
        lexical = kind == '?' ? IN_INSTRUCTION : IN_COMMENT;
        at = kind == '?' ? instructionContent(bytes, stop, limit) : stop + 4;
        valueStart = at;
      } else {
        if (stop >= (kind == '/' && inLeaf ? far : target)) {
          return stop;
        }
        int close = tagEnd(bytes, stop, limit);
        inLeaf = kind != '/' && bytes[close - 1] != '/';
        depth += kind == '/' ? -1 : inLeaf ? 1 : 0;
        rootSeen = true;
        if (close >= far && close + 1 < limit && bytes[close] == '>') {
          return close + 1;
        }
        at = close;
        valueStart = at;
      }
    }
    return -1;
  }

  private static int instructionContent(byte[] bytes, int open, int limit) {
    int at = open + 2;
    while (at < limit && bytes[at] != '?' && !Characters.isSpace(bytes[at])) {
      at++;
    }
    return Bytes.skipSpace(bytes, at);
  }

  static String terminator(int lexical) {
    return switch (lexical) {
      case IN_CDATA -> "]]>";
      case IN_COMMENT -> "-->";
      case IN_INSTRUCTION -> "?>";
      default -> "<";
    };
  }

  /** Counts the tags before {@code to}, which holds a {@code <}, or before any other markup. */
  private int skimBlocks(byte[] bytes, int from, int to) {
    int stop = to;
    long level = 0;
    long counted = tags;
    long inTag = 0;
    int lastOpen = -1;
    int checkedOpen = -1;
    for (int at = from; at < stop; at += Block.BYTES) {
      long opens = Block.mask(bytes, at, '<');
      long closes = Block.mask(bytes, at, '>');
      long beforeSlash = Block.mask(bytes, at + 1, '/');
      long special = opens & (Block.mask(bytes, at + 1, '!') | Block.mask(bytes, at + 1, '?'));
      special |= counted > mostNodes ? opens : 0;
      if (special != 0) {
        stop = Math.min(stop, at + Long.numberOfTrailingZeros(special));
      }
      long wanted = Block.before(at, stop);
      opens &= wanted;
      closes &= wanted;
      // Adding carries each '<' forward to the next angle bracket.
      long firstCloses = (~(opens | closes) + (opens << 1 | inTag)) & closes;
      long afterSlash = beforeSlash << 2 | (bytes[at] == '/' ? 2 : 0);
      afterSlash |= at > from && bytes[at - 1] == '/' ? 1 : 0;
      level += Long.bitCount(opens) - 2 * Long.bitCount(opens & beforeSlash);
      level -= Long.bitCount(firstCloses & afterSlash);
      for (long stray = closes & ~firstCloses; stray != 0; stray &= stray - 1) {
        long earlier = opens & ((stray & -stray) - 1);
        int open = earlier == 0 ? lastOpen : at + 63 - Long.numberOfLeadingZeros(earlier);
        if (open > checkedOpen) {
          level += correction(bytes, open, stop);
          checkedOpen = open;
        }
      }
      inTag = (opens | closes) == 0 ? inTag : Long.compareUnsigned(opens, closes) > 0 ? 1 : 0;
      lastOpen = opens == 0 ? lastOpen : at + 63 - Long.numberOfLeadingZeros(opens);
      counted += Long.bitCount(opens);
    }
    depth += level;
    rootSeen |= counted > tags;
    tags = counted;
    return stop;
  }

  /** Mends the depth for a tag whose first {@code >} may have been inside an attribute value. */
  private static int correction(byte[] bytes, int open, int limit) {
    boolean countedEmpty = bytes[Bytes.indexOf(bytes, open, limit, '>') - 1] == '/';
    boolean empty = bytes[tagEnd(bytes, open, limit) - 1] == '/';
    return (countedEmpty ? 1 : 0) - (empty ? 1 : 0);
  }

  /** Where the tag's {@code >} is; failing that, the next {@code <} or the limit. */
  private static int tagEnd(byte[] bytes, int open, int limit) {
    byte quote = 0;
    for (int at = open + 1; at < limit; at++) {
      byte next = bytes[at];
      if (next == '<' || (next == '>' && quote == 0)) {
        return at;
      }
      if (quote == 0 ? next == '"' || next == '\'' : next == quote) {
        quote ^= next;
      }
    }
    return limit;
  }

  /** What follows a cut in text must yield a character or a node, or an empty text could result. */
  private boolean canCutText(byte[] bytes, int textStart, int cut) {
    if (!canCutSection(bytes, cut)) {
      return false;
    }
    if (bytes[cut] == '&') {
      return dtd.lead(bytes, cut) != Dtd.Lead.UNKNOWN;
    }
    int earliest = Math.max(textStart, cut - Limits.NAME_BYTES - 2);
    int reference = Bytes.lastIndexOf(bytes, earliest, cut, '&');
    return reference < 0 || Bytes.indexOf(bytes, reference, cut, ';') < cut;
  }

  private static boolean canCutSection(byte[] bytes, int cut) {
    return !Characters.isContinuation(bytes[cut])
        && !(bytes[cut] == '\n' && bytes[cut - 1] == '\r');
  }

  @Override
  public int state() {
    return lexical | (rootSeen ? ROOT_SEEN : 0);
  }

  @Override
  public boolean isInValue() {
    return lexical != BETWEEN_NODES;
  }

  @Override
  public long depth() {
    return depth;
  }

  /** Takes the window to start in content, unless something ends in it that didn't begin there. */
  @Override
  public @Nullable Boundary guess(byte[] window, int length, long offset) {
    int start = 0;
    for (String[] section : new String[][] {{"<![CDATA[", "]]>"}, {"<!--", "-->"}}) {
      int end = Bytes.indexOf(window, 0, length, section[1]);
      if (end < length && Bytes.indexOf(window, 0, end, section[0]) == end) {
        start = Math.max(start, end);
      }
    }
    start = Bytes.indexOf(window, start, length, '<');
    int cut = start < length ? findCut(window, start, start + 1, length, ROOT_SEEN, 0) : -1;
    return cut < 0 || lexical != BETWEEN_NODES
        ? null
        : Boundary.guessed(offset + cut, Boundary.UNKNOWN_DEPTH, ROOT_SEEN);
  }
}

package io.spinecut.formats.xml;

import static io.spinecut.formats.xml.XmlCharacters.SYNTAX;
import static io.spinecut.formats.xml.XmlCharacters.expected;
import static io.spinecut.formats.xml.XmlSkimmer.IN_CDATA;
import static io.spinecut.formats.xml.XmlSkimmer.IN_COMMENT;
import static io.spinecut.formats.xml.XmlSkimmer.IN_INSTRUCTION;
import static io.spinecut.formats.xml.XmlSkimmer.IN_TEXT;
import static io.spinecut.formats.xml.XmlSkimmer.ROOT_SEEN;

import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Tokenizer;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.spine.Mismatch;
import io.spinecut.tree.write.RowCursor;
import io.spinecut.tree.write.Successors;
import io.spinecut.tree.write.TokenSink;
import java.nio.charset.Charset;

/**
 * Tokenizes a slice of XML 1.0. Methods take the bytes they read, because an entity's text goes
 * through the same code; that is the only recursion, and it is limited.
 */
public final class XmlTokenizer extends Tokenizer {
  private static final String MISMATCH = "MISMATCHED_TAG";
  private static final int ELEMENT = RowCursor.tag(JsonType.NONE);

  private final XmlHeader header;
  private final References references;
  private final AttributeReader attributes;
  private final TextCopier texts;
  private final References.Expansion expansion = this::entityContent;
  private final boolean hasDeclarations;
  private boolean rootSeen;

  /** Elements open in this slice that the entity being read may not close. */
  private int openedOutsideEntity;

  /** The start tag in which {@link #ordinaryNodes} stopped, or -1, and its attributes' bytes. */
  private int unfinishedTag = -1;

  private int unfinishedBytes;
  private int uncutStart;
  private int uncutEnd = -1;

  public XmlTokenizer(SourceSlice slice, Charset charset, XmlHeader header, TokenSink sink) {
    super(slice, charset, sink);
    this.header = header;
    hasDeclarations = header.dtd().hasAttributes();
    references = new References(header.dtd(), slice);
    attributes = new AttributeReader(sink, header.dtd(), references);
    texts = new TextCopier(slice, sink.longestValue(), references);
    rootSeen = slice.from().state() >= ROOT_SEEN;
  }

  /** Words what sealing found just as a mismatch within one slice is worded. */
  public static SourceError explain(Mismatch mismatch) {
    String cause = mismatchCause(mismatch.open().name(), mismatch.expected().name());
    return new SourceError(MISMATCH, mismatch.offset(), mismatch.line(), cause);
  }

  private static String mismatchCause(String open, String close) {
    return "the end tag </%s> doesn't match the start tag <%s>"
        .formatted(Malformed.quote(close), Malformed.quote(open));
  }

  @Override
  protected void tokenize() {
    byte[] in = slice.bytes();
    int end = slice.end();
    int at = slice.start() + (slice.isFirst() ? header.declarationEnd() : 0);
    int lexical = slice.from().state() & ~ROOT_SEEN;
    if (lexical == IN_COMMENT || lexical == IN_INSTRUCTION) {
      pending.resume(lexical == IN_COMMENT ? NodeKind.COMMENT : NodeKind.PROCESSING_INSTRUCTION);
    } else if (lexical >= IN_TEXT && depth() > 0) {
      pending.resume(NodeKind.TEXT);
    }
    content(in, lexical > IN_TEXT ? section(in, at, end, lexical) : at, end);
    if (slice.isLast()) {
      if (depth() != 0 || !rootSeen) {
        String cause = rootSeen ? "with elements still open: " + depth() : "without a root element";
        throw new Malformed(end, "TRUNCATED", "the input ends " + cause);
      }
      return;
    }
    lexical = slice.to().state() & ~ROOT_SEEN;
    if (lexical > IN_TEXT || (lexical == IN_TEXT && depth() > 0)) {
      pending.suspend();
    } else {
      pending.finish();
    }
  }

  private void content(byte[] in, int from, int end) {
    int at = from;
    while (at < end) {
      if (!pending.isStarted() && depth() > 0 && !references.inEntity()) {
        RowCursor rows = borrowCursor();
        at = ordinaryNodes(in, at, end, rows);
        returnCursor(rows);
      }
      if (unfinishedTag >= 0) {
        at = tag(in, unfinishedTag, at);
      } else if (at >= end) {
        return;
      } else if (in[at] != '<') {
        at = opened > 0 || depth() > 0 ? text(in, at, end) : spaceOutsideRoot(in, at, end);
      } else if (in[at + 1] == '!' || in[at + 1] == '?') {
        at = otherMarkup(in, at, end);
      } else {
        pending.finish();
        at = tag(in, at, at);
      }
    }
  }

  /**
   * Reads on for as long as tokens are well-formed and of the commonest forms, and returns where it
   * stopped. A name that the sink knows has been checked before.
   */
  private int ordinaryNodes(byte[] in, int from, int end, RowCursor rows) {
    int at = from;
    while (at < end && rows.hasRoom()) {
      if (in[at] != '<') {
        int stop = ordinaryText(in, at, rows);
        if (stop < 0) {
          break;
        }
        at = stop;
        continue;
      }
      if (in[at + 1] == '/') {
        int stop = ordinaryEndTag(in, at, rows);
        if (stop < 0) {
          break;
        }
        at = stop;
        continue;
      }
      int stop = XmlCharacters.likelyNameEnd(in, at + 1);
      int label = label(ELEMENT, in, at + 1, stop, rows);
      if (label == RowCursor.UNKNOWN
          || (hasDeclarations && !header.dtd().attributesOf(in, at + 1, stop).isEmpty())) {
        break;
      }
      rows.row(label, stop - (at + 1));
      stop = in[stop] == '>' ? stop : ordinaryAttributes(in, stop, label, rows);
      if (in[stop] == '/' && in[stop + 1] == '>') {
        at = stop + 2;
        continue;
      }
      rows.open();
      if (in[stop] != '>') {
        unfinishedTag = at;
        return stop;
      }
      at = stop + 1;
    }
    return at;
  }

  private static int label(int tag, byte[] in, int name, int nameEnd, RowCursor rows) {
    return nameEnd - name < 8
        ? rows.label(tag, RowCursor.shortName(Bytes.word(in, name), nameEnd - name))
        : rows.label(tag, in, name, nameEnd);
  }

  /** Reads a text, and the end tag too if it is a leaf's. Returns -1 if it isn't ordinary. */
  private int ordinaryText(byte[] in, int from, RowCursor rows) {
    long word = Bytes.word(in, from);
    int length = XmlCharacters.shortTextLength(word);
    boolean isShort = length < 8 && in[from + length] == '<';
    int stop = isShort ? from + length : texts.copy(in, from, '<', rows);
    if (stop < 0 || stop >= slice.end() || in[stop + 1] == '!') {
      return -1;
    }
    int leafEnd = in[stop + 1] == '/' && rows.canCloseLeaf() ? endOfMatch(in, stop, rows) : -1;
    int label = leafEnd < 0 ? RowCursor.TEXT : rows.innermost();
    if (leafEnd < 0) {
      rows.row(label, 0);
    } else {
      rows.close();
    }
    if (isShort) {
      rows.shortCell(label, 0, word, length);
    } else {
      rows.written(label, 0, texts.length());
    }
    return Math.max(stop, leafEnd);
  }

  /** Where an end tag ends if it is the innermost element's, and otherwise -1. */
  private static int endOfMatch(byte[] in, int open, RowCursor rows) {
    int length = rows.matchInnermost(in, open + 2);
    return length >= 0 && in[open + 2 + length] == '>' ? open + 3 + length : -1;
  }

  /** Returns where the tag ends, or -1 if it isn't ordinary. */
  private static int ordinaryEndTag(byte[] in, int open, RowCursor rows) {
    if (rows.canClose()) {
      int end = endOfMatch(in, open, rows);
      if (end >= 0) {
        rows.closeMixed();
      }
      return end;
    }
    int name = open + 2;
    int stop = XmlCharacters.likelyNameEnd(in, name);
    return in[stop] == '>'
            && rows.closeOuter(label(ELEMENT, in, name, stop, rows), stop - name, open)
        ? stop + 1
        : -1;
  }

  /** Returns where the ordinary ones end. */
  private int ordinaryAttributes(byte[] in, int from, int element, RowCursor rows) {
    int previous = element;
    long seen = 0;
    int bytes = 0;
    int at = from;
    while (Characters.isSpace(in[at]) && at - from < Limits.MARKUP_BYTES / 2 && rows.hasRoom()) {
      long guess = rows.successors.find(previous, in, at);
      guess = guess == Successors.NONE ? attributeName(in, at, previous, rows) : guess;
      int label = Successors.label(guess);
      if (guess == Successors.NONE || ((seen >>> label & 1) != 0 && rows.hasCell(label))) {
        int next = pastSpace(in, at);
        at = in[next] == '/' ? next : at;
        break;
      }
      int nameBytes = Successors.nameBytes(guess);
      int value = at + Successors.length(guess);
      int quote = in[value - 1];
      long word = Bytes.word(in, value);
      int length = (byte) word > '9' ? 0 : RowCursor.integerLength(word);
      int close = value + length;
      if (length > 0 && in[close] == quote) {
        rows.integer(label, nameBytes, word, length);
      } else {
        length = XmlCharacters.shortValueLength(word, quote);
        boolean isShort = length < 8 && in[value + length] == quote;
        close = isShort ? value + length : texts.copy(in, value, quote, rows);
        if (close < 0) {
          break;
        } else if (isShort) {
          rows.shortCell(label, nameBytes, word, length);
        } else {
          length = texts.length();
          rows.written(label, nameBytes, length);
        }
      }
      seen |= 1L << label;
      bytes += nameBytes + length;
      previous = label;
      at = close + 1;
    }
    unfinishedBytes = bytes;
    return at;
  }

  /** Reads from a space to past the opening quote. It gives no guess unless that is ordinary. */
  private static long attributeName(byte[] in, int space, int previous, RowCursor rows) {
    int name = pastSpace(in, space);
    int equals = XmlCharacters.likelyNameEnd(in, name);
    int quote = in[equals + 1];
    int label = label(RowCursor.ATTRIBUTE, in, name, equals, rows);
    return label == RowCursor.UNKNOWN || in[equals] != '=' || (quote != '"' && quote != '\'')
        ? Successors.NONE
        : rows.successors.learn(previous, in, space, equals + 2 - space, label, equals - name);
  }

  private static int pastSpace(byte[] in, int space) {
    return in[space + 1] > ' ' ? space + 1 : Bytes.skipIndent(in, space, /* lineFeeds= */ true);
  }

  private void entityContent(byte[] text, int length) {
    int enclosing = openedOutsideEntity;
    openedOutsideEntity = opened;
    content(text, 0, length);
    if (opened != openedOutsideEntity) {
      throw new Malformed(0, SYNTAX, "an element starts and doesn't end");
    }
    openedOutsideEntity = enclosing;
  }

  /** Reads a tag, or the rest of a start tag. */
  private int tag(byte[] in, int open, int from) {
    int end;
    try {
      end =
          from > open
              ? restOfTag(in, from)
              : in[open + 1] == '/' ? endTag(in, open) : startTag(in, open);
    } catch (Malformed failure) {
      throw isTooLong(in, open, failure.place()) ? tagTooLong(open) : failure;
    }
    if (isTooLong(in, open, end)) {
      throw tagTooLong(open);
    }
    return end;
  }

  private boolean isTooLong(byte[] in, int open, int end) {
    return end - open > Limits.MARKUP_BYTES
        && (!isUtf8 || Limits.countedBytes(in, open, end) > Limits.MARKUP_BYTES);
  }

  private static Malformed tagTooLong(int open) {
    return new Malformed(open, "TOO_LONG", "a tag is longer than 16 MiB");
  }

  private int startTag(byte[] in, int open) {
    int nameEnd = XmlCharacters.nameEnd(in, open + 1);
    if (opened == 0 && depth() == 0) {
      if (rootSeen) {
        throw new Malformed(open, SYNTAX, "a second root element starts; XML allows only one");
      }
      rootSeen = true;
    }
    sink.openElement(in, open + 1, nameEnd, JsonType.NONE);
    return endOfStartTag(in, attributes.read(in, open + 1, nameEnd));
  }

  private int restOfTag(byte[] in, int from) {
    unfinishedTag = -1;
    opened--;
    return endOfStartTag(in, attributes.resume(in, from, unfinishedBytes));
  }

  private int endOfStartTag(byte[] in, int at) {
    if (in[at] == '>') {
      opened++;
      return at + 1;
    }
    if (in[at + 1] != '>') {
      throw expected(in, at + 1, "'>'");
    }
    sink.closeNode();
    return at + 2;
  }

  private int endTag(byte[] in, int open) {
    int name = open + 2;
    int nameEnd = XmlCharacters.nameEnd(in, name);
    int close = Bytes.skipSpace(in, nameEnd);
    if (in[close] != '>') {
      throw expected(in, close, "'>'");
    }
    if (opened > openedOutsideEntity && sink.innermostIsNamed(in, name, nameEnd)) {
      sink.closeNode();
      opened--;
    } else if (opened > openedOutsideEntity) {
      String cause = mismatchCause(sink.innermost().name(), Malformed.quote(in, name, nameEnd));
      throw new Malformed(open, MISMATCH, cause);
    } else if (references.inEntity() || depth() <= 0) {
      String cause = "the end tag </" + Malformed.quote(in, name, nameEnd) + "> has no start tag";
      throw new Malformed(open, MISMATCH, cause);
    } else {
      locator.moveTo(open);
      sink.closeOuter(
          NodeKind.ELEMENT, JsonType.NONE, in, name, nameEnd, locator.offset(), locator.line());
      closedOuter++;
    }
    return close + 1;
  }

  private int text(byte[] in, int from, int end) {
    int added = from;
    int at = from;
    while (at < end) {
      at = XmlCharacters.plainTextEnd(in, at);
      byte next = in[at];
      if (next == '<' || at >= end) {
        break;
      }
      if (next == '&' || next == '\r') {
        pending.add(in, added, at);
        at = next == '&' ? reference(in, at) : carriageReturn(in, at);
        added = at;
      } else if (next == ']' && Bytes.startsWith(in, at, "]]>")) {
        throw new Malformed(at, SYNTAX, "text may not hold ']]>'; write ']]&gt;'");
      } else {
        at = skipCharacter(in, at, end);
      }
    }
    at = Math.min(at, end);
    if (at < end && !pending.isStarted() && in[at + 1] != '!') {
      sink.text(in, added, at);
    } else {
      pending.add(in, added, at);
    }
    return at;
  }

  private static int skipCharacter(byte[] in, int at, int end) {
    if (in[at] < 0) {
      return XmlCharacters.skipWide(in, at, end);
    }
    if (in[at] < ' ' && !Characters.isSpace(in[at])) {
      throw XmlCharacters.illegal(in, at);
    }
    return at + 1;
  }

  private int carriageReturn(byte[] in, int at) {
    if (references.inEntity()) {
      pending.addCodePoint('\r');
    } else if (in[at + 1] != '\n') {
      pending.addCodePoint('\n');
    }
    return at + 1;
  }

  private int reference(byte[] in, int ampersand) {
    int codePoint = references.character(in, ampersand);
    if (codePoint == References.ENTITY) {
      if (references.expand(in, ampersand, expansion).lead() == Dtd.Lead.UNKNOWN) {
        extendUncutRun(ampersand, references.end());
      }
    } else {
      pending.addCodePoint(codePoint);
    }
    return references.end();
  }

  /** The skimmer can't cut such a run, so every slice that meets one sees it from its start. */
  private void extendUncutRun(int from, int to) {
    if (references.inEntity()) {
      return;
    }
    uncutStart = from == uncutEnd ? uncutStart : from;
    uncutEnd = to;
    if (to - uncutStart > Limits.MARKUP_BYTES) {
      throw new Malformed(
          uncutStart,
          "TOO_LONG",
          "more than 16 MiB in a row of empty CDATA sections, or of entities that are empty or start with CDATA or another entity");
    }
  }

  private int spaceOutsideRoot(byte[] in, int from, int end) {
    int at = Math.min(Bytes.skipSpace(in, from), end);
    if (at < end && in[at] != '<') {
      String hint = rootSeen || (in[at] != '{' && in[at] != '[') ? "" : "; for JSON give --format";
      String found = Malformed.describe(in, at);
      throw new Malformed(at, SYNTAX, "found " + found + " outside the root element" + hint);
    }
    return at;
  }

  private int otherMarkup(byte[] in, int open, int end) {
    if (Bytes.startsWith(in, open, "<![CDATA[")) {
      if (depth() <= 0) {
        throw new Malformed(open, SYNTAX, "found a CDATA section outside the root element");
      }
      if (Bytes.startsWith(in, open + 9, "]]>")) {
        extendUncutRun(open, open + 12);
      }
      return section(in, open + 9, end, IN_CDATA);
    }
    pending.finish();
    if (in[open + 1] == '?') {
      return instruction(in, open, end);
    }
    if (Bytes.startsWith(in, open, "<!--")) {
      pending.begin(NodeKind.COMMENT, in, 0, 0);
      return section(in, open + 4, end, IN_COMMENT);
    }
    if (slice.isFirst()
        && !references.inEntity()
        && open - slice.start() == header.doctypeStart()) {
      return slice.start() + header.end();
    }
    throw new Malformed(
        open, SYNTAX, "'<!' must start a comment, a CDATA section, or one DOCTYPE before the root");
  }

  private int instruction(byte[] in, int open, int end) {
    int target = open + 2;
    int targetEnd = XmlCharacters.nameEnd(in, target);
    if (targetEnd - target == 3 && Malformed.quote(in, target, targetEnd).equalsIgnoreCase("xml")) {
      throw new Malformed(
          open, SYNTAX, "an XML declaration must be at the very start, as <?xml version=...?>");
    }
    if (!Characters.isSpace(in[targetEnd]) && !Bytes.startsWith(in, targetEnd, "?>")) {
      throw expected(in, targetEnd, "a space or '?>'");
    }
    pending.begin(NodeKind.PROCESSING_INSTRUCTION, in, target, targetEnd);
    int content = Bytes.skipSpace(in, targetEnd);
    if (content - open > Limits.MARKUP_BYTES) {
      throw tagTooLong(open);
    }
    return section(in, content, end, IN_INSTRUCTION);
  }

  /** Reads the inside of a CDATA section, comment or instruction, to its end or the slice's. */
  private int section(byte[] in, int from, int end, int lexical) {
    String terminator = XmlSkimmer.terminator(lexical);
    char first = terminator.charAt(0);
    int added = from;
    int at = from;
    while (at < end) {
      long word = Bytes.word(in, at);
      long flags = Bytes.equalTo(word, first) | Bytes.unprintable(word);
      at += Bytes.firstFlagged(flags);
      if (flags == 0 || at >= end) {
        continue;
      }
      if (Bytes.startsWith(in, at, terminator)) {
        pending.add(in, added, at);
        if (lexical != IN_CDATA) {
          pending.finish();
        }
        return at + terminator.length();
      }
      if (lexical == IN_COMMENT && in[at] == '-' && in[at + 1] == '-' && in[at + 2] != 0) {
        throw new Malformed(at, SYNTAX, "a comment may not hold '--'");
      }
      if (in[at] == '\r') {
        pending.add(in, added, at);
        at = carriageReturn(in, at);
        added = at;
      } else {
        at = skipCharacter(in, at, end);
      }
    }
    if (slice.isLast() || references.inEntity()) {
      throw new Malformed(end, "TRUNCATED", "the input ends before '" + terminator + "'");
    }
    pending.add(in, Math.min(added, end), end);
    return end;
  }
}
